# H17: `admin status` favoured the survivor with fewer commits

**How it showed.** After a power cut, the survivor that had stopped cleanly showed a higher position than the one with more commits, and the manual
said to erase the lower.

**Cause.** The position was that of the flushed state. An override keeps the whole log.

**Fix.** A replica that is waiting shows the end of its log. Each also shows that entry's term, because a deposed leader's longer log can hold fewer
commits.

**Test.** `a_survivor_that_waits_shows_how_far_its_log_goes`.

**Cost.** A column in `admin status`.
