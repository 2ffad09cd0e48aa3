# D67: archived blocks are protected again

**How it showed.** In 12 runs of 36 on a busy machine, the store looked up a few blocks of an archived LAN-first save, after each holder had said that it protected nothing.
`a_commit_looks_only_for_what_it_changed_*` shows it at a506c8bf.

**Cause.** In three failing runs no keeper gave any order. The lookups were the author's own: `status` leaves its copies out of `protected_bytes` once they are safe, so the test
did not wait for them. It now waits for the disks, and again edits a version that peers hold.

**A real fault, found by the wrong guess.** A keeper learnt that a block was archived only from a release by a holder that had announced its protection.
If one batch merged the two, it ordered protection again. A holder now says outright that it has let go.

**Test.** `a_holder_that_lets_go_before_it_has_told_*`.

**Left so.** An order that crosses a release still protects the block, for one more offer to the store. Refusing it could leave a new save of the same block short.
