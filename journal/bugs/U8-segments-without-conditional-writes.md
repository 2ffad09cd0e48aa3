# U8: without conditional writes, one segment could replace another

**Found by** a review of the known limits.

**Showed.** An old hub's last segment landed after a restore had used its number. The next restore stopped there.

**Cause.** A store looked whether the name was free, and then wrote it.

**Fix.** On such a bucket the writers first agree on the content, through objects that are named by their hash, and listings (`store/src/bucket/objects/ballots.rs`). A restore finishes a segment that may have been agreed on.

**Test.** `u8_without_conditional_writes_an_old_hubs_late_segment_replaces_none_of_the_restored_ones` and `u8_of_writers_that_race_*`.

**Cost.** On such buckets only: a commit takes six requests in a row and not two, and the log is stored twice.

**Left.** It relies on listings that show every finished write.

**Since release 2,** a store refuses to take up such a bucket without `--accept-no-fencing`. "No rival" and "a rival that is not listed yet" look alike, so no protocol on it is safe, and the choice is the operator's.
A studio that is on one goes on, with the warning. Keeping the log in a second bucket would be a feature. The test is `used_buckets::u8_*`.
