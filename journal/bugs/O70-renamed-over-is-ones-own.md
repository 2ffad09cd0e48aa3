# O70: a colleague's file that was renamed over another could then be replaced with no notice

**How it showed.** `calls` 100601819. A user renamed a colleague's copy over a file, never read it, and later rewrote it. Nobody was told.
In 300743584 and 300684930 an append came between, and the rewrite or the deletion passed in silence too.

**Found by.** The simulator. Its checker was changed to allow the first, and an independent review of the change asked for it to be listed.

**Cause.** A rename over a file is a save. So the renamer counted as having all of it, and the hub saw nobody else's work there.

**Fix.** For those who had not loaded the source, the rename counts as a peek (`calls/unread_copies.rs`). The hub records who wrote the content,
and sends them the notices that they would get after a rename to a free name.

**A fault of the fix.** A turn under a lock that renamed such a file into place took it for the version that it buried, and told nobody (`calls` 400173585).
And an independent tester found that `mv g f; mv f g` lost the writer. So an unread save of the very same content now keeps its writer too.

With the exemption for it dropped from `sequences::`, a turn under a lock was still silent. It now gives the notice too.
The simulator's guard still counts such a rename as its renamer's save, so only the rules' tests check these notices.

**Cost.** One small row on the hub for each such rename.

**Tests.** `renamed_unread::o70_*`.
