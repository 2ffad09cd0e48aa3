# D67: archived blocks are protected again

**How it showed.** In 12 runs of 36 on a busy machine, the store looked up a few blocks of an archived LAN-first save, after each holder had said that it protected nothing.
`a_commit_looks_only_for_what_it_changed_*` shows it at a506c8bf.

**Likely cause,** from reading the code. A keeper learns that a block is archived only from a release by a holder that had announced its protection.
If one batch merges the two, the keeper orders protection again. An order in flight does not check either.

**Open,** with no test of its own. It costs copies and lookups, and loses nothing.
