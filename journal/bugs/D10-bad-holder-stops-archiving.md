# D10: one holder with a bad disk kept a render out of the store

**Seen.** Blocks whose best-ranked holder had a hung disk were never archived. With a read-only disk, the others never let
go.

**Cause.** Holders deferred for ever to any better one that claimed the block. Releasing a copy needed a rename.

**Fix.** A holder is deferred to only while its count of archived blocks rises, and for two seconds at most if a reader
waits (`swarm/src/upkeep/deferring.rs`). A stuck disk vouches for nothing and declines copies. A copy is released in memory
even if its file cannot be renamed. Time limits alone were tried first: under `--upload-limit` every holder then spent its
limit on the same blocks, and a reader failed. So waiting for that limit counts as progress.

**Test.** `a_holder_that_claims_blocks_and_never_archives_them_*` in `swarm`, and `a_copy_that_cannot_be_renamed_*` in
`cache`.

**Cost.** On a very slow uplink several holders offer one block. The store takes it from one.

**Later.** A release took the block's lock twice, and took a copy that was protected in between for one that could not be
renamed. Its file then disagreed with memory, and `racing_threads_*` in `cache` failed now and then. It is one step now.
