# D81: one desk with no route to the store failed every warm

**Found by.** An independent test of reading.

**Showed.** A desk that reached the store said that it could not be reached.

**Cause.** A keeper's word on that was final.

**Fix.** The next two machines are asked, and then the giver does it itself.

**Test.** `d81_*` in `swarm`, seen to fail without the fix.
