# T50: a pin is called ready without a save that has just been queued (open)

**Found by.** The author of the fix for T48.

**Seen.** A clip was cut from an unpinned reel into a pinned folder, over a slow uplink. `status` still said "ready", with the size from before.
Nothing had been fetched of what the clip takes from the reel.

**Cause.** A review starts on news from the hub, on `pin`, and at a restart. A save that is only queued is none of these.

**Not tried.** The drive would have to tell the scopes of each save that it queues. That is a change to every save, and there was no time to test it.
`rushes pin` again covers the clip.

**Test.** `warming::known_bug_t50_*`.
