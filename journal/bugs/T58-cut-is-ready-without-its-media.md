# T58, T59: a cut is ready without its media. T60: warming slows other programs

**Found by.** An independent tester. All three are open.

**T58.** `/Volumes/X/day2/A001.wav` names no project that its user sees, and `film/A001.wav` is pinned for it.
Nothing tells which of another machine's first names are its mount, and `\\gateway\show\A001.wav` must match that file.

**T59.** A cut used frames 1011 to 1020 of a render that had reached 1015, and was ready. `a.1001.exr` counts as a still until its last frame exists,
and a sequence of no stated length ends where its folder does. The frames that exist are pinned.

**T60.** A plain TCP download of 60 MiB over 200 Mbit/s took 4.4 s beside automatic warming, and 2.8 s alone. The store sees only its own traffic, so the link seems idle.
