# D32: a store's absurd lead time aborted its workstations

**Seen.** A lead time of `Duration::MAX` in a ping's answer made every read panic.

**Cause.** The figure was added to unchecked.

**Fix.** It is held to ten seconds where it arrives. So are the lengths of the lists in a store's answers and in a sibling's
news.

**Test.** `a_store_that_reports_an_absurd_lead_time_*` in `store`.

**Cost.** None.
