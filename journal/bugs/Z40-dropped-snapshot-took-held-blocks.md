# Z40: dropping a snapshot whose file had been purged destroyed an unsent copy

**Found by** a tester. A file had moved to a project that was then purged, so only a snapshot kept it. A laptop copied it offline, the snapshot was dropped, and the next round deleted the blocks.

**Cause.** Clearing the snapshot deleted the version's row, and asked no hold. Erasing a purged history did the same, if the snapshot was dropped after the purge's round.

**Fix.** Both spare the blocks as a purge does, until every workstation has renewed without them (`erase_version`). A purge also counts only renewals from after a snapshot last showed its versions.
Keeping the row for the appraiser was rejected, since it has the purged file's key.

**Test.** `keeping::pending::z40_*`.

**Cost.** Those blocks wait for absent workstations. `admin collect` counts them as held, but does not say for whom.
