# O77: an up-to-date editor's locked refill conflicts in a colleague's new folder

**Seen.** An editor loads `d/f`. Bob replaces `d`. The editor loads the new `d/f` and renames it to `f.bak`. Later its child runs `flock d/f cp new d/f`. That conflicts, and
`f` is empty. Nothing is lost. 87b3e4c made no conflict.

**Found by.** An independent tester of O72's fix.

**Cause.** Locking the new, empty `f` ends what its family knew there. The editor's base in the first folder, which its load had outdated, then counted again.

**Fix.** A name records which former folder's bases have passed to it (O68), and nothing looks there again.

**Test.** `swept::o77_*`.
