# E11: a receipt outlived the bucket that gave it

**Seen.** An independent test of recovery put a studio's one server back to last night. A save that had been uploaded meanwhile committed, was called archived, and had no blocks.

**Cause.** A store's receipt ended only with the epoch or with lost history. The hub and the bucket's stamps went back together, so neither happened.

**Fix.** A workstation gets every unused receipt again when it comes back online. A store that was given `--new-bucket` keeps that on its disk until the hub has heard.

**Tests.** `salvage::blocks::e11_*`, which failed without the fix, and `stamps::tests::e11_*`.

**Cost.** After a reconnection, one more walk at the store for each save that was uploaded and not yet committed. It has not been measured for 400 workstations.
