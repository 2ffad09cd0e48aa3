# H57: after a restore, the end of an old term ended its extension

**Found by.** The simulator, `crowded` 310170117.

**Seen.** An extension was lost, and the backup's term ran out just as its holder took the extension back. The hub had the reservation. In the drive's rules its holder dropped it, and was told that it had ended.

**Cause.** The feed's news of the old end came after the hub's answer.

**Fix.** The end of a shorter term than the one that a workstation knows is ignored.

**Test.** `restored_faults::reservations::h57_*`, which was seen to fail. The hub still announces that end, and the simulator's checker still objects to it.
The old term did end, and the news of the extension follows. A colleague who gets in before its holder is back is H41.

**Cost.** None.
