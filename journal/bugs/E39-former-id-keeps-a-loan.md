# E39: a laptop that had joined again barred a purge

**Found by** an independent test of the core.

**Showed.** It had sent its copy, and `admin purge` still said to wait for that.

**Cause.** The loan stayed under its former id.

**Fix.** At its start a workstation takes over the loans of its data folder's former ids, if they are revoked and were its user's. It ends them as it does its own.

**Test.** `e39_*`.

**Left.** The former id's span and held versions still last until `admin let-go`, as does its loan if the user has changed.
