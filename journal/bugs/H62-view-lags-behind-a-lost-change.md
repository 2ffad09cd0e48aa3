# H62: the view lags while a lost change is awaited

**Found by.** The simulator, `editing` 320084682, and a review of the fix for H48.

**Seen.** After a restore, a workstation went on showing a lost file for up to a minute after the hub had learnt that it would not come back.
And while a lost save is away, those who saw it did not see a colleague's new save of that file which was sent twice, or had waited across a restart.

**Cause.** Only an answer to its question ends a workstation's doubt, and the questions slow down to one a minute.
The second is the cost of the fix for H48: such a save may be one that the lost history had, and went on from.

**Fix.** The hub announces that it has given up on something: by an admin's word, or because an awaited change has not returned as it was. That, or a revocation, makes workstations ask at once.
For the second, the hub counts. If what was seen has the very next number after the last version that the hub has, the lost history had no room for the new save before it, and that is shown.

**Tests.** `restored_faults::retimed::h62_*`, all three of which were seen to fail.

**Left.** If two or more versions of the file were lost, the new save may have been one of them, and stays unseen until their author is back (`known_bug_h62_*`). Those who wait are told.

**Tried.** Showing the new save whenever what was seen has any later number. The expected failure then passed, and six tests of H48 failed: a reader went back to an older save.
The two cases differ only in who wrote a version that neither the hub nor the reader need have seen. Until its author is back, one of them must be wrong, and a view that lags and says so is the smaller harm.

**Rejected.** Having a workstation record that it never sent the save. A disk that was put back says so too, of a save that the lost history went on from, and then reads go back as in H48.
The save's own time fails likewise, with a clock that was ahead. Naming the authors of a file's last versions in its entry would work, at a cost to every listing. That was not built.

**Cost.** One more kind of news.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
