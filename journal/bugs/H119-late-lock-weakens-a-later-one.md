# H119: a late request turned an exclusive lock into a shared one

**Found by** an independent test of the hub.

**Showed.** After a short cut of the uplink, colleagues got shared locks beside an exclusive one.

**Cause.** An abandoned request was delivered late, and replaced its machine's lease.

**Fix.** A request is refused if its machine's lease is from a later one.

**Test.** `h119_a_late_request_does_not_weaken_the_lock_that_followed_it`.

**Later.** A late request could also renew a released reservation, or end a new one. A workstation now records the requests that it has given up, and its next request names them. The hub then answers them as repeats (`a30_*` in the drive's `reservations.rs`).

**Then.** One that arrived before any later request of its workstation still took effect, however late. The leader's pulses now carry log time, and each attempt at a lock, renewal, reservation, release, restore or resolve
carries a deadline 15 s on. The ledger judges none past that, and a sender that is still waiting sends it again (`late::a30_a_request_that_arrives_very_late_*`). It costs no round trip.

**Left.** A request can still take effect within those 15 s. One from a workstation that reaches only followers has no deadline.

**Then.** Followers pass on the time that their leader last told them, and a client sends no such request until it has heard one. A follower's own clock would not do: one that is behind would make every lock late.
Tickets go by the same time. The sender of a request that may still take effect [is told that](U23-failed-command-takes-effect.md). Test: `late::h119_*`.
