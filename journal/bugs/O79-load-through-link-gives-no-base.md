# O79: a stale save silently replaces the file that took a symlink's place

**Seen.** An editor loaded `f`, a link to `g`. Bob's `sed -i f` replaced the link. Ann ran `cat f`, and the editor saved `f`.
There was no conflict and no notice. Without the `cat`, Bob is told. Without the link, it is a conflict.

**Found by.** An independent tester of the fixes.

**Cause.** The load arrives under the target's name, so the editor had no base at the link's.

**Fix.** When a colleague replaces, moves or removes a link, the bases at its target pass to its name (`hub/links.rs`). The mount cannot tell who came
through the link, so that goes for all who had the target.

**Test.** `telling::o79_*` and `links::o79_*`.

**Cost.** Whoever had the target only under its own name must load the new file too, before replacing it.
