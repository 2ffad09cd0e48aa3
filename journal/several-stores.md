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

## What is left

- Stores that cannot reach each other do not share wants. A read across them waits 8 s, looks once more,
  and fails.
- A machine that alone cannot reach the first store uses the second, beside its office's schedule.
- The spare's schedule has not measured the uplink, and starts as slowly as a restarted store's.
