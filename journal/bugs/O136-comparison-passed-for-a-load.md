# O136: after a dry or interrupted run, rsync replaced a colleague's frames in silence

**Found by** an independent test of saves, with real rsync.

**Showed:** one `rsync` of old frames over a colleague's conflicted. After `rsync -anc`, or a run that was stopped, the next replaced them all, untold.

**Cause:** a copier's read was discounted for its own process only. It still moved its user's base, and proved a load to any other process.

**Fix:** a caller has an `Intent`, taken from its command line. Only the sending side of a run that is not dry loads a file, and with `--checksum`
only at its second open. Other reads by rsync do nothing for its user. Where the side cannot be told, as with a daemon or another listed copier,
the base moves and nothing is proved, so the owner is told.

**Test:** `onlookers::o136_an_rsync_that_only_compares_is_no_load`, and `intents::tests`.

**Cost:** the first call of each thread reads the executable's name of each ancestor, and the command lines of shells, interpreters and copiers.
A round trip through an rsync daemon now gives a notice.

**A regression, mended:** an independent test found that option values with a colon, and a studio's own scripts, made a real copy out set no base.
A doubtful command line is now `Unknown`, and any read that is only guessed to be a look still sets a user's first base:
`onlookers::o136_a_copy_out_*`. The default `tracker-*` became `tracker-extract*` and `tracker-miner*`.
