# H12: numbers were used again

**Showed as** a new reservation that its own holder ignored, so that a save after its end committed.

**Cause.** The counter went back with the backup, and the holder knew that number as ended.

Versions' numbers went back too, so a `restore` that was sent again could bring back other content.

**Fix.** A reservation's number is a thousand times the time in milliseconds ([H32](H32-lone-replica-goes-back.md)). A workstation that misses a version tells the hub its number, and
only the change that had it gets it again: new items skip it. A `restore` that is sent again names its content, and takes the version that has it.

**Tests.** `restored::h12_*`, `restored::h11_h12_*`, `restored_faults::*::h12_*`, and `backup::returning::h12_*` on real processes. The first reproduction reserved for three days, lost the hub, and reserved
for eight seconds. The three days now come back ([H11](H11-lost-reservations.md)) and an extension never shortens, so the tests release the first reservation. They check the same: the pin, and the conflict.

**Left.** A number that only absent workstations saw is used again (`known_bug_h12_*`). Nothing that the hub can reach knows of it, or even which files had one. The only way to miss
it is to jump every old file's numbers past any that a lost history could have reached. One backup can be restored twice, so they would have to come from the clock, and people type them.
Bases do not depend on numbers, and the lost version's author is told when it returns. The numbers of notices and audit records also go on from the backup; no rule depends on them.

**Tried.** While any workstation is not back, an old file's next version skipped 1,000 numbers. The test then passed, and the drive's other tests of restores did too. It was not kept:
a second restore of that backup gives out the same numbers, as does a file with more lost versions than that. And with one laptop in a drawer, every file in the studio would go from version 3 to 1004.

**Costs.** Long reservation numbers, gaps in a history where versions never returned, and one more row read for each save of an existing file.

**Reviewed** by someone who did not write the argument. It holds. A number is safe only if a survivor knows it, or if it comes from a clock. Putting every commit in the bucket before its answer would do,
and would stop saves with the stores. An override now takes the bucket's log ([H68](H68-override-strands-backed-up-work.md)), so it too reuses only the numbers of about the last 30 s.

**Since [the log is in the bucket](../one-way-to-recover.md).** A restore or an override has every confirmed change. This is left only after `--backup` or `--accept-loss`, or if the bucket goes back too. Tests: `backup::destroyed`, `backup::later_log`.

**As a limit.** `limit_h12_*` shows that the restored hub gives the same number whether or not the lost save was made, and that a save built on the lost version still conflicts. A lost warm order looks like one that was withdrawn unheard, and whoever had heard of it is told.

That a workstation which was off is not told (U18) was first counted as a limit too, since all that it sees is alike in both histories. But silence is not the safe answer: the hub knows of its recovery in both, and could tell everyone. [It is now told](U18-absent-workstation-is-not-told.md).
