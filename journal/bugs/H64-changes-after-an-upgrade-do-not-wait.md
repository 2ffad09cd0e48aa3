# H64: changes made after an upgrade did not wait for those from before it

**Found by.** An independent tester of operations, as a gap in the fix for [H53](H53-changes-from-before-an-upgrade.md).

**Seen.** Bob saved files under 87b3e4c. After the upgrade Ann edited, renamed and deleted them. A backup from before was restored, and Ann was back first.
Her edit and Bob's both became sides, her renames were refused, and a file that she had deleted returned.

**Cause.** That release left no marks, so the traces of Ann's changes followed nothing.

**Fix.** A hub that has operations and no marks when it notes a loss has gone back to before the upgrade. There a traced change is also held until it finds what it needs:
its folders, the versions that it names, a free name, or an empty folder (`ledger/src/apply/untraced.rs`). After `resend-wait-seconds` it goes anyway. Other restores are as they were.

**Tests.** `restored_faults::earlier::h64_*`. The first was seen to fail.

**Limit.** A file that was both made and deleted before the upgrade is not waited for. If a later file has its name first, the two conflict (`known_bug_h64_*`).
The restored hub shows nothing to wait for there. The trace would have to name the deletion, which costs every new file a lookup. A change that waited still
tells its author that it came back in another order.

**Cost.** After such a restore, a change that had lost to an older file at its name waits the whole ten minutes.
