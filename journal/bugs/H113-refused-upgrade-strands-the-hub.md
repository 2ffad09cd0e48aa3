# H113: a refused upgrade left a hub that neither release started

**Found by** an independent test of backups, restores and upgrades.

**Showed.** The upgrade said to go back to the earlier release, whose `state.redb` was gone.

**Cause.** The state was converted and deleted just before the check.

**Fix.** The converted draft is checked before it takes the old state's place.

**Test.** `an_upgrade_is_refused_until_an_earlier_releases_recovery_is_over`.
