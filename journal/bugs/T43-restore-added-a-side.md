# T43: `restore --at` added a deletion to an open conflict

**Seen.** The command failed, but had added a side in its user's name. `resolve --keep mine` then deleted the file.

**Found by.** An independent tester of the commands.

**Cause.** A file that is newer than the time is deleted as a program would, and the hub takes that as a side.

**Fix.** The command leaves files in conflict alone, and fails for them. A conflict that opens in the very moment is joined, as by any deletion.

**Test.** `truthful::stopping::t43_*`.
