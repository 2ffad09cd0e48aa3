# O18: only 100 notices were kept

**Seen.** Of 301 files that were replaced unread, 201 were named nowhere.

**Cause.** One ring of 100 held every kind of notice, refusals included.

**Fix.** Each wording has its own bound of 10,000, and refusals share 100. What has to go is folded into one notice on the
folder that holds it all.

**Test.** `telling::o18_*`, `notices::tests::o18_*`.

**Cost.** `rushes status --json` can be some megabytes long.

**Once for the folder.** A save on another program's load, or after a peek, was announced file by file, though it comes by whole folders and is
usually harmless. It now goes on `Base::Doubted`, and one notice covers the folder (`telling::c26_*`). A version that nobody read is still named alone.
