# W39: a script that reopens its own output makes a version that nobody wrote (open)

**How it showed.** `{ printf head; printf + >> /dev/stdout; } > f` gives `old+`, and then `head+`.

**Cause.** The second open is a writer of its own. It closes while the first is replacing the file, so its version is the last save
with its line.

**Not fixed.** It could be taken as part of its ancestor's replacement. But so would every job that appends to the log of a service
that has emptied it. Their closed saves would wait for the service, and be unfinished if it were killed. An extra version loses nothing.

**Test.** `writers::known_bug_w39_*`.
