# F13: `rushes changes` skipped commits

**Found by** an independent test of clients and connectors.

**Showed.** 15 lines for 60 versions. A file that was made in a folder just after that had been moved in was never named.

**Cause.** The feed gave only the end of each batch, and a reply could overtake the feed. A folder's first listing was told only if it was new.

**Fix.** Where their order matters, the feed also gives each operation of a batch (`News::Turn`). The lines are made on a tree of their own, which follows those (`drive/src/changes/trees.rs`). A folder that is moved in is told with all that it holds.

**Test.** `telling::changes::f13_*` in `drive`, and `watching::changes::f13_*`, which failed before.

**Cost.** A batch with a rename, a deletion or two changes of one file takes about twice the bytes in the feed.

**Left.** What commits in a new folder during the round trip before its first listing is told as a sum (`limit_f13_*`).

**Now a limit.** `watching::changes::limit_f13_f14_*` shows that a recursive inotify watcher on a local disk hears nothing of the same events, while a replay of `rushes changes` is right.
