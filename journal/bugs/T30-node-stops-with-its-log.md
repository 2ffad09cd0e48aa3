# T30: a node stopped when its log could not be written

**Seen.** With standard error on a full disk or a closed pipe, a mount panicked at its first line. So did any command that failed.

**Cause.** T23 covered standard output alone. The logging library reports a failed write with `eprintln!`, which panics.

**Fix.** Logs and complaints go through writers that drop what cannot be written. The log's also escapes the characters that reorder
a line, which a file's name could put there.

**Test.** `monitoring::t30_*` and `n3_a_name_cannot_reorder_*`.

**Cost.** Those lines are lost.
