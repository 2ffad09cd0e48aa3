# A11: one false rumour split an office for good

**Seen.** One datagram with generation 2^64 - 1 left an office of eight wrong and flooding, without end. A revoked machine could send it.

**Cause.** A machine outbids a rumour about itself by one, and that number cannot be outbid. And the gossip key never changed.

**Fix.** Gossip of any kind that names a generation over 500 years ahead of the clock is ignored. The limit moves with the
clock, so whatever was believed can be outbid.

The key changes with each workstation that is revoked, and comes in the roster (`hub-api/src/gossip.rs`). A machine that missed the change,
and starts with the hub away, would be cut off from its office's caches. So it asks a neighbour for the key over TLS, where revoked machines are refused.
It does not know whom to distrust, so the keys are a chain of hashes, and it checks that the new one leads to its own. [A22](A22-office-splits-over-its-key.md) has how the key goes further.

**Rejected.** Signing each datagram: a certificate is a third of one, and would cost a signature check for every probe.

**Tests.** `an_office_recovers_from_false_generations_however_high_and_however_told` in `office`, and `shut_out::a11_*`.

**Cost.** Each SWIM message is decoded twice. Machines change key a moment apart, and do not hear each other meanwhile. After 262,143 revocations the key stays.
