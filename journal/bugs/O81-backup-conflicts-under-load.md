# O81: a backup's name ended in a conflict (partly fixed)

**Seen.** In two of five runs of the outside check at `f74f48c` (seeds 9202 and 9203), a deletion of `f~` became a side. Each time one workstation's write of `f`
overlapped its own save in vim's style. Nothing was lost.

**Found by.** The independent check of the promises (P34).

**Cause.** Not O74 or O78, which concern only links. An open file goes along with its rename, as on a local disk. So an outdated program that has `f` open while vim
renames it saves at `f~`, and rightly conflicts, but at that name. vim's deletion of `f~` joins that conflict. Random orders of one writer's and up to three vims' calls
froze `f~` in 82 of 6,000 runs of the drive's rules. In all but 3 of 20,000, the first side was a program's own save. In those three, two vims on one workstation
overlapped, and only the deletion was a side. Neither seed showed it again through mounts, so that this is what the check saw is an inference.

**Fix.** The workstation still lets the open file go along. The hub records which file a backup was made of, so an outdated save at `f~` whose base is a version
of `f` becomes a side of `f`.

**Tried.** The same for every backup's name. `scripts::o65_*` failed: a save at `f2`, which a colleague had renamed `f` to for good, conflicted at `f`. People work on files
with such names, and the hub cannot tell a save that was carried there from one that was meant for it.

Deleting the backup when vim deletes that save was undone too: `crowded` 610000559 and 610018805 found content removed that the name had not shown.

**Left.** So `f~` stays, unfrozen, until vim's next save. The conflict is still at the backup's name for numbered backups and `.bak`. So is a save at `f~` whose writers know different versions, as its base names no file, and one that is sent before `f` is refilled.
Nothing was tried for the two vims. Every content is kept, in a conflict at the backup's name.

**Tests.** `backups::o81_*` and `known_bug_o81_*`.
