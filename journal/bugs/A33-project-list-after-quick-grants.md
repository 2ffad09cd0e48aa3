# A33: the list of projects stayed wrong after several quick grants

**Found by** an independent test of the hub.

**Showed.** A granted project stayed missing, or a withdrawn one stayed listed.

**Cause.** A query brought the new rights ahead of an older listing. When the feed brought them, they seemed no news.

**Fix.** Every change of rights in the feed makes the listings stale.

**Test.** `a33_a_listing_from_before_rights_that_a_query_brought_early_is_not_trusted`.
