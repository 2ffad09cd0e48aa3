# H153: a hub restarted for ever after an override without its bucket

**Showed** once, in a test run. It comes every time if a lone replica's disk goes back, its `roster` file is missing or names no store, and it is then overridden.

**Cause.** The override and the start both looked for stores only in the roster. So the override went on without the bucket, though it had not been told to accept a loss. The running replica found the stores in its ledger,
was fenced, and restarted to take the bucket's history. The start again knew no store, took that for an outage, and ran once more. A fenced replica sends no pulse, so it never saved a roster.

**Fix.** Both also use the stores in the stopped replica's ledger, and a replica that restarts because it is fenced notes one in its log's header.

**Rejected.** Letting the overridden replica write past the bucket's history. After a mistaken `--others-are-gone` that would lose what the others had confirmed.

**Tests.** `hub_faults::outdated::h153_*`: one for the loop, and one for the mistaken override.

**Left.** A disk from before the studio's first store knows of none, and its override says so.
