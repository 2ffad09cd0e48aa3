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

**Scripts in the background.** There every command ignores SIGINT and SIGQUIT, so a stopped command passed for a job, and its half was saved.
So did any stopped subshell. Now that counts only if the parent does not ignore SIGINT. If it does, the dying child is held until the
parent comes to rest: only one that ends, or sits in dash's `wait`, had a job (`mount/src/jobs.rs`). The test,
`w2_sigterm_cuts_short_a_subshell_and_…`, fails on 68450a8.

**bash's jobs.** bash waits for a job as it does for a command, so that fix kept `job & sleep 5; kill $!; wait` as unfinished. Now the mount
looks at the script when a child first writes. If the script has started a later child, or is reading, that is a job, unless it has a pipe that the script
lacks, as in a pipeline or `$(command)`. And any parent in `sigsuspend` had passed for dash, though zsh waits for a command so.
`w2_a_bash_script_in_the_background_*` and `w2_a_script_in_the_background_has_no_job_*` both failed before.

**Cost.** A child's first write can wait 20 ms for a busy script in the background.

**Left.** If bash was already waiting at the job's first write, nothing tells the job from `command < /dev/null`. Its output is kept as unfinished and
its user is told (`known_bug_w2_*`). In both, the child ignores SIGINT and SIGQUIT and has an open of `/dev/null` of its own, and bash sleeps in `wait4(-1)` with the
same signals blocked and caught. The difference is only in bash's memory. And a script that has waited since before that write has not stopped the job itself, so its
output may well be half.

**The case that `w2_sigterm_cuts_a_shells_command_*` avoids** by resetting signals is this one, and no other: without the reset, a test run in the background is such a script.
Both halves are tested with the signals ignored, in `w2_sigterm_cuts_short_a_subshell_*` and `known_bug_w2_*`.
