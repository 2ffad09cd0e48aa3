# T58: a cut was ready with a namesake of its media

**Found by.** An independent tester.

**Showed.** `/Volumes/X/day2/A001.wav` names no project that its user sees, and `film/A001.wav` was pinned for it.

**Cause.** Any number of a path's first names could be dropped as the other machine's mount.

**Fix.** The match stands only if what was dropped is a bare mount: a drive's letter, a share, a volume or one top folder. Otherwise the file is taken, and the command names it as doubtful and fails.

**Test.** `t58_*` in `studio/cuts.rs`, seen to fail without the fix.

**Cost.** A path such as `/Users/me/show/a.wav`, with no project's name in it, now fails though its file is taken.

**Later.** A match of nothing but the file's own name is doubtful too, whatever the mount.

**Was left.** If a folder's name matches as well, a share or a volume is taken for the timeline's project. That is how the first release pins a cut made on a share of its project.

## The rule: ready only if nothing was guessed

Each earlier fix refined which dropped names were "only a mount", and each had a counter-example. This ends T58, T59 and D92 together.

**Fix.** A path is matched by a map, from the timeline's folder, or by a project's name. Any other match is a doubt, as is a numbered still whose clip is longer than its folder's frames, a clip on a camera's card, and a movie that ends before its clip does. A doubtful file is fetched, and fails the command until `--accept`. The table of mounts' shapes is gone.

| Decision | Rejected | Why |
|---|---|---|
| Maps and acceptances are kept for each project, on the workstation | For each timeline | Every export would ask again, and people would accept everything |
| | For the whole workstation | `/Volumes/show` is another share in the next project, and a remembered map would give a namesake |
| | In a file beside the timeline | Viewers may pin, and cannot write |
| A warm order carries a copy | The giver's own | Another desk takes the order over when the giver is off, and would fetch a namesake or nothing |
| An acceptance is a digest of the address, the file taken and the kind of guess | The accepted folder | Accepting a project once would silence every later doubt |

**Cost.** One `--map` for each foreign share, and one `--accept` for photographs and cards. Pins and orders of earlier releases that rested on a guess stay fetched, and stop being called ready. `--accept` looks at the cut once more.

**Left.** Only MOV, MP4 and MXF have their length read. An AVCHD clip that was copied out of its card, R3D parts in two folders, and reference movies are called ready without their other parts.

**Test.** `t58_*`, `t59_*` and `d92_*` in `studio/cuts.rs`.

## A folder named like a project

**Showed.** An independent tester had projects `film` and `sound`. `/Volumes/show/sound/mix.wav` was called ready with `sound/mix.wav`, and `film/sound/mix.wav` gave EIO offline.

**Cause.** The first project's name that led to a file ended the search, and any project's name turned off the search by endings.

**Fix.** Every project's name in the path is tried, and so is the longest ending that keeps that name as a folder. If they lead to different files, each is fetched and doubted. Maps, relative paths and paths through the workstation's own mount still decide alone.

**Rejected, untried.** Counting shorter endings too: any `film/mix.wav` would then cast doubt on `/Volumes/Rushes/sound/mix.wav`, though it explains less of the path.

**Cost.** `/Volumes/Rushes/film/sound/mix.wav` needs a map if `sound/mix.wav` exists too.

**Left.** If only the project's file exists, it is called ready, though the other may be yet to come. `/media/ed/RAID/day1/A.wav`, beside a project named `media`, is called missing until it is mapped.

**Test.** `t58_a_folder_named_like_a_project_*` in `studio/cuts.rs`.
