# E35: a stopped store leaves parts of blocks

**Found by** an independent test of the operator's tools.

**Showed.** After SIGTERM during an upload, `ID#N` files stay in a folder bucket through every round and purge.

**Cause.** Nothing looks for them.

**Fix.** A round deletes the week-old ones in the folders that it lists. A purge deletes all from before its project's deletion, those of backups and segments too. A write that was still under way fails, and gives no receipt.

**Test.** `e35_*`.

**Cost.** A folder bucket's folders are read twice in each round.
