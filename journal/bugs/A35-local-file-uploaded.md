# A35: a large file that stays on its workstation was uploaded

**Found by** an independent test of the write path.

**How it showed.** A 60 MiB swap file added 59 MiB to the bucket.

**Cause.** Sending blocks early never asked whether the draft was local.

**Fix.** It asks.

**Test.** `full_machine::window::a35_*`, which failed before.

**Cost.** None.
