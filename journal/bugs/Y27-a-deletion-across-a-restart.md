# Y27: a folder that is deleted across a restart is restored in part

An independent test of release 1 found it. `rm -r` ran through a restart, and `rushes restore` then brought back 2,444 of 3,000 frames with exit 0.

**Cause.** Only the drive's memory knew where a program's run of removals had begun. And the hub took a removal for part of a folder's deletion only if one process had sent both.

**Fix.** Those runs are handed over. A folder's deletion that began under another process covers that one's later removals, and all of the last one's. A restore also takes what that machine removed there in between, by the time of its commit.

**Rejected.** A list of processes in each deletion, which would be exact everywhere, but changes an operation and a row. Numbering the successor's removals as the old process's would confuse whatever else goes by those numbers.

**Test.** `handover::y27_a_folder_*`.

**Left.** After two restarts within one deletion, `rushes trash` lists the middle part by name as well. The folder's restore brings it back.
