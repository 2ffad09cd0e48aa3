# H36: removing a replica just after another had died stopped the hub

**How it showed.** `admin revoke hub-2`, within a second of hub-3's death, was not refused. The hub then had no majority until hub-3 returned.

**Cause.** A replica counts as up for an election timeout after it was last heard.

**Fix.** Before any change of voters, a majority of the new ones must answer a call made then.

**Test.** `hub_faults::h36_*`.

**Cost.** A round trip for each change. A replica that dies after it has answered can still leave the hub waiting, as it would a moment after the change.
