# Z127, Z128, Z130: queued and remembered things met a move between projects

**Found by** a tester of release 2, on the real system, with five more of the kind (Z120 to Z123, Z126, Z129). Release 1 has them all.

| Id | How it showed | Cause |
|---|---|---|
| Z128 | An offline `mv vault/brief open/` published the fees that a colleague had added since | A move took the file as it was on arrival |
| Z127 | An offline `mv open/x vault/title` showed `title` to the client, once `vault` had moved into `open` | The hub guessed each end's project from one list of the folders above both |
| Z130 | A former member's new workstation listed the closed project's paths | Rights were checked only when a notice was made |
| A lead | A late save revived a folder with the name and attributes that it had got in a closed project | Reviving did not ask the gate |

**Fix.** A change now [says what it was meant for](../one-gate-between-projects.md#a-change-names-its-projects), and `apply/crossing.rs` lets a move share only what its mover had.
A notice records its project, which the query and the feed check. A folder that was deleted in another project comes back under the name that it took there, without extended attributes.

Reading found three more routes, which the same change closes.

- A stand-in was made in a folder that had become a client's project.
- A save on a queued one, and `/.rushes-office`, followed a folder that had become a project.
- A folder's move whose answer was lost was sent again days later, with all that colleagues had saved in it since. It is now refused if it gives new readers. Its program has already had EIO.

**Tests.** `leaks::crossing` and `leaks::random` in the ledger, and `leaks` in the drive.

**Costs.** Each queued change carries two more ids, and each notice one. A move to new readers reads the history that its mover had not heard of.
If a colleague's version is among that, even a side that lost long ago, the moved file starts a new history. A notice that is held back is not shown when access returns, if a later one has been.

The tester's generators also showed a needless refusal: once a whole project had moved, saves in a folder that was made offline were refused, though the folder was made in a stand-in. They now go there.

**Not fixed.** Queued work for a project that has since become a folder is held or set aside if its author may not make projects. Nothing is lost, but `status` may call its folder unknown.
`usage` counts the bytes of trash that its asker may not see, as tallies go by folder. An import's hidden copies are committed files of their folder, and move with it.
