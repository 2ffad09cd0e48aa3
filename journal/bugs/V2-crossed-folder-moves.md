# V2: crossed folder moves hid both folders, and could hang the mount

**Seen.** With `mv a b/` queued and a colleague's `mv b a/` committed, both folders and the saves in them vanished.
Moving one out again could loop for ever.

**Cause.** The queue was laid over the hub's entries without checking that the result was a tree. A refused move, or
a reply that overtook the feed, could close a loop too.

**Fix.** Every change that the hub causes passes through `observing`. A folder whose new place would close a loop
keeps its old one, on disk, until it no longer would. The walk that looped also visits each folder once.

**Tests.** `v2_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** A new kind of row in the queue's database. The colleague's move shows only once this workstation's is
decided.
