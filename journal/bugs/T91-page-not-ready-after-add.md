# T91: `gateway add` returned before the person's page was ready

**Found by** `gateway::history_conflicts_*`, once, on a busy machine.

**Showed.** For up to a second the page said that their workstation was not running.

**Cause.** The command waited for the mount, and the page is written once a second.

**Fix.** It waits for the page too.

**Test.** `a_persons_page_is_ready_once_they_have_been_added`, which failed without the fix.
