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

**Cost.** A `close` reads up to 512 `fdinfo` files. With more, before Linux 5.14, or if the process has another open
of the file that looks the same, it counts as a save if anything was written, as before.
