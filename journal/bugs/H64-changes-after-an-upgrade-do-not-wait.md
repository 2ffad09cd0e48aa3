# H64: changes made after an upgrade did not wait for those from before it

**Found by.** An independent tester of operations, as a gap in the fix for [H53](H53-changes-from-before-an-upgrade.md).

**Seen.** Bob saved files under 87b3e4c. After the upgrade Ann edited, renamed and deleted them. A backup from before was restored, and Ann was back first.
Her edit and Bob's both became sides, her renames were refused, and a file that she had deleted returned.

**Cause.** That release left no marks, so the traces of Ann's changes followed nothing.

**Fix.** A hub that has operations and no marks when it notes a loss has gone back to before the upgrade. There a traced change is also held until it finds what it needs:
its folders, the versions that it names, a free name, or an empty folder (`ledger/src/apply/untraced.rs`). After `resend-wait-seconds` it goes anyway. Other restores are as they were.

**Tests.** `restored_faults::earlier::h64_*`. The first was seen to fail.

**Later.** A new file did not wait for one that had come and gone at its name before the upgrade, and the two conflicted. At an empty name with no mark, a trace now names the deletion that
emptied it, or else its last save. That costs each new file a lookup. `h64_a_new_file_waits_*` was seen to fail.

**Left.** A file that both came and went by renames (`known_bug_h64_*`). The fix above names its save, which was at another name, so the wait ends too soon.
That release recorded no operation for a rename at either name, so there is nothing else to name. And the restored hub shows a free name, as for any new file: only holding every
new file until all workstations are back would cover it. A change that waited still tells its author that it came back in another order.

**Cost.** After such a restore, a change that had lost to an older file at its name waits the whole ten minutes.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
