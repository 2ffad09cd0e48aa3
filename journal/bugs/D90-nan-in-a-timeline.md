# D90: a timeline with NaN or Infinity was called invalid

**Found by.** An independent test with public timelines.

**Showed.** `pin --cut` refused a file that OpenTimelineIO had written.

**Cause.** It was read as strict JSON.

**Fix.** Outside strings, those words are read as `null`.

**Test.** `d90_*` in `timeline`, seen to fail without the fix.
