# Y37: A large tree was restored in part, and a long listing's paths did not open

**Found by** an independent test of release 1.

**How it showed.** A program deleted the files of 9,000 folders, and then the folders. A restore brought half of the files
back, and succeeded. `rushes trash` gave 100,500 paths, of which 500 did not exist.

**Cause.** The mount forgot where a deletion had begun in all but the last 8,192 folders. It kept 100,000 paths of versions.

**Fix.** A process's older sweeps are merged into its earliest, which stands for any folder that has none. A path is dropped
only once no command has given it for a day.

**Test.** The drive's unit tests `y37_*`. They were written with the fix, and were not run without it.

**Cost.** After so large a deletion, a restore can also bring back what that workstation deleted there meanwhile. Paths take
memory in proportion to a day's listings.

**Measured.** In one run of an optimised build, deleting 9,000 folders cost the mount 24.5 processor seconds and the hub 15.4. Restoring them cost 1.9 and 4.0,
and the hub's memory rose from 250 to 434 MiB. A run with 90,000 had yet to make its tree after 15 minutes on an overloaded machine, so growth is not measured.
