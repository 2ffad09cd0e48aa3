# T63: `usage` counted a recording many times

**Found by** an independent check of clients' histories.

**Showed.** With a recorder that keeps its header up to date.

**Cause.** A checkpoint that history hides still counted at its whole length.

**Fix.** From the seventh edition its row has a kind that counts for nothing.

**Test.** `t63_*` in `studio/growing.rs`.

**Left.** Those that e083d0a1 hid count until they expire.
