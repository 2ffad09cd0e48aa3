# D111: a cut was ready with one frame of a sequence, or with no media

**Found by** an independent test of the clients.

**Showed.** "Ready for offline", and then EIO, for `a_1001.jpg` used by timecode, for frames numbered below zero or above 2^32, and for a `<file>` that the XML never defined.

**Cause.** A sequence that might be a still got nothing when its times fell outside it. Numbers were read as 32 unsigned bits. An undefined file passed for a title.

**Fix.** A clip that counts from a timecode takes the whole sequence. Numbers are signed, with either padding. An undefined file is missing.

**Test.** `cuts::d111_*`, which failed without the fix.

**Cost.** A numbered still that is used by timecode brings its later namesakes.

**A fault of the fix,** found by an independent test of it. A stray `plate-0100.exr` passed for a frame of `plate####.exr`. A dash is now a sign only after `.` or `_`.
