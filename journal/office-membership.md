# Who is in the office

## The problem

Repair must finish within 5 s of a loss, so a frozen machine has to be noticed in about 3. An office
of 333 must form in seconds, cost an idle machine next to nothing, and work with no hub.

foca's LAN settings probe once a second and wait 10 s on a suspect at this size, and its reply to a
newcomer is one datagram, about 35 members. Ceph is slower still, and means to be: by default an OSD
is down after 20 s and its data moves after 600 (Red Hat Ceph Storage configuration guide,
`osd_heartbeat_grace` and `mon_osd_down_out_interval`). It moves terabytes on a verdict. Here a wrong
verdict moves one machine's share of a cache over the LAN, so it can afford to be quick.

## What was added round foca

- **Probes every 300 ms, and 1.5 s of patience.** That would flap on a loaded machine, so patience is
  counted in rounds, and a round that the accuser ran late counts a fifth. Gossip has its own thread.
- **Roll calls.** memberlist adds a periodic full state exchange to SWIM (`README.md` in
  `hashicorp/memberlist`). Ours is over UDP, and is skipped when digests agree. A verdict in a roll is
  only a reason to check, or healing a partition would kill both halves.
- **Rebirth.** foca can renew a dead identity by itself, but it gossips its backlog as it does. A
  machine that was cut off has a backlog full of verdicts on healthy machines. So it starts afresh.

On the simulated network of `crates/office/src/membership/tests.rs`, 333 machines that each know three
others agree in about half a second, and all drop a silent one in 2.6 to 3.2 s. With every machine
stalled for up to 2 s at a time, nobody is convicted.

It is not immune. While 1,000 real processes were being started on a 32-core machine with a load
average above 200, about a tenth of them were convicted once, and rejoined.

## Suspects

Repair starts on suspicion, so the roster lists suspects. foca 2.0.0's source shaped that in three ways.

- It notifies nobody when a suspicion begins or is refuted, so each round of gossip looks.
- Only the machine whose probe failed times a suspicion. A machine that hears of one and misses its
  refutation keeps it until it next hears from the suspect, up to 100 s at this size. That was harmless
  while suspects counted as members. Now it asks the suspect itself after three seconds.
- One late probe is enough to spread a suspicion, with the refutation about a round behind. So a
  machine believes one only in its third round.

## Rankings

Ranking 333 machines for 4,096 slots takes 1.4 million logarithms, and under 5% churn the roster
changes every two seconds. So a roster keeps the best eight for each slot, and the next one scores
only newcomers, and everyone for the slots that lost a ranked machine: about 40 times less work.
