# What mature systems do about leases and base checks

Each row is from the source named, and the last column
is what Rushes does about it.

## Locks and leases

| Source | What it does | Here |
|---|---|---|
| Subversion, `notes/locking/locking-functional-spec.txt` in apache/subversion | A lock belongs to a user and to one working copy, and a directory's lock covers its tree. The server checks locks as each path arrives, and again as the commit is finalised. Locks can be broken. | A reservation belongs to one workstation, and its number travels with each commit. It is checked once, in the replicated step that applies the commit. Admins can break it. |
| git-lfs, `docs/api/locking.md` in git-lfs/git-lfs | The client asks which locks are "theirs" before a push, and halts itself. A server that answers 404 halts nothing. | A check by the client races with the grant and fails open. Workstations do refuse at `open`, but only to save wasted work; the hub decides. |
| Seafile, `en/sharing_collaboration/file_locking.md` in haiwen/seafile-user-manual | Others cannot modify a locked file, but may delete, rename or move it. | Deleting or moving a scope, or any folder above it, is refused. An index from each ancestor to the scopes below makes that one range scan. |
| etcd, issues 9395 and 13294 in etcd-io/etcd (excerpts) | Only the leader counts a lease down, so every election restarts its whole term. | The end of a reservation is a moment in log time, fixed when it is granted. An election changes nothing. |
| etcd, issues 12528 and 15247 (excerpts) | A stalled leader that had lost its place went on revoking live leases. | Nothing revokes. Every log entry carries a time, and each replica ends what that time has passed before it runs the entry's commands. |

The price of a fixed end is that a hub outage can outlast a reservation, and the holder's queued
saves then become conflicts. Extending reservations by the outage would break the end time that
colleagues were shown, so they are not extended. Nothing is lost either way.

Whole-file locks go the other way. Their 20 s lease exists only to clear up after dead machines, so
a lapsed one stays until somebody else asks for the lock, and an outage costs nobody theirs.

## Base checks

| Source | What it does | Here |
|---|---|---|
| Dropbox's API, the comments on `WriteMode` and `strict_conflict` in its SDKs | An update names the `rev` that it replaces. Unless asked to be strict, a deleted target or identical content is no conflict. | Always strict. A base is an operation id, so content that has come back does not make an old base current. |
| Syncthing, `users/syncing.rst` in syncthing/docs | The older modification time loses, and becomes an ordinary file. An edit beats a delete and brings the file back. Names that differ by case are an error to fix by hand. | Log order decides, never a clock. An edit also survives a delete, but as an open conflict, so that the deleter is told. Names are unique under case folding from the start. |
| Seafile, `en.bak/syncing_client/file_conflicts.md` in haiwen/seafile-user-manual | The first upload keeps the name, and the other becomes a sibling file. | The same winner. But a sibling is easy to miss while work goes on in the wrong file, so the conflict is a state of the file, which refuses writes until it is resolved. |
