# Z22: a watcher never hears of a colleague's files in a folder that was made again

A tester found it. Offline, a desk removed a folder, made it again and watched it. A colleague had saved a file in the old one, which therefore survived, and the new one merged into it.

**Cause.** The file reached the mirror while the queued deletion hid its folder, so no listing ever brought it as news.

**Fix.** When a watched folder merges, each name that the other one already had is told as created.

**Test.** `handover::z22_*`.
