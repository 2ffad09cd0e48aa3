# Health is progress on real work

Cuts and kills were handled. Parts that neither work nor fail were not, because each was judged by a small message: a ping, a pulse or a
heartbeat. The lab first got the means to inject such faults, and the tests in `studio/half_broken` were run before each fix.

Every figure is from one run of a debug build on a machine that other builds were loading, unless a count is given.

| Fault | Before | After |
|---|---|---|
| An uplink drops packets over 1,400 bytes | `cat` and `ls` still hung after 45 s | `ls` fails in 1 s. `cat` fails in 29 s if the hub still answers. `status` and `doctor` say "MTU" |
| It does so only going out | Online after 60 s, with a commit stuck | Offline within 10 s |
| A 2 MiB save over 1 Mbit/s | Not sent in 70 s, twice. The store was dropped every few seconds | 17.1 to 17.6 s in six runs. The link needs 16.8 s |
| The leader's disk stalls, or works for 20 ms a second | It still led after 60 s | Another leads within 5 s. Under an ingest, the worst commit took 0.2 and 0.3 s |
| No large packet reaches the leader | Replaced in 10.3 s | The limit is 4 s |
| The leader alone cannot send large packets to the store | No commit in 45 s | It hands over |
| A workstation's disk stalls | `status` hung | `status` and `doctor` name it. Saves there wait, as they must |
| A laptop reads 16 MiB in another office | 30.5 MB crossed its home's uplink | Under a tenth of the file, and 0.00 of a 64 MiB one |
| 5% loss at 40 ms, for 80 s, twice | 219 rounds of read, save and lock. None failed, and the store was dropped twice | 223 rounds. None failed, and it was never dropped |
| A flapping uplink; a deaf or mute leader; a half-broken peer | Passed | Pass |

## Links

TCP delivers in order, so a connection that loses a large packet falls silent, and silence was already noticed in two seconds. The hang came
from the cure: a new connection needed only small packets, looked well, and took the same call to the same end.

| Option | Outcome |
|---|---|
| Pad every ping and pulse | Not built. Pulses alone would cost a hub of 5,000 workstations 19 MB/s |
| Count reconnections without progress, in each client | Not built. It needs a rule for each of four links, and cannot name the cause |
| Dial again with a smaller MSS | Not built. It would hide a fault that other programs meet too |
| **Pad the handshake to a full packet each way** | Chosen. One place serves every link, with no further round trip and no new message |

The caller pads its list of protocols to its own MSS, and the server staples as much to its certificate. That is about 3 KB a connection, or
18 KB with jumbo frames. If a handshake is late, the caller opens a second connection and hangs up without a word. A server that promptly does the
same is neither frozen nor cut off, which names the cause. That costs it no cryptography, so an overloaded hub is not given more.

That was not enough when only outgoing packets are lost, because pulses go on arriving. Three of TCP's timeouts in a row now count as silence.

**The opposite fault was not expected.** On a slow uplink a ping waits behind the upload for longer than the store is given, so the upload was
ended and begun again for ever. Three steps mended it:

1. Acknowledgements of a backlog count as progress. Those of small messages do not, since a frozen process's kernel gives them. The save then finished.
2. Limits grow with a round trip of over 200 ms. The guess was that this would keep the hub's connection too. It did so in one run of its test in three:
   a quiet connection learns of a queue only after waiting in it.
3. So a connection whose backlog is moving tells the process's others how long its queue is. The uploader then stayed online in five runs of five.

A silent connection to the store is now kept while a new one is dialled, and the first to answer is used. No gain from that alone was measured.
The store's further connections are pinged while they have work, and a listing that makes no progress fails after 30 s.

## The leader

Followers make a majority without the leader's disk, so its commits go on until its memory fills. Timing commits or flushes would be wrong:
a large flush takes a minute on a sound disk, and a commit also waits for the bucket. So each call on the replica's files is timed. Ten times a second
a sample adds three to a debt if any call is late, and otherwise repays one. One rule then covers a stall, in 2.5 s, and a crawl. A paused process costs one sample.
An idle replica rewrites its log's header twice a second, or the lead could pass to one whose disk had stalled unseen.

Health is relative. A replica gives way only to one that has just said that it is fit, so replicas on one busy disk, or all without a store, do not
pass the lead round. An ill one turns clients away, and lets the others stand first. Forbidding it to stand was rejected: it may have the only
log that can win. With nobody fitter it serves until one call has taken 15 s.

## A leader that is well, and cannot commit

An independent test killed one follower and stalled the other's disk. That one still answered heartbeats, so the leader went on pulsing. Each
request timed out after 30 s and was sent again. `flock -n` and a lock file still hung after 75 s, and `status` said Online.

| Option | Outcome |
|---|---|
| The leader stops serving without a fit majority | Not built. It mends this one cause, and a full backlog of leases hangs a lock in the same way |
| A time limit on each call | Not built. Every call would wait it out, and `status` would still say Online |
| **After 20 s of undecided batches, a workstation lets go, and attaches only to a replica that decides an empty renewal** | Chosen. The calls end as they do offline, just after the first timeout. A false alarm costs one renewal |

With the leader's own disk stalled and a follower dead, the workstation was already offline in 6.5 s. With it crawling, commits took 1 to 2 s.

## Visitors

Addresses alone cannot tell a second subnet from a second office, and delay alone cannot tell distance from a full trunk, where a wrong guess would
turn a slow LAN into more pulls. So both are used. Another /24 network is far after twenty echoes of 4 ms or more, and near for good after one
prompt echo. Each machine leaves far ones out of its own roster. A flag that said "I am away" was rejected, because two laptops that
travel together would each find a near peer.

## Limits

- An idle machine says Online behind a wrong MTU until it has something large to move. `doctor` finds it at once.
- Where one machine's upload builds a queue of two seconds or more, its neighbours call the store unreachable for most of that time, in five runs of six.
  They could go offline too. Uploads now keep that queue short ([D64](bugs/D64-a-neighbours-upload-passes-for-an-outage.md)).
- A visitor is not noticed if its VPN gives it an address in its home's /24. The store still schedules and meters it with its home's uplink.
  Far machines are not asked for blocks even when no store answers.
- If only the state file stalls, that shows at its next flush, up to 5 s later.
