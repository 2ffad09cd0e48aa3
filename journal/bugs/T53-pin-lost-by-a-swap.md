# T53: a pin was lost when its folder was swapped, or stayed ready at a path that a queued rename had taken

**Found by.** An independent tester of the fixes for T49 and T50. The build before them did it too.

**Seen.** After a colleague's `mv d d.old; mv new d; rm -r d.old`, a pin of `d` said "ready, 0 B" at `d.old`. And offline, after `mv d d2; mkdir d; mv x d/f`,
a pin of `d/f` said "ready" at that path, which gave EIO.

**Cause.** A scope follows its file, and then waited where that was deleted. And only queued changes at or under a scope started a review.

**Fix.** The hub keeps where each file was last renamed from. A scope with nothing else to stand in for it goes to what took that name.
A queued change to any name on a scope's path starts a review too.

**What failed.** The first fix missed `mv d t/; mv new d; rm -r t`, and a rename of `d` after the swap. The same tester found both.

**Test.** `warming::pins_and_orders_stay_*`, `warming::a_pin_follows_a_swap_*` and `warming::offline_a_pin_is_not_ready_at_*`, which were seen to fail.

**Cost.** The hub keeps two more small rows for a rename.

**Limit.** A pin that was renamed for good, and then deleted, also goes to whatever has taken its former name. `status` shows that.
That is `mv d old; mv new d; rm -r old` again, step for step, so only a time limit could part them. A wrong pin costs cache, and a dropped one fails offline, so it is kept.
While a rename of a pinned file over another is only queued, the pin keeps its blocks but is not called ready.
