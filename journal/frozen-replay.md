# Replaying the log entries of earlier releases

A replica flushes its state about once a second, and applies the rest of its log again after a restart.
If that restart is an upgrade, one replica may have flushed an entry under the old rules while another
applies it under the new. They must end with the same rows, or the hub has two truths.

Until 8cbe9d0 each rule asked which edition it was under. Three editions had put 24 such tests in the live
rules, and a fourth that changes what a save *is* could not be written that way.

## Options

| Option | Lines | Why not |
|---|---|---|
| Translate old operations into new ones | about 150 | The verdicts differ on purpose, so replicas would drift |
| Require a clean stop before the upgrade | 0 | A killed disk must open whole |
| Copy all of the old `apply` | 2,744 | Enrolment, locks, reservations and row upkeep would stand twice, unchanged |
| **Freeze what changed, and borrow the rest** | 1,656 | Chosen |

`Replay` wraps the live `Step`, and its own methods stand in front of those of the same name. The indexes that an
edition lacked are left out by a wrapper around the tables, so the reservation rules are shared with no test of editions.

Borrowing has a risk: a later change to a live rule silently changes the past. So 8cbe9d0 itself applied random logs under
each edition, and a digest of every key and row was kept with each. 1,500 logs of 450 operations matched at the first
attempt. Fifteen of them are in the tests.

## The fifth edition

The fifth mends enrolment, locks, reservations, moves and saves, which is nearly everything that had been borrowed. So the whole of the
fourth is now frozen in `ledger/src/released/`, less its replies, and the earlier editions borrow from that. Only the model, the keys and
the reading of rows are shared with the live rules. 87b3e4c applied twelve random logs of 600 operations, with enrolment and changes of
access, and the tests keep every row that it made.

## Names that are not UTF-8

Their key was their bytes with ASCII letters lowered, which made different Shift-JIS characters one name. The key is now the
bytes. That moves stored rows, and three ways were considered:

- **Look under both keys.** The old key of one name is the new key of another, so the fault would stay.
- **Convert the file when it is opened.** Entries that are then replayed would see other keys than they first did, and a
  snapshot or a backup would need the same step.
- **Convert in the first entry of the new edition.** Chosen. Every replica does it at the same position, whatever its disk
  held. A new leader proposes an empty entry for it. It scans the names once.

The row of an *emptied* name cannot be moved, as it does not hold the name's spelling. Such a name has no last version after
the upgrade, so an outdated save there makes a new file and overwrites nothing.
