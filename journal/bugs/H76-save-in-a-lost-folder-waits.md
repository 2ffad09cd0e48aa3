# H76: after a restore, a save in a folder that the hub lost was never sent

**Found by.** The simulator: `crowded` 400636462.

**Seen.** The hub was restored to before a folder was made. Its workstation, still offline, deleted a file that was open in it, and then the folder.
Once it was back, the program closed the file. That save stayed queued for good.

**Cause.** After a restore, changes in a folder wait until the hub has listed it again. The deletion was decided first, so the folder left the view
while still in doubt, and nothing would ever list it. Only eviction ended the doubt of a folder that left.

**Fix.** `leave_folder` ends it, whatever the reason for leaving.

**Test.** `restored_faults::seen::h76_*`, which was seen to fail.
