# V6: a move between two large folders never ended

**Seen.** `mv one/f two/` hung if the two folders together had more than `max-view-entries` names.

**Cause.** Listing each evicted the other, and the call needs both at once.

**Fix.** A listing that a call waits for remembers the folder that the same call had just used, and eviction spares
that one.

**Tests.** `v6_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** The view can pass its limit by one more folder.
