# Z23: A rename to a lock's name gave EEXIST though it had happened

**Found by** a tester of release 2's fixes, with a view of 1,000 entries.

**Cause.** The call goes by what the name shows after the hub's answer, and a full view could forget the folder in between.

**Fix.** A folder in which a call has lately waited for a lock's name is not forgotten.

**Test.** `scale::scans::z23_*`.
