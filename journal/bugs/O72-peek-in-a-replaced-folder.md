# O72: after a colleague had replaced a folder, a bare open or a peek let an outdated editor's save win

**Seen.** Ann's editor had loaded `d/f`. Bob put a new `d` there, with a new `f`. The editor opened that unread, and then saved its old content. It committed,
with no notice if another of her programs had read the new file.

**Found by.** An independent tester of the fixes.

**Cause.** A read looked only at the new folder, where the editor knew nothing, so it counted as a first read.

**Fix.** At first, a process that had the path in a former folder fell behind when it opened the new file. O68's second fix replaced that case.

**Test.** `scripts::o72_*`.
