# O129: a refused rename hides that a colleague's file was moved away unread (closed)

**Seen.** `calls` 620072091 and 621036701. A workstation renamed a colleague's unread file away. A rename to the empty name was then refused, for a conflict. A new file there
committed on no base, so the notice that it otherwise gives was missing. The moved file is not touched. In the first seed its author had replaced it since, and in the second
had been told of an earlier replacement.

**Found by.** The simulator.

**Cause.** From reading the code: queueing the rename forgets what had left the name (`note_filled_for`), and its refusal does not bring that back.

**Left.** Nothing was tried.

**Test.** `leftovers::known_bug_o129_*`.

**Since.** With [Silence needs proof](../silence-needs-proof.md), a file that was only moved is still there, so refilling its name is no news. Its owner is told when it really goes. The test is now `leftovers::o129_*`.
