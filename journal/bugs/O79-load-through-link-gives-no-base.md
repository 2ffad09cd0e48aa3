# O79: a stale save silently replaces the file that took a symlink's place

**Seen.** An editor loaded `f`, a link to `g`. Bob's `sed -i f` replaced the link. Ann ran `cat f`, and the editor saved `f`.
There was no conflict and no notice. Without the `cat`, Bob is told. Without the link, it is a conflict.

**Found by.** An independent tester of the fixes.

**Cause.** The load arrives under the target's name, so the editor had no base at the link's.

**Fix.** When a link leaves its name, the name keeps a lead to its target (`hub/links.rs`). The bases there pass to a colleague's file that comes to the name. The mount
does not record who came through the link, so that goes for all who had the target.

**What failed.** The first fix passed them as the link left. An independent tester showed that a reader of the target then conflicted on removing the link, or on its own
user's file at the new target, and that a link which was renamed, or left with its folder, passed nothing.

**Test.** `telling::o79_*`, `links::o79_*` and `links::o91_*`.

**Cost.** Whoever had the target only under its own name must load the new file too, before replacing it.
