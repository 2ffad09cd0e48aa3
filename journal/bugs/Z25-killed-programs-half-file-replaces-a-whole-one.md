# Z25: half of a killed program's new file replaced a whole one

**Found by** a tester.

**Showed.** A script ran `tool cut.tmp; mv cut.tmp cut`. The tool was killed, `mv` exited 0, and colleagues read the half.

**Cause.** Only a crash of the mount marked a file as unfinished, by its node and in the mount's memory.

**Fix.** The drive marks the version on its disk, so the mark follows any rename and ends with the next save. Such a file gives EACCES if it is renamed over content, or onto a name whose file has just been deleted or made a backup. It may still become its own backup, which editors need.

At first any name that had just been emptied counted, so a stopped job's log could not be rotated (Z203, found by a tester).

**Tests.** `saving::z25_*` and `z203_*` in `drive`.

**Cost.** A script that stops a recorder by a fatal signal, and then renames its file over another, must copy it instead. Each rename reads one more row.

**Left.** Another workstation can still rename it, and a copy of it is not marked.
