# O69: a new empty file gave way to the placeholder that had been removed for it

**How it showed.** Bob leaves an empty new `f`, mode 644. Ann removes it, and within two seconds runs `umask 077; : > f`. After the sync it was 644.
Worse, after `rm DONE; touch DONE; rm DONE` Bob's `DONE` came back on both machines, and nobody was told.

**Found by.** An independent tester of the fixes, and the second effect by an independent tester of clients.

**Cause.** The refill took the removal back, and was sent with no base. So the hub had it give way to Bob's placeholder, and dropped the deletion of a claim that never took effect.

**Fix.** A placeholder that takes the place of a removed one is based on that one, and so replaces it. If Bob has filled his meanwhile, hers gives way as before.

**Tests.** `renamed_aside::o69_*`.
