# Z74: a commit that was tried again succeeded without the hub

**Found by** a tester of [Y1](Y1-calls-that-did-not-wait.md)'s fix, before its release.

**Showed.** In an outage, a `WAL` commit on an ephemeral node failed as it should. The same statement then succeeded at once, and its row went with the node.

**Cause.** A write to the log waited only if the log's last commit differed from the last one that had been waited for. A second try writes the very same frames, and the first wait had been noted though it failed.

**Fix.** A write waits whenever the frame that it belongs to is the log's last commit. Nothing is remembered of earlier waits.

**Test.** `waiting_for_hub::z74_*`.
