# T71: `restore --at` left newer folders in the way

**Found by** an independent check of clients' histories.

**Showed.** A file came back under a spare name, beside an emptied folder.

**Cause.** The plan cleared only files.

**Fix.** Newer folders are deleted once they are empty. Projects stay.

**Test.** `t71_newer_folders_go_unless_older_files_were_moved_into_them`.
