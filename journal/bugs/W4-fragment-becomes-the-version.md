# W4: A killed writer's fragment became the version

**How it showed.** After `echo >&2` in a script with redirected output; after the 65th command of a redirection; and
when another program closed the file.

**Cause.** Closing a duplicate counted as the opener's `close`. Writers were remembered up to 64 and never forgotten.
Any `close` saved the shared bytes.

**Fix.** The mount reads `/proc/PID/fdinfo`, and a `close` is no save while its process, or the script that ran it,
has another descriptor. A process is forgotten when it closes. While a replacement is under way, other writers'
changes also go to the *ground*, a copy by reference of the file without it, and their saves are of that. A
replacement that is cut short is withdrawn from the draft, so the others go on from the ground.

**Test.** `cut_short::w4_*`, `writers::w4_*`, and `shared_file_model`.

**Tried.** Giving the replacer a draft of its own cannot work: the kernel shares one inode, and an appender must see
the truncation.

**Closes that were in doubt.** Among over 512 descriptors, before Linux 5.14, or beside an open that looked alike, any `close` was a save.
An ancestor that merely had the file open was enough. Now a replacement's `close` looks at every descriptor, older kernels are asked
with `statx`, and an ancestor's open counts only if it was inherited. A `close` that is still in doubt is a save, which is taken back if
that process writes again or is killed with the file open. The three tests `cut_short::closes::w4_*` fail on 68450a8.

**Two opens at one offset.** `/proc` shows them alike, and an open that the process had given away was still counted as its own. Now `kcmp` tells duplicates from
other opens, and the mount keeps track of which of its own and its ancestors' opens a process still has. `w4_closing_a_duplicate_is_no_save_beside_*` failed before.

**Left in doubt.** A process that the mount may not inspect, or one with two opens where `kcmp` is forbidden. A crash, a `sync` or another
writer's open before its next write sends that save (`known_bug_w4_*`). No rule can be right there. Closing a duplicate sends the mount one flush and no release.
So does closing the last descriptor while a child has the file, and that must be a save. The flush names no descriptor, and `fdinfo`, `kcmp` and `pidfd_getfd`
all need the right that is lacking. Waiting for the release cannot help with a crash either: Linux sends it only after the flush has been answered.

What anyone may read in `/proc` does not settle it either. The list of children misses a descendant whose parent has gone, and a descriptor that was sent over a socket. The count of
open descriptors does not say which. Holding the save back until the release would therefore withhold, and lose in a crash, a save that a last `close` had confirmed.

**Cost.** The `close` of a replacement takes three calls for each descriptor that its process has.

**Since.** A process that the mount may not inspect [cannot empty a file](../no-replacing-without-inspection.md) (`cut_short::inspection::w4_w33_*`). The doubt is left for one that hides afterwards, or removes the file and makes it again.
If such a save has gone by the time that its program writes again or is killed, or a crash sends it, its user is now told (`saving::w4_w60_*` in the drive's rules).

After a crash it is now a conflict, and never the version, [as for W60](W60-smb-client-comes-back-as-a-new-one.md). A later `close` that is surely the last ends the doubt.
`rushes sync` or another writer's open still sends a doubtful save as the version (`saving::known_bug_w4_*`).

**Tried, and undone.** Making that a conflict too. But a `close` is also in doubt when threads of one process open and close the file at once. Plain use then made conflicts and EBUSY,
and `replacing::opens_that_race_with_saves_*` failed. A fix must tell that passing doubt from a hidden program's.

**A limit.** A local disk keeps the half of a killed writer too, with no notice and no earlier version. `saving::limit_w4_*` runs both, in place of the known bug's test.
