# Several stores

## The problem

The store keeps no state, so two could always be started over one bucket. Tried by hand, that was worse
than one:

- A machine dialled the stores in turn and kept the first that answered, for good. After a restart of one
  store, machines that had started at different times used different ones. Each store schedules an office's
  uplink as if it were alone.
- Only the store that a reader asked knew that a block was wanted. If the render's holders used the other,
  the read failed after 8 seconds.
- A frozen store was left only after it had been called unreachable, so every read failed first.

## Choosing a store

| Option | Why not, or why |
|---|---|
| The hub names each office's store | It puts the hub on the path of a read, and sees the stores from the wrong end of the uplink |
| The office agrees by gossip | Every move waits for a round of gossip, and needs a rule for two machines that move at once |
| Hash the office's name over the stores | It spreads load that one store carries easily, and makes wants across stores the usual case |
| **The first in the hub's list that serves** | No message is needed. Machines that see the same stores make the same choice, also after a restart |

Only the last was built. Its price is that an office must come *back*, or a machine that starts later
would choose differently. A store that has just returned does not displace a steady one for three seconds.
Applying that wait always would have split an office after every cut of its uplink, by which store happened
to answer each machine first. So it protects only a store that has itself been steady.

A machine stays connected to every store. Dialling on failure would cost a handshake and TCP's slow start
inside the one second allowed, and would not tell a frozen store from a cut uplink any sooner. The second
goes on a ping, sent every 100 ms while a request is open, and 400 ms of silence. A wrong move costs the
pieces that were in flight, so it can be made on doubt, long before "unreachable".

## Wants across stores

The first plan had holders ask every store what is wanted. It fails in just the case that matters: an office
uses another store *because* it cannot reach the first. Having readers tell every store fails the mirror
case, and writing wants to the bucket is polling.

So each store follows each other one, and hears within 25 ms what it stored and what it needs. That also
keeps the spare's memory of present blocks warm, and lets both [remember what is absent](the-bucket.md).
News is trusted because it comes from a store; the same word from a workstation could have earned a false
receipt.

Two stores on one folder showed one more hole. A file is visible just before its folder is synced, and a
store used to guard against that with a list of its own writes. It now syncs the folder of any block that it
finds without having written it.

## A slow store

With the port of the store in use slowed to 20 Mbit/s, 128 MiB took 57 s while a well one sent nothing. From either end, that looks like a slow uplink.

| Option | Why not, or why |
|---|---|
| Each machine compares its own rate with what it used to get | In an office of eighty, a keeper has a block every few seconds. And the office would split |
| One machine races a few blocks at the spare | One keeper has too few pulls to show more than about 12 MB/s |
| The spare sends padding as a test | It costs bytes and five round trips, and says nothing of its bucket |
| **Each store tells every machine what it delivers to the office while pulls are late** | All get the same figures, so they still move together, with no message between them |

Only the last was built. A store is passed over for one that delivers 2.5 times as much, and the office stays while that is 1.5. A rate of under a second counts threefold,
since every read starts slowly. A store with no figure is hoped to match the best that the office has had, or 100 MB/s. Figures expire after 20 s, doubling to ten minutes while
the store stays slow, and that is how an office comes back.

That alone would have every slow uplink try every spare. But machines ping all stores, and a full uplink's queue shows in the pings to each. So a spare is tried
only by a machine that is kept waiting while its pings to the spare are prompt. The others see the spare in use, and follow.

Seconds for 128 MiB, single runs on a busy machine:

| | Healthy | Slowed | Moves for each machine |
|---|---|---|---|
| Three desks at 400 Mbit/s, and the store at 20 | 2.9, 2.9 | 3.8, 3.9 | 1 |
| Three at 1 Gbit/s with no delay, and the store at 150 | 1.2 | 2.3 | 1 |
| Both stores at 100 Mbit/s | | 11.0 | 2: away, and back |

That first version had three faults, which other cases showed.

- **A full uplink of 100 Mbit/s did move its office,** away and back, and took 6.3 s for 64 MiB. Its queue runs empty for half a second at a time. An office that
  has never had more now needs thirteen prompt pings of the last sixteen. **That did not end it:** while somebody seeks, so slow a link has hardly any queue.
  The same read took 6.0 s, where the link needs 5.6, with one move away and back.
- **A store that was slow from the start was left only after 4 s.** The answers to pings stood behind blocks on a lossy connection. A machine whose ping is stuck
  now asks on a connection of its own, and the store times deliveries as they come, and not only at pings. The read went from 5.1 s to 1.9, where a well store takes 1.2.
  A stuck answer then overwrote the later one, and took some of sixteen desks back for half a second. The latest that was asked for now counts, and each of the sixteen moves once.
- **Two stores behind one slow link to S3 outdid each other by turns,** six times in 8 s, and the link carried 1.26 copies. Its blocks come in lumps. Waiting for S3 now counts
  only at a store that has given the office 40 MB/s. And an office that has come back from a spare that was no faster stays for 30 s.

## Stores of an office's own

The hub's roster now lists an office's own stores first, then those with no office, then other offices'. A member already had an office, so the ledger is unchanged.
An office still uses one store at a time, so its schedule and [its one pull](crossing-once.md) are as they were. Receipts and the collector never depended on which store
was in use: each finds the list and the stamps in the bucket itself.

Three offices read 256 MiB each at 1 Gbit/s, from stores with ports of 1.5. One alone took 2.40 s, and three with their own stores 2.37 to 2.56, which is 1.07.
With three common stores they took 3.06 to 3.85, after two of them had left the first for being slow.

Offices that share a store share its reads of S3: one that is under way, at the soonest of their due times, or one of the last ten seconds. Keeping 512 MiB always
cost a lone office a tenth of the store's processor in page faults. So it is 96 MiB, which are still waiting for the uplink anyway, until a second office pulls.
Three offices that read 312 blocks together cost MinIO 324 reads. Seventy seconds of `lab chaos`, with a store of its own for each of two offices, broke no promise.

## What is left

- Stores that cannot reach each other do not share wants. A read across them waits 8 s, looks once more,
  and fails.
- A machine that alone cannot reach the first store uses the second, beside its office's schedule.
- Only pulls are timed. A store that is slow only at taking blocks in is not left, nor is one whose link to S3 has been slow since it started.
- The spare's schedule has not measured the uplink, and starts as slowly as a restarted store's.

## How it stands in release 1

An office comes back to a store once that has been well for three seconds. One that it left for being slow is tried again after 20 seconds, and then ever more seldom.
When an office moves to another store, one large upload goes first. The others that were under way are sent again only if it ends before they do.
Offices that pull a block from one store within seconds of each other share one read of S3. Where only bulk deletes or their checksums are refused, a store deletes one object at a time.
