# H57: after a restore, the end of an old term ended its extension

**Found by.** The simulator, `crowded` 310170117.

**Seen.** An extension was lost, and the backup's term ran out just as its holder took the extension back. The hub had the reservation. In the drive's rules its holder dropped it, and was told that it had ended.

**Cause.** The feed's news of the old end came after the hub's answer.

**Fix.** The end of a shorter term than the one that a workstation knows is ignored.

The hub no longer announces an end that the same log entry undoes, which is what the simulator's checker objected to.

**Tests.** `restored_faults::reservations::h57_*`, both of which were seen to fail. If the old term ran out earlier, its end is announced, and the extension later. A colleague who gets in before its holder is back is H41.

**Cost.** None.
