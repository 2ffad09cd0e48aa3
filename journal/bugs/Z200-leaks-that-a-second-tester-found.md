# Z200 to Z207: leaks that were left once changes named their projects

**Found by** a second tester, on the real system. [Known issues](../../docs/known-issues.md) lists those that are open. Z200, Z201 and Z206 are fixed as below, each with a test in `leaks::crossing`. Those tests were not run without the fixes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| Z200 | A purged project's queued saves followed a moved file or folder to a client | The gate passes over a purged project, and `as_following_out_of_purged` does not ask it | Hold them, as other work for that project is |
| Z201 | A project that was made offline merged with a client's | `make_folder` does not ask the gate at the top | Give it a spare name |
| Z202 | After a whole project moved, a member's queued saves were refused | She may make no project to stand in for it | Hold them, or make it with the old grants |
| Z204, Z207 | A file that was deleted while open came back whole in its folder's new project | A save's project is worked out at its `close` | Keep a save in the project in which its base was deleted |
| Z205 | A folder's move shared a file whose deletion had just become a conflict | The move waits for earlier verdicts, and ignores what they are | Fail the move |
| Z206 | One kind of notice still names a lost project | `tell_by_known_path` records no project | Record `Meant::from` |

The random tests draw no purges, no new projects and no files that are deleted while open. They take all that is in a folder for shared by its move.
