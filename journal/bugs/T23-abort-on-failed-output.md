# T23: five commands aborted when their output failed

**Seen.** With a closed pipe or a full disk they panicked, `hub recovery-key` among them.

**Cause.** `println!` panics.

**Fix.** Every admin command prints with `say!`, which returns the error, and ignores a closed pipe.

**Test.** `access::t23_*`.

**Cost.** None.
