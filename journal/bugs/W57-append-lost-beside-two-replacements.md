# W57: a closed append was lost between two replacements

**How it showed.** `writers::races` failed once: an appender's word was in no version, beside two programs that emptied and rewrote the file.

**Found by.** That test, in another author's run.

**Cause.** By reading; the race itself was not repeated. The save of a crossed replacement dropped the ground. If a line was appended while its snapshot was being taken, only the draft
had that line from then on, and the other replacer wrote over it. That gives just the history that was seen.

**Fix.** The ground stays if it has a change that the save lacks, and another replacement is still under way.

**Test.** `saving::w57_*` in the drive's rules makes those steps in order, and failed before.
