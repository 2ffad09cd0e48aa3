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

**Left.** An ephemeral node whose user has lost every project can contest locks with its old card until it is back with the hub,
revoked or stopped.

## Machines that gossip had yet to find

**How it showed.** The fix above asked only those on gossip's roster. We had reckoned that gap at half a second. It was up to
four, since a settled office calls its absent machines only every three seconds, and longer with many of them absent.

**Fix.** It has three parts, all in `workstation/src/colleagues/seeking.rs`.

- Before an offline lock, and the first one after each return of the hub, a desk opens a TCP connection to the last address of
  every machine that gossip lacks. It greets whoever accepts that within 50 ms.
- An offline desk with a lock or an unsent save knocks likewise at its subnet's absent machines, five times a second. That
  reaches one that has never heard of it.
- Offline, a lock waits until a second has passed since this desk started, woke or found a machine again.

The drive needed no change. It takes this desk's own id for a stranger's, and that question is answered when the search ends.

**Test.** `cut_office::y30_*`. On the build before, one failed three runs of three and the other two. Both passed on that build
until they gave gossip five seconds to settle.

**Tried, on paper.**

| Option | Why not |
|---|---|
| Ask every listed colleague, with the usual 0.3 s | One desk that is switched off would slow each SQLite commit by that |
| Have gossip call all its absent machines | Datagrams for unresolved addresses fill its socket's buffer, which silences it. An answer also needs a busy process to run, and TCP's needs only the kernel |
| Refuse locks while anyone is absent | A laptop on a train could lock nothing |

**Cost.** If an absent machine's address is silent, an offline lock takes 50 ms more. One search serves for as long again as it
took, so a program that locks without a pause runs at half its speed. A refused connection or a missing route costs nothing.

**Left.** Nobody can find a machine sooner than the network does. For 0.1 s after a search began, a further lock goes by it. A
desk that has the hub does not search for each lock, and hears of a returning holder when that knocks, within about 0.25 s.
A holder knocks at 16 machines a round, so among many absent ones, a desk that knows nobody present can hear of it too late.
