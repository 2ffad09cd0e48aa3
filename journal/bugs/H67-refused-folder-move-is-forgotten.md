# H67: after a restore, a folder merged with the one that it was made to replace

**Found by.** A new seeded test of restores with offline work, in 9 of 3,000 seeds.

**Seen.** Bob's rename of `d` was refused, so the new `d` that he had made got a spare name. After a restore the two were one folder. He was told that the order had changed.

**Cause.** A refused move of a file is sent again, since it decides where later work goes. That of a folder was not.

**Fix.** It is, and a reservation that refused it does so again.

**Tests.** `restored_faults::h67_*`, which was seen to fail, and `restored_in_any_order::h67_*`, the seeded one.
