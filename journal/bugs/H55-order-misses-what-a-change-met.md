# H55: after a restore, changes passed others that had decided where they landed

**Found by.** An independent tester of the core promises, who compared random work before and after a loss of history.

**Seen.** In both cases the newer content ended as a side.

| Steps | After the restore |
|---|---|
| `rm -r p; mkdir p; echo new > p/f; rushes restore p/f`, which gets a spare name | The old file took the name |
| A saves `a` offline. Colleagues rename it to `c`, delete that, and make a new `c` | A's save followed the rename into the new `c` |

**Cause.** A change followed only the marks at the names that it gave or changed. Its result also depends on the folder that has taken its folder's path,
on the name that it could not have, and on what has become of the file that left its name.

**Fix.** It takes the marks at all three.

**Tests.** `restored_faults::h55_*`, seen to fail.

**Cost.** A save on a version reads two more rows, and more if its name is empty.
