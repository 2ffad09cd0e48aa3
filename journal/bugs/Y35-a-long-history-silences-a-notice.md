# Y35: A long history or a large folder silenced a notice, or gave a false reason

**Found by** an independent test of release 1.

**How it showed.** An offline rename was refused as a lost race, once a colleague had saved the file 4,096 times. And when
over 64 files kept a deleted folder, only the authors of the first 64 were told. The third case, a save that was not compared
after 4,096 versions, is now compared like any other. It gives a notice, as it does after 4,000. Its script asks for a conflict,
which the comparison does not make when both have added a line at one place.

**Cause.** Both searches stopped at a bound, and took that for having found nothing.

**Fix.** From the ninth edition, both go to the end.

**Test.** The ledger's `history::y35_*`, which failed without the fix.

**Tried.** An index from operations to versions would have to be kept by forgetting and purges too, for a rare case.

**Cost.** The hub reads the whole of such a history or folder, in one step.
