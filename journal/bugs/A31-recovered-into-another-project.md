# A31: a closed project's saves were recovered into an open one

**Seen.** An independent test of recovery lost a folder's move into a closed project. A file that was saved there afterwards came back where a viewer of the first project read it.

**Cause.** A recovered save went to its folder's id, wherever the loss had put that.

**Fix.** The workstation asks the hub which folders of its lost saves are now in another project. From the first such folder down, it makes new ones at the remembered path (`drive/src/salvage/strayed.rs`).

**Test.** `salvage::folders::a31_*`, which failed without the fix.

**Left.** By reading: a save that was still queued at the loss follows its folder, and a lost project merges with one that now has its name.
