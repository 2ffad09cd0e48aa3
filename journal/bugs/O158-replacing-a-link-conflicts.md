# O158: replacing a symlink conflicted needlessly

**Found by** an independent test of history.

**Showed.** Moving a file over one's own link conflicted if a colleague's link had been there. So did writing a file after removing a link that had taken an empty file's name.

**Cause.** Only a colleague's link was exempt from the guard, and a user's miss outlasted a link's removal.

**Fix.** A user who has missed only a link may replace any committed link there. Removing a link ends its user's miss.

**Test.** `o158_a_link_is_replaced_without_a_conflict`.

**Left.** The first form remains while one's own link is still queued.
