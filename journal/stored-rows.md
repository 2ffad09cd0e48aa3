# The rows of the queue and the ledger, by the version that added them

[The formats](../docs/formats.md) give each format's version, and the code that defines it.

## A workstation's queue

From version 4, the table `seal` in `queue.db` has the XOR of every row's checksum and a second copy of the log's salt, and a log that
has had no commit starts with a mark. A start checks both, keeps all that is sound, and moves the rest into `set-aside/`. Commits start at
multiples of 16 bytes, over blanks that were synced first. A last commit that still has a blank was torn, and is dropped. The top three
bytes of a commit's length check the other five. The table of
conflicts that `rushes conflicts` has shown is new too. The record of a
save that was set aside as damaged has `is_remains`.

The queue's tables are told apart by the first byte of their keys. Version 3 has `Q` for queued changes, `C` for
recent ones, `T` for unlinks and renames that were taken back unsent, `D` for drafts, `B` for the bases at each
name, and `P` for those of a name that over 64 processes know. Earlier versions had `q`, `c`, `d` and `b`, which one transaction converts. Every operation keeps its id.
Version 5 remembers saves in `S` and other changes in `O`, counts them in `X` and `Y`, and notes a loss of history in `Z` and `G`.
`W` has the lost saves whose blocks are looked for, and `A` counts them.
It converts `C`, and version 4's `K` and `k`, and deletes `E`, `N`, `U`, `g`, `l`, `u`, `v` and `w`. `L` holds the turn at which each lock file was made, `I` the leases that stand in for lock files, and `F` the lost names that hold markers.
`M` holds the saves that were set aside, which version 4 had in `Q` as `missing_at`, and `R` who made the steps in `T`.
`e` holds the view's lately changed entries. The rest are in compressed pages in `a`, with their headers in `p` and a sum of both kinds in `i`.
`V` holds the folders that show where they were, for the sake of work queued in them.
Version 6 adds `y`, for the last whole versions of pinned files, and `#`, for the projects that are withheld from a data folder's next user.
A `B` row also lists who is `behind` at its name, and whether they missed a render, a symlink or another local user's save; which process emptied the name;
and the former folders and symlink targets whose bases it takes on (`inherited`, `leads`). Each base has how much was read, the path that it was
inherited at, and any later version that was only copied (`has_copied`). A `D` row has a `prepared` database while its transaction commits on another disk.
`J` holds how far the wall clock has jumped, and when it was last read. The file `first-reads` holds
the bases that reads have begun, for the few milliseconds until the queue has them: records, each after a two-byte length.
Version 7 adds tables of each project's maps and accepted paths for cuts, of when each project was last read, and of the workstation's colleagues. An operation may have `follows`, `changes_project`, `data_seen` and `is_open`,
a draft `may_hold_commits`, either of them a `project`, a base a `first_move`, row `Z` `owes_report`, and a listing `is_outdated`.
A deletion has an `outdated_base` if it takes a colleague's version that was never loaded, and `is_outdated` if it is judged by that.

## The editions of the ledger

| Added | Edition | Holds |
|---|---|---|
| Row `o` | Second | For a file that a slow save replaced, the file that took its path. The fourth edition ignores it |
| Row `d` | Second | For a name, the file that last left it; from the third edition, with its last version there. Like history, it is never removed |
| Row `w` | Third | The reservations whose path leads through a name |
| `Predecessor.folder` | Third | The replaced folder in which the old file had the path |
| `Delete.from` | Third | Where the deleter saw the file |
| `Put`, `Clear`, `Move` | Fourth | The changes to files, each addressed to a name |
| Sent with a change | Fourth | The path that its folder had, whether its writer was killed, its program's base if that was outdated, and the steps that its workstation took back unsent |
| In row `d` | Fourth | Which machine emptied the name, and the file that edits made there are for |
| Row `g` | Fourth | The last 16 versions that were deleted or renamed away from a name, and each machine's last besides. Each names the machine, and its program's base if that was outdated |
| Row `r` | Fourth | When a user was last told that their frames in a folder are being rendered again |
| In entries and versions | Fourth | The purpose (edit, render or placeholder), and when the author saved it |
| In a folder's deletion | Fourth | The first operation that was part of deleting it |
| Keys of names that are not UTF-8 | Fourth | Their own bytes. The edition's first log entry moves the rows |
| Rows `i`, `j` | Fifth | Who made an invitation, where, and which machine it replaces; the invitation that a machine joined with |
| Row `Z`, `BeginRecovery`, `NoteLoss` | Fifth | When the hub was last restored, or found to have lost history |
| Other rows `Z…`, traces, seals, `Recall` | Fifth only | What let workstations send a lost history again. Each later batch deletes a few of the rows |
| Bases `Doubted` and `Vacated`, kind `Trashed` | Fifth | A version that its program may have loaded; one that it removed unloaded; a new file that was deleted before it was sent |
| Row `x` | Fifth | A folder's last 16 places in the projects that it has left; where it was when a folder above it came to its project |
| Rows `q`, `Q` | Fifth | For a name, the file that a rename last took from it; for a file, the place that it was last renamed from |
| Row `y` | Fifth | The last backup that was made at a name, and of which name |
| Row `z` | Fifth | What a machine last failed to move from a name, and the folder that it made in its place |
| Sent with a change | Fifth | The folders that it was under, where its path starts, the attributes that it saw, and what it is a backup of |
| Row `u` | Fifth | A user whose name a machine chose, and no admin has confirmed |
| Row `T` | Fifth | A bound on how deep folders nest below a folder |
| Beside `x` and `j` | Fifth | Whose folder merged with another; where a workstation's data folder last ran, set by `MoveIn` |
| Rows `G…`, `Heed`, `StopAwaitingRegisters` | Fifth | That the bucket's registers have yet to be read, and which have been |
| Row `Br` | Fifth | The bucket's epoch and stamp |
| Beside a verdict and row `r` | Fifth | Whose content a save holds, if it renamed a colleague's file over another; when a user was last told that their files in a folder are being deleted unread |
| Row `K` | Fifth | The deletion that a folder was last restored from |
| Rows `Zb…` | Fifth | The reservations that were taken from their holders |
| Rows `S…`, a file's `kept_bytes` | Sixth | Folders' tallies, quotas and growth. A census adds the files of earlier editions |
| Sent with a change | Fifth | The ids that its data folder had before it joined again |
| `proof`, row `O`, `Notice.part` | Sixth | A change's Unix users, and the versions that they loaded or kept; a version's owners; the piece of work that a notice belongs to |
| `Purge.is_forced`, `replaced_at` in row `Br` | Seventh | That a purge gives up unarchived saves; when another bucket was last accepted |
| Rows `Li`, `Lq`, `Lw`, `Lk`, `Lm` | Seventh | When a file was parted from its project; what a purge has spared; the roots that a workstation has borrowed; that it borrows; its next id |
| Purposes `DatabaseCopy`, `Journal`, `JournalCopy` | Seventh | How a database or its journal came to the drive |
| Sent with a change | Seventh | Its deadline; that a move may be a renumbering |
| Sent with a save | Sixth | That its name showed no file before history was lost |
| Rows `Lg`, `Lq`, `Ly`, `GiveUpForPurge` | Eighth | A pending purge, and who was let go of for it; the contents that it spares; what it did not erase. No new `Li`, `Lo` or `Lw` is made |
| Row `Lj` | Eighth | Where a name in a purged folder led, if that file had left the project |
| Row `Sr` | Eighth | How many of a file's versions only bring one content back |
| Rows `Zt`, `Zk`, `NoteReports`, `AllowReservations` | Eighth | A reservation's token; the workstations that have yet to report after a recovery |
| Rows `Bt`, `Bs`, `TakeStock` | Eighth | How far the search of the bucket has got after a setback; the versions that it found lacking |
| In `proof` and row `O`; the notice `Superseded` | Eighth | Loads that buy no silence, and SMB clients; the quiet notice that follows |
| `Journalled`, `ForeignJournal` | Eighth | A database with a foreign journal applied, and its conflict |
| `relinks` in a warm order | Eighth | A cut's maps and accepted paths |
| Sent with a change | Eighth | Its reservation's token; the version of the data that a resource fork saw; that its writer still has the file open; the project that it was meant for, after a loss |
| `ReportLoss`, `is_announced` in row `Z`, the notice `HistoryLost` | Eighth | That a workstation has found history missing, and every user has been told |
