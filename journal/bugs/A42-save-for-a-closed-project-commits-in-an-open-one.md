# A42: a save in a closed project committed into an open one

**Found by** an independent test of recent fixes.

**Showed.** Offline, a user moved a folder into a closed project and saved there. They lost that project, so the move was held, and the save committed where the folder still was.

**Cause.** A save goes by its folder's id, and its right was checked only where the hub had that folder.

**Fix.** If the folder is in another project than the sender knew, and nobody moved it out of that one, the change also needs the right to write in that one. Until then it is held.

**Test.** `lost_access::a42_*` among the drive's.

**Left.** If the sender keeps both projects, and the move is refused or is [lost with the hub's history](A31-recovered-into-another-project.md), the save still follows its folder (`known_bug_a42_a31_*`).
Holding it would have no end. It should go to a new folder at its path, which has not been built.

An independent test of the fix found a save held for good, after a colleague had moved its folder out of a project, and then that folder's old parent elsewhere. That is mended. It also saw the leak once where the folder had been in the closed project before.
