# H142: an earlier release called the upgraded log damaged

**Found by** an independent test of the operator's tools.

**Showed.** Until the first backup after an upgrade, e083d0a1's `hub restore` advised `--accept-loss`.

**Cause.** Only a new manifest makes it refuse, and the old backups were recent enough.

**Fix.** A manifest names its writer's rules, and a backup is due while the newest has earlier ones.

**Test.** `h142_*` in `backup/schedule.rs`.

**Left.** It can still happen until that backup has been written.
