# A new person's page said that their workstation was not running

**Found by** `history_conflicts_notices_and_reservations_are_each_persons_own`, which failed once.

**Showed.** For up to a second after `gateway add` had returned, `Rushes.html` said "Your workstation on the gateway is not running."

**Cause.** The page is first written as the mount starts, and again a second later. The command waited only for the mount.

**Fix.** It also waits until the page says that they are online.

**Test.** `a_persons_page_is_ready_once_they_have_been_added`, which failed in 3 runs of 3 without the fix.

**Cost.** `gateway add` takes up to a second longer.
