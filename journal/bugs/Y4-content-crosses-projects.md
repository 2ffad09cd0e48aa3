# Y4: conflicts and unfinished saves took versions from another project

**Found by** an independent test of release 1. A tester of the operator's tools found the routes through a deleted project's namesake (Z42, Z47).

**How it showed.** A save at a moved folder's old path made a closed project's newest file the current version in an open one. Other saves brought up a file that had stayed behind,
as the version or as a side. A killed render was kept in the history of a file that had left. A restore moved a deleted project's files into a later one of its name, even for a viewer.

**Cause.** The hub followed what a name remembers, or a path, and asked only what the sender might see.

**Fix.** [One gate](../one-gate-between-projects.md) compares projects. It also closes three routes that had no script: queued work that follows a colleague's move,
a project that takes another's name, and attributes that follow a file. Taking anything out of a deleted project needs the right to edit it.

**What a tester then found.** Saves still followed a whole project that was moved into another, or a folder that became one (Z63). Renames and attributes followed a folder (Z65), and are now refused.
The fix itself had two faults. A stand-in's own new folder could not be renamed (Z67). And a writer whose saves had gone to a stand-in conflicted with itself once it heard of the move (Z68), so the hub now remembers the base that it set out from.
A third was that a conflict with only one side could be made in a file that stayed in the trash, if a deleted placeholder had last had the name.

**No fault of a move.** The tester also saw a file that was written and renamed offline keep both names. It does so with no move too: the mount had stopped within two seconds of a rename by a running program, which may be the first step of a save. So the file was put back, and `rushes status` said so.

**Test.** `leaks::y4_*`, `leaks::z*` and `leaks::random` in the ledger's tests, and `crossing::y4_*` in the drive's.

**Cost.** Such a conflict has only one side. A late save stays at its old path if its folder has gone to a project with other members.
