# D88: a cut lacked the frame that a shot freezes on

**Found by.** An independent test with public timelines.

**Showed.** A sequence played and then froze on its next frame, which gave EIO offline.

**Cause.** A freeze was a span of no length. It merged into the span that ended there, and a frozen group showed nothing.

**Fix.** A span that rests at its end takes a little of the frame there.

**Test.** `d88_*` in `timeline`, seen to fail without the fix.
