# H48: after a restore, reads went back to an earlier lost save

**Found by.** The outside check of the promises (seed 8402, with `hub restore`).

**Seen.** Workstations had read a save that was built on an earlier one. After the restore the earlier save came back as a side and was chosen, and seven
reads got it, until the later one's author returned. No save was missing from history.

**Cause.** A workstation told old from new by the time of an entry's last change. But a lost change does not always get its old time back. It counts from now if its answer was
lost with the hub, if new work overtook it, or if it followed such a change. It then looked newer than the changes that had been built on it. The run's record was not kept;
an unanswered resolve reproduces its shape, and so do five other ways.

**Fix.** A workstation says when an operation may have been sent before. The stamp of a change that may have counted earlier carries the earliest time that it can have had
(`Stamp::first`), and passes it on until the file has content that is surely new. A workstation that has seen something later than that keeps it, and asks. The hub answers by whether that
very change is back, and its content has taken effect. The trace carries the time through a second restore.

**Tests.** `restored_faults::retimed::h48_*`, of which seven were seen to fail, and the seeded `restored_in_any_order::h48_*`, which then found [H50](H50-new-file-passes-a-lost-rename.md).

**Rejected.** Asking the hub about every changed file. Each folder's first use after a restore would show stale files for a round trip, even months later.

**Not a fault.** In the same run a workstation read a colleague's lost save that became a side four seconds later. That save had committed. If new work from someone who never saw it
reaches the restored hub first, the two conflict, and the hub cannot know to wait. Until then the reader has nothing newer to show.

**Cost.** While a lost change is away, those who saw it also do not see a new save of that file which was sent twice, or had waited across a restart. They are told that the file is shown as it was.

**Found again** by an independent tester, with a queued `chmod` that overtakes, and by the simulator. In `crowded` 310089161 a lone writer's disk had been put back, so its changes returned at new times,
and it read its own earlier save. That run was read and not repeated, since its rules were not those of any commit. It fits the report of `crowded` 100376992, whose build was never found.
