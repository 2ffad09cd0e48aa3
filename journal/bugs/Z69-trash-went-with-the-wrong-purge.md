# Z69: what was deleted went with the wrong project's purge

**Found by** a tester of the fix for [Y6](Y6-trash-goes-with-its-folder.md).

**Showed.** A file was deleted, and its folder then moved to another project. The old project's purge left the file readable, and the new one's destroyed it.

**Cause.** Rights went by the project in which it was deleted. Retention and purges still went by its folder.

**Fix.** They all ask `Tree::keeper_of`. A purge erases by walking its folders, so it first goes through the studio's trash, fetches its own strays and sends the others to the top of their own project's (`apply/purges/strays.rs`).

**Rejected.** An index of the folders that have left each project would miss a subfolder that has moved on, and has nothing for what release 1 deleted.

**Test.** `keeping::strays::z69_*`. Three of the four failed before, and the fourth checks a project that has moved into another.

**Cost.** A purge reads all the studio's trash, in bounded steps, as it already does the audit. A file that is sent home loses the folders above it.
