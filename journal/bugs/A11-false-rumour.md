# A11: one false rumour split an office for good

**Seen.** One datagram with generation 2^64 - 1 left an office of eight wrong and flooding, without end.

**Cause.** A machine outbids a rumour about itself by one, and that number cannot be outbid.

**Fix.** Gossip of any kind that names a generation over 500 years ahead of the clock is ignored. The limit moves with the
clock, so whatever was believed can be outbid. A fixed limit would only move the number that cannot.

**Test.** `an_office_recovers_from_false_generations_however_high_and_however_told` in `office`.

**Cost.** Each SWIM message is decoded twice.

**Left.** A revoked machine keeps the gossip key, and can slow its office for as long as it goes on sending.
