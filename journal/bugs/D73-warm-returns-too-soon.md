# D73: `warm` returned before other desks could open the footage

**Found by.** An independent test of reading.

**Showed.** With the uplink cut as it returned, 600 of 600 opens failed on three other desks.

**Cause.** It slept for a fixed time, and asked nobody.

**Fix.** It asks each machine of the office (`DoPart`). That catches up with the hub, and answers once its listing is whole and on disk. A desk that fails to list fails the command. One that is offline, or leaves, does not.

**Test.** `d73_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** The peers' protocol is now `rushes-peers/5`. Each desk asks the hub one question for each `warm`.

**Later.** `status` still said ready of a timed order or a new subfolder before every desk had listed it. Whoever carries an order out now asks the desks whenever it may have gained a folder,
beside its reviews, and both `status` and `warm` go by that answer. A desk that is switched on afterwards lists it unasked.
