# H62: the view lags while a lost change is awaited

**Found by.** The simulator, `editing` 320084682, and a review of the fix for H48.

**Seen.** After a restore, a workstation goes on showing a lost file for up to a minute after the hub has learnt that it will not come back.
And while a lost save is away, those who saw it do not see a colleague's new save of that file which was sent twice, or had waited across a restart.

**Cause.** Only an answer to its question ends a workstation's doubt, and the questions slow down to one a minute. `rushes sync` asks at once.
The second is the cost of the fix for H48: such a save may be one that the lost history had, and went on from.

**Open.** The first needs the hub to announce that a change has failed, or been given up. That is a new kind of news, and was not attempted.
For the second, the hub cannot tell the two kinds of save apart until the lost one's author is back. Showing it would bring H48 back, which was worse.

**Tests.** `restored_faults::retimed::known_bug_h62_*`.
