# O26: a slow save got EBUSY after its own unlink

**Seen.** A program unlinked a file, a conflict opened there, and three seconds later its new content was refused,
and so saved nowhere.

**Cause.** Only a refill within two seconds, while the first step was unsent, was let through.

**Fix.** The process that last emptied a name may fill it, by writing or by renaming, and joins the conflict.

That was at first too wide: the audit showed a program that had deleted a file, and later read what a colleague had put
back, opening it to write during the conflict. Reading another version there now ends the exemption.

One slow save was then refused during an override of the hub. By reading its record, the conflict showed its old base again, which
passed for a new read. The base that it had is now exempt too. Only a unit test covers that, and the load has not been run since.

**Tests.** `o26_*` in `crates/drive/tests/rules/racing_names.rs`.

**Cost.** It is remembered in memory, for at least the last 65,536 removals. A script whose two steps are different
processes is still refused, and keeps its source.
