# H12: a reservation's number was used again

**Showed as** a new reservation that its own holder ignored, so that a save after its end committed.

**Cause.** The counter went back with the backup, and the holder knew that number as ended.

**Fix.** A restored or overridden hub first runs `BeginRecovery`, which moves the counter to a thousand times the time in milliseconds. That is above whatever any lost history gave out,
even if one backup is restored twice.

**Tests.** `restored::h12_*` and `h11_h12_*`. The first reproduction reserved for three days, lost the hub, and reserved for eight seconds. The three days now
come back ([H11](H11-lost-reservations.md)) and an extension never shortens, so the test releases the first reservation.

**Left.** The numbers of notices, audit records and versions go on from the backup. No rule depends on the first two ([H16](H16-old-notices.md)), and a version that returns in order gets its old number.

**Costs.** Longer numbers after a restore.

**Also left (H32, rank 2).** A lone replica whose disk is put back, and that is started with no override, cannot know, and gives numbers out again. A lost reservation whose
number has been given out is dropped with no notice; its holder's queued saves become conflicts. `restored_faults::known_bug_h32_*` shows it, and `known_bug_h12_*` the versions' numbers.
