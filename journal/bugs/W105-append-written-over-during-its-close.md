# W105: an append was lost if it was written over during its `close`

**Found by** the race test of saves and truncations, once, on a loaded machine.

**Showed.** One program opened an empty file to fill it. Another appended and closed, just as the first wrote. The appended bytes were in no version.

**Cause.** A `close` asks for its snapshot, and takes it a moment later. An emptying waits for that, but a write did not. The drive kept the append aside, and then dropped it, as the snapshot was taken to hold it.

**Fix.** In a shared draft, a write by a writer that is filling the file waits for such a snapshot. So do its `copy_file_range` and its holes, which the first fix had left out.

**Test.** The three `writers::races::w105_*`, which failed before. They are races: those of copies and holes lost up to three appends in 300, in two runs of three.
