# W42: a rename took another program's half, and trashed the closed save

**Seen.** `crowded` 100616318 and 100617643, with a stand-in for the mount that keeps bytes aside. Two programs wrote `f@` at once.
The later one closed it and renamed it to `f`, which kept its old content. The save was only in the trash of `f@`.

**Cause.** While any writer was replacing a file, its last save was taken for a scratch file's old content, and only the draft moved.

**Fix.** A replacement that another has crossed does not count.

**Test.** `renamed_drafts::w42_*`.
