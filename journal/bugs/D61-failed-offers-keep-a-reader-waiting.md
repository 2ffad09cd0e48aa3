# D61: with a full bucket, a read of an unarchived save waited minutes for its error

**Found by.** An independent tester of the core promises.

**Seen.** Another office's `cat` got no byte, and took 21 to 180 s to fail, where the manual says 8.

**Cause.** The store took each urgent offer for progress, though none could be written.

**Fix.** For ten seconds after a write has failed, only a block that is stored counts.

**Test.** `health::offers_that_the_bucket_cannot_take_*` in the store, which was seen to fail. The tester's script now ends in 9 s.

**Cost.** After a failed write, a read over an uplink that takes over 8 s for one block can fail sooner.
