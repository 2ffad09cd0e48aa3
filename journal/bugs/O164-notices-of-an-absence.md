# O164: the notices of an absence were never shown

**Found by** an independent test of the core.

**Showed.** A laptop came back for a moment, and later for good. `status` never told of what had been deleted while it was away.

**Cause.** A notice from the feed moved the last number seen past those that had yet to be asked for.

**Fix.** The feed's notices are passed over until the hub has been asked for all that were missed, which brings them too.

**Test.** `o164_a_notice_from_the_feed_hides_none_of_an_absence`.
