# D83: a warm order stopped, unsaid, while its machine was on

**Found by.** An independent test of reading.

**Showed.** Its giver was taken off the project, and new plates stayed cold.

**Cause.** An order was inherited only if its machine had left the office.

**Fix.** Others ask that machine whether it knows the order, and take it over when it has twice not. A machine with no hub, as one that awaits an upgrade, owns to none.

**Test.** `d83_*` in `studio/readiness.rs`, seen to fail without the fix. It tries lost access only.

**Cost.** Each desk asks one question for each order every 10 s.
