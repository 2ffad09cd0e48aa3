# One barrier for locks and markers

## The problem

A marker and the release of a lock both say that earlier saves have arrived. Each had its own account of those, and a save
that was set aside as damaged simply left the queue. Four bugs came from that, each with a test that showed it.

| Bug | What passed, or stuck |
|---|---|
| O112 | A marker, once the earlier take of a damaged frame had been moved to another folder |
| O114 | A lock, without the damaged save that was made under it |
| W81 | A lock that was taken offline, without a held save |
| O128 | A marker stayed held after the new save's conflict was resolved |

A marker also reached only one folder down. On a 100 Mbit/s uplink, a card's MHL came 5.4 s before a clip two folders below it
(one run, on a loaded machine). ASC MHL, which keeps its manifests in `ascmhl/`, waited for no clip at all.

## The design

The queue has one stored table of missing saves. A marker or a release that would vouch for one waits for the kept
`(damaged, …)` file's row, which never leaves by itself. So it is stuck in the same way as whatever waits behind a reservation,
and `status`, `sync` and later operations need no case of their own.

| Change | What it gains by itself |
|---|---|
| Markers wait for missing saves anywhere in their project | O112, with no rename to follow |
| Releases ask the same table | O114 |
| An entry ends when the conflict of its new save does, whoever resolves that | O128 |
| A lock counts from when the program took it | W81 |
| A listed marker uses the index of all that is under its folder, or under the parent of `ascmhl/` | Both MHLs follow their clips |

`missing_at`, `carry_missing_save` and `hold_untrue_markers` are gone.

## What was weighed

None of these was built.

- **Holding every release in the project.** One damaged frame would then stop git and SQLite all over it. A lock promises only
  its folder and what was saved under it, so only those count. Markers do need the project, as frames are moved and marked elsewhere.
- **Taking a release out of its batch,** as markers were. It would count as sent, so the holder could not take the lock again
  to save the work again. It also cost a retry every second.
- **Keeping the list in the kept file's row.** Every rename of that file had to carry it. The table goes by the file's node.
- **Letting any empty file wait for all below it.** `touch` at a project's top would wait for every upload in it.

## Costs and limits

After disk damage, that workstation's markers and new empty files in the project wait for a person, and so do the locks above.
If it stops, its `flock` and `fcntl` locks lapse as any dead machine's do. Its lock files stay.
