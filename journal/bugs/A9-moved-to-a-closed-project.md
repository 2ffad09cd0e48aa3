# A9: a save was held for ever once its file moved to a closed project

**Seen.** An editor of `film` saved offline while the file, or its folder, was moved to `archive`. The save and all
after it waited for access that was never coming.

**Cause.** Saves follow renames, and the hub held any save in a project where its sender may not write.

**Fix.** A save never follows into such a project: it stays at its own name, and its author is told. A folder
remembers where it was in the projects that it has left, and each change says which folders it was under. If it was
made in the old project, it lands in a folder of the same name there. Work that was made in the project that was
lost is held, and never leaves it.

The new folders took the names that the moved ones had by then, which showed names from the closed project, and a folder that
had been moved again in there still held its saves. A folder's first move after such an arrival now records where it was.

**Tests.** `a9_*` in `crates/drive/tests/rules/lost_access.rs`.

**Cost.** `Submission::ancestors`, 16 bytes or so for each folder above a change, and one hub row for each folder
that changes project.

**Moves with no record.** An earlier release left no such row, and only the last 16 are kept. The work then lands in `moved folder 1a2b3c4d`, in the deepest
of its folders that is still in the sender's project. The old name is not used: the hub has only the present one, which may be the closed
project's secret, and a queue of 87b3e4c has no paths.
