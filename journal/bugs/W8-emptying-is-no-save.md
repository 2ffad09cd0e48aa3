# W8: Emptying a file was not saved at `close`

**How it showed.** A crash straight after `: > f` brought the old content back, and readers saw it while a child held
the descriptor.

**Cause.** A shell closes a duplicate before it writes, so a `close` with nothing written could not count.

**Fix.** The mount now knows a process's last descriptor (W4), and that `close` marks the empty file durably. If a
process that inherited the same open then writes, the mark is taken back, unless it has been sent: `command > f &` is
one replacement.

**Test.** `writers::w8_*`.

**A sync before the job's first write** sent the empty file. The mount now looks whether a child has the file, beyond the moment of its
`execve`. If so, `sync` passes over the emptying, and fails (W35). `cut_short::closes::w8_*` fails on 68450a8.

**Cost.** Between the launcher's `close` and the job's first write, programs here see the file empty. An emptying that an idle child
holds is sent when that ends, or when the file is next opened to write.
