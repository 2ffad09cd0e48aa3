# Y6: a folder took its trash to another project

**Found by** an independent test of release 1.

**How it showed.** Private files were cleared out of a folder, which was then shared. Outsiders read them in the trash and in its snapshot, and could restore them.

**Cause.** A deleted file's project was that of its folder now.

**Fix.** [It records the project in which it was deleted](../one-gate-between-projects.md#what-is-deleted). Seeing it takes both projects. A new file at its name starts a new history,
and a restore brings it back at its old path if the folder's new project has other readers.

**A fault of the fix,** found by a tester (Z64). At first `restore --at` passed over such files in silence, and `restore` put each at the top of its project, even if nobody new would have read it.

**Test.** `leaks::y6_*`, `leaks::z64_*` and `leaks::random` in the ledger's tests.

**Cost.** Listing the trash reads each file's way up once more.

**Left.** Usage still goes by the folder's present project. For retention and purges, see [Z69](Z69-trash-went-with-the-wrong-purge.md).
