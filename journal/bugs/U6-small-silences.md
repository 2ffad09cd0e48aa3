# U6: three more silent replacements

**Found by** a review of the proof of loads.

**Showed.** Unread work went untold after four patches of a quarter each; after a long append and a read of only that; and at a name such as `take2` beside `take`.

**Cause.** Each patch was judged alone. Any half of a version was a load. A name that ends in a number passed for a backup's, whoever gave it.

**Fix.** A user's patches in a row may together replace half of the file unread, and the next is told. Only a whole read loads one's own save. A copy or a plain move to a numbered name makes no backup, from the seventh edition of the rules.

**Test.** `discarded::u6_*`.

**Left.** Patches are added up for each workstation's unbroken run only.
A rename over an existing numbered file still makes a backup, as it looks like a slow save. Since [U5](U5-only-the-savers-own-read-buys-silence.md) its loss is told all the same, and so is every patch of a colleague's version.
