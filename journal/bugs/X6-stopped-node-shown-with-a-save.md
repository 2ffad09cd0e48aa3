# X6: a node that drained its queue and stopped was shown with an unsent save

**Cause.** The hub shows each machine's last report, and those come once a second. A stop sends the last saves and ends at once.

**Fix.** A workstation reports once more when it has stopped sending, and waits until the hub has had that.

| Option | Why not |
|---|---|
| Show no queue for a silent machine | A laptop that left with unsent work is the one that an administrator must see |
| Have the hub count down at each commit | It does not know which commits a report had counted |

**Test.** `enrolment::x6_*`.

**Cost.** One round trip at a stop, and at most five seconds if the hub does not answer.

**Left.** A machine that is killed or cut off is shown as it was up to a second before.
