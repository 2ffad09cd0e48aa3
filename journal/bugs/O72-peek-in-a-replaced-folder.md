# O72: after a colleague had replaced a folder, a bare open or a peek let an outdated editor's save win

**Seen.** Ann's editor had loaded `d/f`. Bob put a new `d` there, with a new `f`. The editor opened that unread, and then saved its old content. It committed,
with no notice if another of her programs had read the new file.

**Found by.** An independent tester of the fixes.

**Cause.** A read looked only at the new folder, where the editor knew nothing, so it counted as a first read.

**Fix.** A process that had the path in a former folder falls behind a colleague's file in the new one when it first opens that.

**Test.** `scripts::o72_*`.

**Cost.** Each open of a colleague's file looks up the former folders of its path.
