# D65: the collector took the base of a draft that had freed its disk

**How it showed.** A program appended more than its disk held, and kept the file open. A colleague replaced the file, and the retention passed.
The collector deleted the blocks that the draft had inherited, its `close` gave EIO, and the save could not be uploaded.

**Found by.** An independent tester, reading the collector and the write window together. No release had it.

**Cause.** Freeing held only the blocks that the draft brought, since its base was held by root. But the draft then takes all of its start from a file
that is no version. So the workstation's next renewal no longer named the base, and it expired.

**Fix.** Each step holds every block that the draft's last held step lacks, inherited or not. Keeping the base's root instead would need it in the draft's log and
in each queued save, and would miss a copy of another draft's freed start.

**Cost.** The first step of an edit sends the hub an id for each inherited block of that start. That was not measured.

**Test.** `collecting::window::d65_*`, which was run before the fix and failed.
