# T99: `reserve` and `pin` could take the folder that had the path before

**Showed.** A colleague runs `mv shot old; mkdir shot`. On a workstation whose feed is behind, `rushes reserve shot` reserved `old`, and `rushes pin` called the old folder ready.

**Cause.** Both waited five seconds to catch up, ignored a failure, and turned the path into an id by their own view.

**Reproducing it.** An earlier attempt failed, as a backlog usually clears well within the wait. So did the first test here, with 1.5 MB of attributes in the feed and the hub's port slowed: it passed without the fix.
With 4.8 MB and uplinks of 2 Mbit/s, the last release reserved `old-shot`, and pinned the old folder.

**Fix.** The hub is asked what has the path (`commands/naming.rs`). If that is something else, the command catches up for as long as it takes. `warm` does so too.
A colleague can still move it between the question and the act, so both look again afterwards. A grant names its path, and nobody else can move it from then on.
One at another path is given back, and the command fails.

| Option | Why not |
|---|---|
| Always wait until caught up | A long backlog would delay every command, and the race would stay |
| Send the path in the reservation, for the ledger to check | It changes the log, does nothing for pins, and must allow for the workstation's own queued renames |

**Test.** `absences::t99_*`.

**Cost.** One more round trip for `reserve` and `warm`, and two for `pin`.

**Left.** Offline, `pin` keeps what the workstation shows at the path.
