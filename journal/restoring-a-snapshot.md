# Restoring a snapshot goes by names

## The problem

`restore --snapshot` was `restore --at` the snapshot's time, which follows files by id and undoes no rename. Thirteen ordinary
changes were tried on a lab, each followed by that restore and `diff -r` against the snapshot's own folder. **Eight exited 0 with a folder
that differed:**

| Since the snapshot | After the restore |
|---|---|
| A file renamed; two files swapped | The names stayed, so a cut found the wrong picture, or none |
| A file moved out; a folder moved out | Missing |
| `mv sub old; mkdir sub`, and a new render | `sub` was emptied, and not refilled |
| A file moved in | It stayed |
| A file replaced by a folder | It came back under a spare name |
| `chmod +x`, and a new folder | Both stayed |

One is refused, and still is: a snapshot follows its folder's rename, so a new folder at the old path has none.

## Options

| | Why not |
|---|---|
| Copy the rest through the mount | Pulls and seals every byte of a moved folder |
| Move files back by id | Takes them from where somebody has since put them. Swaps need spare names |
| A new kind of change | Every table of changes would grow, the frozen editions' too |
| **Compare name by name, and use the ordinary changes** | Chosen |

The ledger gained one rule: a put needs no receipt if it names a version of a snapshot that its sender may see. That version has not
expired, so the collector counts it, as for any restore. A file that is still at its name, or in the trash there, keeps its history. One
that was renamed leaves its history under the later name.

Every other command said of a snapshot's folder that it "does not exist". They now say what it is. It still cannot be pinned.
