# H131: past 200,000 folders each `sync` listed the drive again

**Found by** an independent test at scale.

**Showed.** An idle `sync` took ten seconds.

**Cause.** The hub ends a feed at 200,000 folders, and the view forgot them only past a million names.

**Fix.** It is also full at 160,000 folders.

**Test.** `h131_the_view_follows_no_more_folders_than_a_feed_may`.

**Left.** Pinned, reserved and watched folders are never forgotten, so over 200,000 of those still do it.
