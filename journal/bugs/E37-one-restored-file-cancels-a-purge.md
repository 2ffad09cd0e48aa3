# E37: restoring one file cancelled a waiting purge

**Found by** a review of E1's fix.

**Showed.** An editor took one file back. The order left `admin status`, and the rest of the project was never purged.

**Cause.** Any restore deleted the order.

**Fix.** Only restoring the project itself does. Restoring a part suspends the order, which stays listed until an admin repeats or cancels it.

**Test.** `e37_*`.
