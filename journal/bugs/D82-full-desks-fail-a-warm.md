# D82: three full desks failed a warm that the office had room for

**Found by.** An independent test of reading.

**Showed.** 205 of 300 frames were left cold.

**Cause.** Only a slot's first three machines were asked, and one error ended the order.

**Fix.** An order goes down the whole ranking, and then to any machine. A guess still stops at three.

**Test.** `d82_*` in `swarm`, seen to fail without the fix.
