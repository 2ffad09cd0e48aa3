# O26: a slow save got EBUSY after its own unlink

**Seen.** A program unlinked a file, a conflict opened there, and three seconds later its new content was refused,
and so saved nowhere.

**Cause.** Only a refill within two seconds, while the first step was unsent, was let through.

**Fix.** The process that last emptied a name may fill it, by writing or by renaming, and joins the conflict.

That was at first too wide: the audit showed a program that had deleted a file, and later read what a colleague had put
back, opening it to write during the conflict. Reading another version there now ends the exemption.

Slow saves were still refused under load, for two reasons. A conflict can show a program's old base again, which passed for a new read, so the
base that it had is exempt too. And the drive kept the process only in memory, so a restart of the mount between the two steps forgot it.
The load showed that one again once the first was mended. It is now kept with the bases, until the process ends.

**Tests.** `o26_*` in `racing_names.rs` and `outliving.rs`, in `crates/drive/tests/rules`.

**Cost.** A few bytes in the row of each emptied name. A script whose two steps are different processes is still refused, and keeps its source.
