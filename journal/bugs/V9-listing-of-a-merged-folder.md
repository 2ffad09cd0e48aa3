# V9: a merged folder's old listing outlived a crash

**Seen.** Once, in the simulator: after a restore of the hub and a crash, a file could be read through a folder that no path led to.

**Cause.** A workstation made a lost folder again, and the hub merged it into a colleague's of that name. The alias was only in
memory, and the old id's listing stayed on the disk.

**Fix.** `merge_folder` drops the old id's listing.

**Tests.** `v9_*` in `crates/drive/tests/rules/own_view/restored.rs`.

**Cost.** None.
