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

**Left in doubt.** A process with two opens at one offset, or one that the mount may not inspect. A crash, a `sync` or another
writer's open before its next write sends that save (`known_bug_w4_*`). Not saving would break the promise of every true `close` that it makes.

**Cost.** The `close` of a replacement takes three calls for each descriptor that its process has.
