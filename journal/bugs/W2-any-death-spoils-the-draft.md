# W2: The death of a process that had nothing unsaved spoilt everyone's work

**How it showed.** `fsync` succeeded and saved nothing, a script that stopped its helper kept its old output, and
SQLite was corrupted.

**Cause.** `killed` and `replacing` belonged to the draft. Any opener's death set the first, and a spoilt draft was
not shared, so live writers ended in two.

**Fix.** Each writer has its own `Unsaved` (`state/writers.rs`), and only a death with unsaved changes cuts it short.
A child's does not if the opener has written since, or has written and is no shell, or if the child is a helper that
SIGTERM stopped. A launcher's is undone when its job writes. An `fsync` of a replacement that stays cut short fails
with EIO.

**Test.** `cut_short::w2_*`.

**Tried.** Letting the opener's `close` excuse every child would publish `{ echo head; killed-command; } > f`, so the
signal and the order of writes decide.

**Mended in review.** `{ echo head; timeout 1 command; } > f` published its half. A shell's own writes now excuse only
a background job, which is known by its ignoring SIGQUIT.

**Left.** In a script that was itself started with `&`, every command ignores SIGQUIT, unless `timeout` runs it. So one
that SIGTERM stops still has its half saved (`cut_short::known_bug_w2_*`).
