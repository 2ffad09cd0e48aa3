# W99: a follower stopped when its recording was moved or rotated

**Found by** an independent test of the write path.

**Showed.** A follower got 210,000 of 800,000 bytes, and then only the end of the file.

**Cause.** It followed one file id, in folders that were being watched. A rename whose old name is refilled goes on as a copy, with another id.

**Fix.** A run is followed into any file that its recorder saves it in. If its file has gone from sight, the hub is asked where it is, and that folder is listed.

**Test.** `growing::w99_*`, which failed before.

**Cost.** A follower that keeps reading at the end of a deleted recording asks the hub once a second.
