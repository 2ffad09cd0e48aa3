# V13: after a start, `sync` succeeded and a marker showed, yet offline the frames were the old ones

**Seen.** A workstation was off during a new render. It started, ran `rushes sync`, saw `DONE`, and was unplugged. The folder of frames showed what it
had held before, with no error.

**Found by.** An independent tester of the promises.

**Cause.** After an absence a folder is listed again only when it is used, and offline it is shown as it was.

**Fix.** `sync` lists every such folder under its path, and waits for that. A new marker has those beside it listed in the background. If the link fails
within that round trip, they still show the earlier state: that is the window of [V11](V11-moved-folder-shows-nowhere.md).

**Tests.** `markers::v13_*` through mounts, and `own_view::v13_*` in the drive's rules.

**Cost.** The first `sync` after an absence lists the visited folders under its path, 256 at a time.
