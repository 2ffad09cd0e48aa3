# O54: an appender that emptied its file replaced a colleague's version that it never loaded

**Seen.** `calls` 300037917, 300061130, 300080483, 300128302 and 300209457. A program opened a colleague's version to append. The name
went on to show something else, and the program then emptied and rewrote its draft. A resolve left the hub with the colleague's version
again, and the rewrite committed on it, with no notice.

**Found by.** The simulator.

**Cause.** Twice the guard let a base stand because the hub was sure to refuse it. It took any version that is no longer current for
a losing save of this workstation's. And it asked nothing of an appender whose version was hidden by another save.

**Fix.** Only a save made here can be left to become a side. An appender that goes further is judged like any writer, even if its
version no longer shows.

**Tests.** `unloaded::o54_*`, one for each cause.
