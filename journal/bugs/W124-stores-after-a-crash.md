# W124: stores through a mapping are lost after a crash

An independent test of release 1 found it. A program stored to a page that it had touched before the crash, and exited 0. Its edit was nowhere.

**Cause.** The kernel kept the page, and the successor refused its write-back, which `munmap` does not report.

**Fix.** The successor has the kernel drop the pages of every lost writer at once. What they held is kept as an unfinished save, over what the crash had left, and the next touch gives SIGBUS.

**Test.** `takeover::w124_*`. It replaces one that stored after the crash and wanted only a notice.

**Left.** Stores that were made before that drop are not kept if the file has lost its name or stays on this workstation. Nor are they if a second crash comes within it.
