# V7: a workstation's own save vanished with its folder

**Seen.** When a colleague deleted a folder, a save that was queued in it had no path until it committed, and gave
ENOENT for a second after that.

**Cause.** The folder's entry went whatever was queued below it. A listing that had failed was remembered for a
second, even after the folder came back.

**Fix.** A folder that goes out of sight keeps its place while a change is queued, or a file is open to write,
anywhere below it. News of a folder ends the memory of its failure.

**Tests.** `v7_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** Meanwhile it hides any new folder that a colleague gives its name, as a queued save hides a colleague's
file.
