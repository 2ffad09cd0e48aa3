# A second review of the changes since 9b08aa06

A model that did not write the changes read them, up to 0fedf786, with the work that was then about to land. It compiled nothing and ran nothing.
It found one test whose workload had been eased, one that had become slightly less strict, and one gap in coverage. It found no fault that loses work, gives wrong bytes or hangs.

## Changed tests and checkers

Every removed or altered line of an existing test or checker was read.

| Change | Verdict |
|---|---|
| `pulls_leave_a_store_that_answers_but_delivers_little` now gives each connection 16 MiB at full speed before the trickle | **Not accepted.** The same commit makes a store that was slow from the start harder to leave, and the test no longer has such a store. It should run both workloads. If the first then fails, the rule needs the fix |
| `g2_lan_first_saves_of_expired_bytes_commit_whole_while_rounds_run_in_two_stores` has a further round | **Accepted once a line is added.** The reason is right, since version 4 has the last save's content. But the test allows any one version to outlast its round, though its comment allows only that one. It should assert which version that is. It now does, and has no further round |
| End-to-end tests mount with `--list-ahead=off` | **A gap.** No assertion is weaker, as the tests keep the behaviour that they had. But users get `on`, and only the tests of a cut office run with that. Tests of faults, access and purging that need no unlisted folder should have it |
| The owners' checker knows who renamed an empty file | Accepted. It changes who is blamed, and asks for the same notices |
| The checker of one order judges the save, and not the version that its conflict shows | Accepted. It applies only to a conflict that shows the replaced folder's last version, as rule 2 of renames in the manual has it. The save must still have had a right to the name |
| The guard's checker notes saves at scratch names | Accepted. It allows more, but only to the process that saved there and never read the name. The manual puts a process's base before its user's, and gives a never-read scratch name the version present. The manual could say by whom it was never read |
| The simulator no longer forgets what a user knew at an answer of `Done` | Accepted. Such an answer chooses no version. The record of failing seeds does not mention this change |
| The audit's plant takes offline turns in two offices | Accepted. Locks now hold within an office, and the plant must still break the promise. No other existing test lost an assertion for office locks |
| The tests of O92, U5 and U18, and of publishing in turns | Accepted. Each is stricter, and U5's exemption has gone |
| The upper bound in the test of read-ahead's pace | Accepted as a change of design. It is still the product's own budget, which rose from 208 to 270 MiB for the fastest streams |
| Decompression, read modes, lanes, pings and helpers | Accepted. They follow new signatures |

The mend in `keeps_terms_though_the_clock_jumps` is right. After a recovery, the hub deliberately grants no new reservation until every workstation has reported, and the test now waits for that. Its terms and assertions are unchanged.

**No other end-to-end test was found that needs this wait.** Two more reserve after a recovery and already wait. The test of H41 waits for the names that it expects. The others reserve before the recovery, or expect a refusal.
A refusal that names a holder comes before the check of reports, so those cannot fail by chance.

## The TLS record layer

The keys, the records, the handshake and the choice of AES-GCM library were read against section 5 of RFC 8446. So were the hand-over of keys in rustls 0.23.49 and the sealing in aws-lc-rs 1.20.0. **No fault was found.**

- Each nonce comes from one counter, which goes on from rustls's and cannot wrap. It starts again only with a new key.
- A key update is sealed under the old key, and a requested one precedes the next data. A key seals 2^20 records, far below the limit.
- A stream that ends without `close_notify` gives an error. A bad record ends reading for good.
- No plaintext is released before its tag has been checked. The header is covered, and lengths and padding are checked.
- A thread's spare buffer may hold another connection's plaintext, but only bytes that this connection has just received are read. The buffer for writing is cleared before it is lent.
- These files have no unsafe code.

The layer sends no alert after a bad record. It refuses tickets, and a key update that is split over records or shares one. These depart from the RFC, and are harmless between a studio's own machines.

## Three risky changes

**Renewing a receipt** is sound. The store looks for every block, with no base, and a missing block or any error leads to sending the save again. The remembered root belongs to a snapshot that cannot change.
A silent store holds the renewal for 30 seconds. It still has no test. One should delete a block between the first receipt and a reconnection.

**Keeping memory level** forgets only the kernel's names and cached rows. Bases are the drive's, and an inode with a handle is spared. One old race is now met sooner: a frame that is opened between being chosen and being dropped
shows as deleted in `/proc`, though it reads correctly.

**Handing whole frames to the kernel** seems sound. Each stretch of memory has one writer, a frame is passed only when it is full, and no file is used twice. No writer takes over an inode that has a backing.
The wait for a frame ends after 250 ms, and that for the service after five seconds. The unsafe code keeps its stated conditions. The kernel's side and the service's packaging were not read.
