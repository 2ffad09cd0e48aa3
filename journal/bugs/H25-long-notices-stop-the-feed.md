# H25: notices with long paths stopped the feed

**How it showed.** After hundreds of conflicts in a very deep folder, workstations heard no more changes, and said Online.

**Cause.** Most news counted as 512 bytes, whatever its size. The message passed the limit, and the follower resumed from the same place for ever.

**Fix.** News and listed entries count for their encoded size, measured once. A feed that fails for a lasting reason says that it is offline, and
starts again with a reset.

**Test.** `bounds::a_follower_that_missed_more_news_than_a_message_holds_is_given_it_in_several`.

**Cost.** Each event and listed entry is encoded once more, into a counter.
