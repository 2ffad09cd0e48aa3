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

## Later changes

The changes after 0fedf786, up to d0498ae0, were read by a model that wrote none of them. Nothing was compiled or run. Two tests are weaker than they should be. No fault was found in the five product changes below.

| Change to a test | Verdict |
|---|---|
| The padding on a fast uplink may be 48 MiB, where it was under 2.75 | Accepted as a change of design. The product now sends more on purpose, the lower bound is unchanged, and the upper one is the product's own cap of twelve connections with 2 MiB each. It would not notice if the office's share were ignored, which only a unit test checks |
| The old bound on padding has moved to an uplink of 4 Mbit/s | **Accepted once it is exact.** The old test required ten first rounds, and less than eleven. The new one requires only two, so two connections with 1 MiB each would pass for "only the first round". It should wait for ten and assert exactly ten, which is what 30 runs of 30 gave. It now does |
| The tests of a slow store | Accepted. The store that is slow from the start has its first workload back, and the one that turns slow keeps its own. No limit has changed, and the product got the fix |
| `g2_lan_first_saves_of_expired_bytes_commit_whole_while_rounds_run_in_two_stores` names the version that it spares | **Accepted once the further round is back.** Naming version 4 is stricter. But nothing now shows that a spared version ever goes, so a hold that never ended would pass. If it was spared, the test should run one more round and then require version 5. It now does |
| The cache benchmark's slabs have their length | Accepted. The set-up was wrong, as the cache rightly dropped blocks that lay past a slab's end. The workload and the limits are unchanged |
| The interleavings of office locks give a restarted desk no answer to an earlier question | Accepted. No connection could carry that answer. The colleague still receives the question and acts on it, and the checks of holders, turns and conflicts have no exception |
| A call in the tests of office locks may try 100 times, and not 20 | Accepted. It only guards against a hang, and the other tests of the drive have the same bound. Twenty tries last one simulated second, and the product may wait for two. These tests put no tighter bound on that wait. The harness was committed with both changes made, so its earlier form could not be read |
| The fleet's report gives no slowest time if a reader failed | Accepted. It is stricter |

No other existing test lost or changed an assertion.

**The choice of AES-GCM library, and opening records in place,** are sound. Nonces still come from one counter, and a block's key still seals one message. Both libraries get the same key, nonce, header and bytes, and a test compares their output and has each refuse a forgery.
A record's data becomes readable only after its tag has been checked. The buffer is neither refilled nor lent while any of it is unread. An error that follows good data is given at the next read.

**Keeping a slab open** is sound. The cache never deletes or replaces a slab that is in use. If somebody else does, writes go to the deleted file for at most 50 ms, which loses only copies that the deletion could have taken anyway. Reads and syncs still go by the path, and reads check the row and the bytes.

**Foreseeing the order of `cp -r`** changes only what is read ahead, and an open still reads the content that it found for itself. No lock is taken while that of the walks is held, and the drive is locked for 512 names at a time.

**Keeping a busy leader** only adds a condition for handing over the lead, and times the trip to the store differently. It cannot lose work. A leader that is far from the other replicas, but as near to the bucket as they are, now stays. That costs only time.

**Saving no half of another connection's transaction** leaves no commit unsaved for good. A save is skipped only for a handle with no changes, while another open handle has some. That one saves at its own sync, unlock or close, and the last handle is never skipped. After a crash, the draft is still sent and left to a person.
There is one limit. An `fsync` through a handle that has written nothing no longer saves what another handle has written to such a database. SQLite syncs through the descriptor that it wrote to, so it does not meet this.
