# Early sealing passed over blocks when a writer paused

**Seen.** `commands::a_render_moves_while_*` failed 3 runs of 150 on a busy machine. No bytes were lost: the blocks went when the file was closed.

**Cause.** The early cutter's place was stored as soon as pieces were cut. If the writer then added to the last mebibyte, the memo refused the pieces that reach into it, and nothing came back to them.

**Fix.** Pieces are remembered in order, just before the sink gets them, and the place moves past each only then. The pass ends at the first that is refused.

**Rejected.** Going on after a refusal while holding the place back. A file that is rewritten all day could then upload all day, which is why the place only goes forwards.

**Test.** `a_writer_that_goes_on_while_its_last_blocks_are_sealed_*` writes from inside the sink, so the race is certain. It failed without the fix.
Through a mount, a writer that rested 20 to 60 ms after each mebibyte had 18.8 to 23.6 of its 24 MiB sealed early over 12 rounds. Now it has 23.0 to 23.8.

**Cost.** Blocks that were being sealed behind a refused one are sealed again.
