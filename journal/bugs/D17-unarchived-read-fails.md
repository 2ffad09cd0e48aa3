# D17: reading an unarchived render gave EIO while it uploaded, or in a short cut

**Seen.** A seek failed after ten seconds on a slow uplink. A stream failed 8 s into a 15 s cut of the author's uplink.

**Cause.** Urgent blocks that nobody waited for any more did not count as progress when they arrived. The reader took the
store's giving up as final.

**Fix.** Every urgent arrival is progress. A process that was streaming asks again for 30 s.

**Test.** `stores::lost_blocks::r11_a_stream_of_an_unarchived_render_*`. The seek has no test of its own.

**Cost.** A stream that meets a block which is lost for good fails after 30 to 40 s, and not 8.

**Chaos** excused any failed read of an unarchived save behind a cut. It now does so only if the save was out of reach for the whole 8 s
that a first read waits, or the 30 s of one that has had bytes.
