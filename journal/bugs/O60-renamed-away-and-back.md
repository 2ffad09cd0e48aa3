# O60: an open file that was renamed away and back overwrote a colleague's save

**Seen.** `crowded` 310069504. A program had `f` open to write. It was renamed, and renamed back before that was sent. A colleague's
save had arrived in between, and the program's `close` replaced it with no conflict or notice.

**Found by.** The simulator.

**Cause.** Taking the rename back moved the draft's base to whatever version the name then showed.

**Fix.** It moves to the version that was renamed.

**Test.** `renamed_drafts::o60_*`.
