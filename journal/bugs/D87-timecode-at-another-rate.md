# D87: a cut at 24 took the wrong part of a 23.976 movie

**Found by.** An independent test with public timelines.

**Showed.** None of the shot's frames rendered offline.

**Cause.** Timecodes were subtracted as seconds at two rates, which differ by 3.6 s an hour.

**Fix.** Where the rates differ in that way, the clip is placed by counts of frames as well. It is also placed by the movie's own timecode when the timeline states another.

**Test.** `d87_*` in `fuzz`, seen to fail without the fix.

**Cost.** Such a shot may be taken at two places.
