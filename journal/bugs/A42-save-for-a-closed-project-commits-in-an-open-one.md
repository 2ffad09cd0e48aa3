# A42: a save in a closed project committed into an open one

**Found by** an independent test of recent fixes.

**Showed.** Offline, a user moved a folder into a closed project and saved there. They lost that project, so the move was held, and the save committed where the folder still was.

**Cause.** A save goes by its folder's id, and its right was checked only where the hub had that folder.

**Fix.** If the folder is in another project than the sender knew, and nobody moved it out of that one, the change also needs the right to write in that one. Until then it is held.

**Test.** `lost_access::a42_*` among the drive's.

**Left then.** If the sender keeps both projects, and the move is refused or is [lost with the hub's history](A31-recovered-into-another-project.md), the save still follows its folder (`known_bug_a42_a31_*`).
Holding it would have no end. It should go to a new folder at its path, which has not been built.

An independent test of the fix found a save held for good, after a colleague had moved its folder out of a project, and then that folder's old parent elsewhere. That is mended. It also saw the leak once where the folder had been in the closed project before.

## The rule: a folder changes project only with the hub's verdict

**Problem.** A program was told that its rename had worked, and saved on. If the hub then refused the move, those saves went by their folder's id into the old project.

**Rule.** The rename waits, by the path that a rename to a lock's name already took (`drive/src/calls/crossing.rs`). It succeeds only on a commit. One that was never sent, or is held, is taken back, so its failure is certain.
One that has had no answer fails as unknown and stays queued, marked on the disk, and nothing new may begin in its folder.

| Option | Why not |
|---|---|
| EXDEV, so that `mv` copies | An editor of the old project can restore the folder from its trash, and history stays behind |
| Return success after a long wait, as `--wait-for-hub` does | It leaked every time |
| Refuse other programs' changes at once | A render in the folder would fail for a round trip. They wait as long as the rename does |

**Tests.** `crossing::a42_*` among the drive's tests and the studio's.

**Cost.** One commit's wait, with the kernel's locks on both parents held. A folder with long uploads cannot change project until they end. If the rename was over an empty folder, that is gone even if it fails.

**Left.** A file that was open before the rename saves wherever its folder ends up.

## The rest, in release 2

**Found by** an independent test of release 1. A move that failed had still deleted the empty folder in its way, and had made a conflict with a file of the other project.
A call by the new path waited for the verdict, and went on in the old project. So did a file that had been open.

**Fix.** The folder in the way is part of the move, and goes only if that commits. The folder's files are judged after the move, and not at all if it has failed.
Once the rename has returned, a change is refused and never waits. It is refused for a second after the hub's refusal too, if a program has just been trying, since the kernel may still have the path.
Open files are marked with the new project until the rename has a certain answer, so their saves stay on the workstation if the move fails.

**Tried.** Refusing a move onto an empty folder is simpler, but programs expect that to work.

**Test.** `crossing::a42_*` and `crossing::y4_*` in the drive's tests, and `leaks::a42_*` in the ledger's.

**Cost.** After a move that had no answer and was then refused, each file that was open needs a rename by its author.
