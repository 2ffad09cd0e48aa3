# O79: a stale save silently replaces the file that took a symlink's place (open)

**Seen.** An editor loaded `f`, a link to `g`. Bob's `sed -i f` replaced the link. Ann ran `cat f`, and the editor saved `f`.
There was no conflict and no notice. Without the `cat`, Bob is told. Without the link, it is a conflict.

**Found by.** An independent tester of the fixes.

**Cause.** Not traced. The load arrives under the target's name, so the editor probably has no base at the link's. No fix has been tried.

**Test.** `telling::known_bug_o79_*`.
