# Y31: In a cut office, a lock and its guard did not follow their file

**Found by** an independent test of release 1. It includes K17.

**How it showed.** With the hub away, a colleague got a lock that was held, or that an unsent edit should have kept.

| If | Because | Now |
|---|---|---|
| They moved the file to a new folder | An unknown folder was answered `Free` | The file is found by its id |
| They renamed it | Only the new name was searched for saves | A question lists the files that its asker has moved |
| They had exported a file with the same stem | One unsent file excused all | A question lists the unsent names, and only those are passed over |
| 4,096 frames had the same stem | The search stopped there | It goes to the end |
| The desk that had deleted the file restarted | Only memory held the deletion's index | A listing records when a file last left it |

**Test.** `locks::office::following::*`. Five of the six failed without the fix, and the sixth shows that a free lock is given.

**Tried.** For the restart, objecting whenever this desk's position is later would refuse a colleague's own new file for the
whole outage, if this desk had not been following the folder. Skipping the frames needs an index by stem, since `shot.3ds`
sorts among them, and the view's pages have none.

**Later.** That search held the drive's lock throughout, for every question. The queue now has an index by stem. The view is searched
4,096 names at a time, and a long search is kept up to date while it is used (`drive/src/state/mirror/stems.rs`). Until it ends, a colleague is told to
give way, and so asks again. Passing over extensions that start with digits would have been simpler, but misses `shot.f0001.exr` and unguards `clip.360`.
The test is `following::y33_*`.

**Cost.** By reckoning, the first lock beside 100,000 frames takes over a second. A deletion also writes its folder's row. Release 1 ignores the new fields, so two desks that both have unsent
saves of a file refuse the newer one its lock.
