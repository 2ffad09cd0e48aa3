# Z107: an upgrade or a restart loses a held lock

One tester moved a loaded studio from release 1 after a 40-second outage of the hub. In two of four runs a program lost its lock, and in another two desks added to one counter at once. Another tester then showed the second cause below by itself.

**Causes.**

1. Desks restart together at an upgrade. The first one back knew nothing of a colleague who was still in its gap: gossip did not show it, and nothing said that it was adrift. So it passed that colleague over, and asked the hub, where the lease had lapsed. With the hub away it simply took the lock.
2. When the holder came back, it asked the office about its lock. A desk that was only asking the hub for that answered "held", which is right for a new lock.

The first guess was the second cause alone. It did not explain the run in which the hub had given the lease away, since the waiter had to get past the holder to ask for it.
Holding one desk's launcher for 2.5 seconds while the other restarted gave a second holder every time, with and without an upgrade.

**Fixes.** The record says which colleagues were in reach, and a successor waits for those for its first five seconds. After release 1, whose record does not say, it waits for all on its list.
A question about an inherited lock says so. Only a program's lock then refuses it, and not a request, an unused lease or a reservation. The desk that answers asks again before any program of its own gets that lock.

**Rejected on paper.** Giving every lease a new term when the hub returns. It would not help while the hub is away, when the same race gives two holders.

**Test.** `guarding::z107_*` and `guarding::y22_a_successor_*`. The wait itself was tried only by a script.

**Cost.** If a colleague's desk is off, locks wait in the first five seconds after the move from release 1. After any other restart they wait only if it went off just then.

**Left.** In four more runs of the first tester's load, with an unoptimised build on a busy machine, no lock was lost. In one the counter still conflicted: a desk that was offline on release 1 had saved it while its colleague had an unsent save.
That is probably Z75 in release 1's own code, which gives a restarting colleague only 1.5 seconds. The gaps there took 3.
