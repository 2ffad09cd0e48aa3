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
