# E48: `retain` forgot `--daily` if `--versions` had once been as long

**Found by** an independent test of the operator's tools, by reading.

**Showed.** After `--daily 90d`, `--versions 90d` and `--versions 30d`, each day's last version was kept for only 30 days.

**Cause.** The longer of the two was stored as the daily term, and equal terms meant that none had been chosen.

**Fix.** The chosen term is stored as it is. One that equals the other is stored a nanosecond shorter, so that released rows keep their meaning.

**Test.** `collecting::e48_*`, which failed before.
