# A18: stores were given the studio's secret

**Seen.** By reading: a store's enrolment held the secret that keys blocks, and the gossip key. With the first, whoever took
a store's disk could confirm that the studio holds a file that they have.

**Cause.** Only the receipt key and the authority were withheld by role.

**Fix.** A store is given neither. One that joined earlier forgets them when it next saves its enrolment, at the latest with
its monthly certificate.

**Test.** `members::a18_*` in the hub's service tests.

**Cost.** Two fields of the enrolment became optional; stored ones read as before.
