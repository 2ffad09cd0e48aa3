# Testing cuts and automatic warming

By a tester who wrote neither, on labs of two or three desks, on a shared machine. One run each.

## Mended

| Seen | Cause | Now |
|---|---|---|
| A cut of frames 1020 to 1024 of `a.%04d.exr` was "ready" with 1012 to 1016 | Times were counted from the folder's lowest frame, which was eight before the timeline's first | If the counts differ, a start that is a frame's number is believed. Otherwise every possible shift is kept |
| `film/A001.wav` stood in for a missing `../day2/A001.wav`, and so did a namesake for a path through the mount to an unseen project | Any path's first names could be dropped | Those two kinds of path keep theirs |
| Offline, `ls` gave EIO in a cut's folder of 30,000 frames, and after a restart the pin failed | Only stretches of it were listed | A pin lists whole each folder that it looks in. A warm order still does not |
| A cut of 1,000 stills from that folder did not end in 60 s | Each still listed it again | Once for each look |
| A new version displaced all 100 MiB that a desk had just read, in a cache of 256 MiB with 60 pinned | A guess evicted as a read does, and a restart renews the day's limit | A keeper guesses only while a background first copy would find room, and nothing used in the last twelve hours has left the working set |

The last reverses a choice in [overnight-warming.md](overnight-warming.md). Guesses still displace spares, and second and third copies, but stop once the day's work, fresh pins included, is about two thirds of the room.
The cache's check alone passed its test and changed nothing in the lab: the working set had first made spares of that work. With both, none of it was pulled again, and `bench day` still pulls nothing at nine.
`an_office_with_full_caches_warms_tonights_version_*` filled its caches with a "yesterday" that it had read seconds before. It now starts with old blocks, and asserts the same.

[T58](bugs/T58-namesake-called-ready.md), [T59](bugs/T59-unfinished-render-called-ready.md) and [T60](bugs/T60-warming-slows-other-programs.md) were left open then.

## Held

- Movies of one name in two folders, and a retimed clip in a retimed stack: ffmpeg and mpv gave the same checksums offline, after a kill.
- Media saved again, moved away and back; the cut's folder renamed; the cut saved by a rename and beside a backup.
- Timelines nested 5,000 and 50,000 deep were refused at once. 50,000 missing clips were named in 7 s.
- Automatic warming evicted no pin, and stopped at its limit. A cold read of 60 MiB took 3.0 s beside it, and 2.7 s alone.

Not tried: a project hidden by a real grant (an absent one stood for it), and `warm --cut` beyond its own test.
