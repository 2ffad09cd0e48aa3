# O56: the commands of a script that had waited for a file conflicted with each other

**Seen.** A script polled for `f`, and a colleague delivered it. Its first command loaded and saved it. Its second conflicted with that.

**Found by.** An independent tester of real programs.

**Cause.** The script's miss put it behind. Its child's save turned the miss into a base, so that it spoke for the next child, and was still behind.

**Fix.** A child's save leaves such a miss as it is. The script's own save still conflicts.

**Test.** `scripts::o56_*`.
