# O83: a program that had only saved a file lost its base when the file was renamed in mid-save

**How it showed.** `crowded` 310201752 and 310252142. A program saved `y`. Another was rewriting it when it was renamed over `x`. The first then
replaced that rewrite at `x` with no conflict.

**Found by.** The simulator.

**Cause.** When only a draft moves, only readers' bases went along. The saver went by its user's.

**Fix.** Savers' bases go along too.

**Test.** `renamed_drafts::o83_*`.
