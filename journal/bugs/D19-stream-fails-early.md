# D19: with its cable cut, a stream failed inside a frame, or early

**Seen.** A next frame failed up to 0.8 s before R11's two seconds. Later, a frame whose start had been read ahead opened,
and then failed.

**Cause.** Losing the hub was taken as proof of two silent seconds, though it may have gone first. An open needed only the
root block.

**Fix.** Only the length of the silence counts. After it, a process that was playing the sequence opens a frame only if all
of it is here. The manual now states the two seconds, and chaos excuses a failure only at a frame's `open`.

**Test.** `outages::late_and_offline::r11_*`. The early failure has no test of its own: its window is too short to hit on a
busy machine.

**Cost.** For that one process, `status` may say offline a moment before its opens fail at once.

**Why a new frame does not wait for 30 s.** Two promises meet there: a stream waits, and on a machine that is offline an uncached file fails
at `open`. A next frame is both, so no outcome keeps the two. Failing at once is the one that was asked for first. So a machine counts
as offline only after two seconds of hearing nobody, and until then, or while it hears a peer, the stream waits.
