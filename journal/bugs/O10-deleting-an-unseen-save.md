# O10: deleting a save that was never seen told nobody

**Seen.** A program that had read version 1 deleted version 2, or `mv` took a folder out of the drive while a colleague saved
in it. The save went to the trash in silence.

**Cause.** A deletion was checked against the version present.

**Fix.** The guard is asked about every deletion, and its answer goes with the submission. If the deleting process had loaded
an older version, the hub makes it a conflict. If only its user or an ancestor had, the file goes to the trash and the last
colleague to save it is told, once for the folder. Backups, and locks that nobody read, just go.

**Test.** `telling::o10_*`, and the `calls` scenario.

**Cost.** One optional field in a queued change, one kind of notice, and one row for each folder and user told.

**Later.** A bare open of the older version counted as having loaded it, so `rm -r` beside an open file conflicted
(`telling::o10_a_program_that_only_peeked_*`). The `calls` checker had the like fault (seed 1236).
