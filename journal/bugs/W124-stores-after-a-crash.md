# W124: stores through a mapping are lost after a crash

An independent test of release 1 found it. A program stored to a page that it had touched before the crash, and exited 0. Its edit was nowhere.

**Cause.** The kernel kept the page, and the successor refused its write-back, which `munmap` does not report.

**Fix.** The successor has the kernel drop the pages of every lost writer at once. What they held is kept as an unfinished save, over what the crash had left, and the next touch gives SIGBUS.

**Test.** `takeover::w124_*`. It replaces one that stored after the crash and wanted only a notice.

## Z86: the third crash

A tester found that the stores were still lost, with no error and no notice, when the launcher mounted afresh. No successor had dropped the pages.

**Fix.** The launcher first starts one more worker, which takes over and serves nothing. It keeps the write-backs, fails every other request, and ends once the pages are dropped. It also makes the conflicts of W118, and redoes W24's changes.
Serving as usual would have been less code, but the likeliest cause of three crashes is a request that would then have crashed the fourth.

Such crashes come within milliseconds of each other, and a successor forgot which files had had writers as soon as it began its record. So the record now names those inodes until their pages are safe, and has up to 64 MiB of the pages meanwhile.

**Test.** `takeover::z86_*`. Nothing tests a crash within the drop itself.

**Cost.** If a file was open to write, mounting afresh takes one more start.

**Left.** Stores that were made before the drop are not kept if the file has lost its name or stays on this workstation. No worker winds up under release 1's launcher, after one that has hung for 30 seconds, or on Linux before 6.9.
