# H88: after a restore, a lost save that was set aside still shows

**Seen.** A lost save's blocks were gone, so it and its `DONE` were set aside (H83). Days later, its author and a colleague who had seen both still showed them under their own names.
The hub had the version before, and no `DONE`. `rushes admin give-up` ends it. It was seen in the drive's rules, and not run on mounts.

**Found by.** The author of a test for O112.

**Cause, by reading.** A workstation shows what it had seen until that is back, or the recovery is given up. Nothing tells it that a save was set aside, and will never be back.

**Left.** Its author could tell the hub so. Nothing was tried, as it was found after the last change to the product.

**Test.** `restored_faults::commands::known_bug_h88_*`.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
