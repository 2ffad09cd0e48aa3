# O77: an up-to-date editor's locked refill conflicts in a colleague's new folder (open)

**Seen.** An editor loads `d/f`. Bob replaces `d`. The editor loads the new `d/f` and renames it to `f.bak`. Later its child runs `flock d/f cp new d/f`. That conflicts, and
`f` is empty. Nothing is lost. 87b3e4c made no conflict.

**Found by.** An independent tester of O72's fix.

**Cause.** Not traced.

**Test.** `swept::known_bug_o77_*`.
