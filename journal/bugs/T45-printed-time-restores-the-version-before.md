# T45: a time as `history` printed it restored the version before

**Found by.** An independent tester of the commands' fixes.

**Cause.** Times were cut to the second, so each was just before its version.

**Fix.** `history` rounds them up. Of several versions in one second, that time means the last.

**Rejected.** Taking a typed time for the end of its second. A script that notes the time, makes a change and restores would then keep the change.

**Test.** `truthful::earlier_files::t45_*`.
