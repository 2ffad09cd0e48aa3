# X2: publishing in turns left the older version current

**Showed.** A publisher renames `hero` to `hero.BACKUP`, makes a new `hero`, and copies its files in. Ann published, then Bob, then Ann again. Her publish exited 0, and became a conflict that showed Bob's files as current.

**Cause.** The process had no base, and its own miss is ignored, since every creation begins with one. So it was judged by what its user had written there long ago.

**Options.** Letting a process's own miss count would let any outdated editor through that saves by renaming away. Passing turns between a user's programs was [tried](O147-writers-in-turn-froze-a-file.md), and overwrote work.
The rule here is narrower, and grants nothing beyond the one save: `programs/src/rules/publishing.rs`.

**The rule.** The base is the version that was moved, unread, if that same process moved it, it is still there, neither the process nor an ancestor has a base, and the user has only written there.
It covers a file, a folder that is made again, and a ready folder that is renamed into place. It is asked only when the user has missed a version, so no save that committed before is judged otherwise.

**Telling.** The hub told of a refill only if the old file had been deleted, or had gone with its folder. A file that was moved to a lasting name was still in the tree, so nobody heard. The proof now says `refills_own_move`, and claims no load.

**What the first build broke.** Python's `fileinput` renames a file away, creates it again, and only then reads the old content. It passed for a publisher, and gave a warning at every turn. That read is a load, as it was before, and takes the save out of this rule.

**Cost.** An outdated local file that is published in this way gives a notice in place of a conflict. A user who has ever read the file still conflicts, and so does a script whose `mv` and `cp` are separate processes.

**Test.** `publishing::x2_*` in `drive`.

## A folder that is built under one name

**Showed.** With `mkdir next; …; mv hero hero.N; mv next hero`, a publisher's second turn conflicted, at `next/model`.

**Cause.** For a minute, a user's own move of a folder counts as the first half of a save at its paths. A colleague's `next` had come and gone within that minute, and the new file was checked against theirs.

**Fix.** If a colleague was the last to take a folder from the path, a user who had missed nothing starts afresh, as after a colleague's deletion. Nothing is replaced by that, since the name is empty. `publishing::x2_*` has this way too.

## Separate processes

Letting any process of the user refill what another had moved was tried, and four tests failed: `o9_a_folder_that_is_copied_back_*`, `c5_a_refill_after_a_restart_*`, `o68_a_new_folder_is_listed_*` and this rule's own.
`mv cut old; cp -r ~/cut cut` with an outdated copy makes the same calls as a publishing script, and would become the current version. So that stays a conflict.
Asking for a common parent does not help, as a person's shell is one.

## `cp --backup`

**Found by** an independent test of release 1. `cp --backup`, `mv -b` and `install -b` move the file aside and fill its name from one process, so an outdated copy passed for a publisher and became current.

**Fix.** The rule no longer covers one file that goes to a backup's name, unless that ends in a number, as a rotated log's does.

**Test.** `publishing::x2_a_copy_that_makes_a_backup_*`. The way through `.bak` in `x2_each_turn_commits_*` asserted the old outcome, and now goes through `.1`.

**Cost.** People who publish one file in turns, unread, by way of `f.bak` get conflicts. So do those who add any other ending but a number or a date, since `cp -b -S .sav` does just that.

**rsync's `--backup-dir`** moves the file to another folder under its own name (Z167, found by a tester). A copier is now no publisher (`publishing::z167_*`). `cp -b -S -20270110` still is one, since it makes just the calls of a rotation by date.
