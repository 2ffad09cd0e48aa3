# Y30: Desks whose lists differed, or that had just woken, did not ask each other about locks

**Found by** an independent test of release 1.

**How it showed.** In one office, a lock had two holders in three cases. One desk had been off when the other joined. Or
ephemeral nodes had expired in a long cut, and came back one by one. Or a desk had just woken from sleep.

**Cause.** A desk neither asked nor answered a machine that was not on its list, and the other took that for silence. A desk
that believed itself unplugged passed everyone over unasked, and a probe that timed out in its sleep made it believe that.

**Fix.** With each list the hub gives a machine its *card*: its own entry, signed. Machines show cards when they greet, and
greet every machine of the office that they have yet to meet before taking a lock. A card counts for locks, and nothing else,
if it is later than the desk's list, or is an ephemeral node's that has dropped off it. A desk of release 1 that turns a
colleague away now refuses it the lock. Nobody is passed over unasked: one that was silent gets 0.3 s, or the whole second
if this desk has just woken.

**Test.** `colleagues::tests::y30_*` in `hub-api`, and `y30_y31_*` among the seeded turns, whose office moves the file, pauses
and goes by cards. They use the new calls, so they cannot run without the fix. The runtime's part has only the independent
test's three scripts, which failed on release 1.

**Tried.**

- Having the newer desk refuse all locks leaves two holders if it already had one when the older desk started.
- Unsigned cards would have let an altered outsider contest locks, and learn their names.
- The first build told the drive of a new list a moment before it reviewed the cards. A node that dropped off the list was
  neither asked nor heeded in between, and one lock of twelve got a second holder.

**Cost.** The hub signs once for each list that it sends. A desk's first lock greets its office. While a colleague is silent and
gossip has yet to drop it, each lock takes 0.3 s, where it took none.

**Left.** A machine that gossip has not found yet is not asked, which matters for about half a second after a start, or after a
cut so long that gossip had dropped everyone. An ephemeral node whose user has lost every project can contest locks with its
old card until it is back with the hub, revoked or stopped.
