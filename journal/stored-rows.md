# The rows and versions of each format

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
`^` holds the readers of files that have left their names.
Version 6 adds `y`, for the last whole versions of pinned files, and `#`, for the projects that are withheld from a data folder's next user.
A `B` row also lists who is `behind` at its name, and whether they missed a render, a symlink or another local user's save; which process emptied the name;
and the former folders and symlink targets whose bases it takes on (`inherited`, `leads`). Each base has how much was read, the path that it was
inherited at, and any later version that was only copied (`has_copied`). A `D` row has a `prepared` database while its transaction commits on another disk.
`J` holds how far the wall clock has jumped, and when it was last read. The file `first-reads` holds
the bases that reads have begun, for the few milliseconds until the queue has them: records, each after a two-byte length.
Version 7 adds tables of each project's maps and accepted paths for cuts, of when each project was last read, and of the workstation's colleagues. An operation may have `follows`, `changes_project`, `data_seen` and `is_open`,
a draft `may_hold_commits`, either of them a `project`, a base a `first_move`, row `Z` `owes_report`, and a listing `is_outdated`.
A deletion has an `outdated_base` if it takes a colleague's version that was never loaded, and `is_outdated` if it is judged by that.
Version 7 also has the action `Abandon` and the table `&`, for requests for a lock's name that the hub never answered. A submission names those in `abandoned`, which only the eighth edition reads.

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

## The version of each format, by release

The column "Now" is release 1. Release 2 has the ninth edition and queue 8, which add rows and fields, and a store's file with its last segment.

| Stored | 0.1.0 | 55cb1c2 | 8cbe9d0 | 87b3e4c | 01544c6b | Now | What changed |
|---|---|---|---|---|---|---|---|
| Block | 1 | 1 | 1 | 1 | 1 | 1 | Since 87b3e4c also coded pictures and inline entries. Earlier releases refuse those blocks, and never misread them |
| Record | 1 | 1 | 1 | 1 | 1 | 1 | |
| Bucket | 1 | 1 | 1 | 1 | 1 | 1 | Without conditional writes, `v1/ballots/` has the votes on each segment |
| Hub backup | 1 | 1 | 1 | 1 | 1 | 2 | e083d0a1 had the first. Each backup now has a slot that is never used again: parts `hub-ID-SLOT-NUMBER`, and `hub-shelf-ID-SLOT-manifest`. The slots of earlier releases are still read |
| Raft log entry | 1 | 2 | 2 | 2 | 2 | 2 | Version 2 has a checksum. Version 1 is read as it is. The log's header also has the generation's rank, the last change of voters that was applied, any later standing that outdated the replica, and whether it has stopped to take the bucket's history. `TurnTimeBack` is a new command |
| Ledger | 1 | 1 | 1 | 1 | 1 | 1 | Rows and fields were added with the editions |
| [Edition of the hub's rules](#the-editions-of-the-ledger) | 1 | 2 | 3 | 4 | 5 | 8 | e083d0a1 had the sixth, and 990f25c7 the seventh. Since the fourth, a save belongs to a name |
| Queue, with its large saves | 1 | 2 | 2 | 3 | 4 | 7 | e083d0a1 had the fifth, and 990f25c7 the sixth. Version 2 has end marks in its log. Version 3 addresses changes to names, not file ids. Versions 4 to 7 add fields to its rows. An earlier queue is converted at the next start |
| [Cache](#the-cache-in-release-1) | 1 | 1 | 1 | 1 | 1 | 2 | Version 2 adds slabs. Earlier copies serve where they lie, until they are evicted |
| Enrolment, addresses | 1 | 1 | 1 | 1 | 1 | 1 | The roster now has the hub's *standing*: its generation and voters, sealed by a hub. It also has a sealed *milestone*: a recent position and its time. |

## Details of messages in release 1

A store answers `Ailing` when its bucket fails a request, which is then tried at another. Its answer to a ping says
whether it is impaired, and its news to other stores carries its stamp. A receipt carries the hub's epoch for
the bucket, which `--new-bucket`, a restore and each round of the collector change.

A receipt may name a `base`, an earlier version of the file, whose blocks it does not cover.

The hub's query `Lock` gives the strongest lock that another machine holds on a file, and `WantedLock` the asker's own if another has just been refused.
A lease's row ends with the request that was granted, the file's version then, and when another was last refused. A release ends it only if the same run of that
workstation made that request earlier. A submission marked `carries_lock` passes the leases on earlier versions.

Commands find a mount's control socket in the extended attribute `user.rushes.socket`, and a folder's id in `user.rushes.id`. Neither is stored. A folder that has `user.rushes.live` is [live](../docs/live.md).

Gossip, by which an office's machines learn who is alive, is UDP on the peer port: a version byte, a
message in the postcard encoding, and a BLAKE3 hash keyed for the office. After a workstation has been revoked, the key comes from the roster, or from a
neighbour by `rushes-gossip-key`, with the ids of the revoked machines. Just after a change, hashes under up to two former keys come before the last. A member's `disk` is the same for every
process of one computer. Its top 32 bits are set if that computer is unknown, and all but the last of them if the lab simulates it. Gossip that names a generation over 500 years ahead of the clock is ignored, and a keeper
answers `Early` to an announcement whose generations are ahead of its roster.

## The cache in release 1

Copies lie in `cache/blocks/v2/N.slab`, each with a row in `N.index`. A protected copy, and any that version 1 left, is the file
`cache/blocks/X/ID.LENGTH.STANDING.DAY`, where `X` is the id's first hex digit and `DAY` is the day of its last use, counted from 1970.
So is every copy on a file system that cannot make holes.

| Standing | Copy | Evicted |
|---|---|---|
| `r` | read or written here, or spare | first, down to an eighth of the cache |
| `l` (in version 1 also `s`, `t`) | kept for the office | oldest first; before spares once unused for five days |
| a capital | protected: synced, and perhaps not yet in the store | never; at most 80% of the cache |

`cache/pins/` lists blocks that are never evicted. A block's slot is the first 12 bits of its id. A mount
holds an `flock` on the cache's folder, and on `cache.lock` beside it.

## Every object in the bucket in release 1

| Object | Holds |
|---|---|
| `v1/id` | The bucket's random name |
| `v1/blocks/AB/ID` | One sealed block |
| `v1/spare/ID/N` | The same, stored again while list N barred its name |
| `v1/barred/N/PART`, `v1/doomed/N-BATCH` | The names that round N may delete, and those whose DELETE may be on its way: a version byte (1), a hash, and eight bytes for each. See `format/src/bars.rs` |
| `v1/ended/N` | Nothing. A later list has replaced list N |
| `v1/stamps/AB/NAME` | Nothing. A store leaves one after storing blocks, and keeps the bucket's id and `NAME` in `bucket-stamp` in its data folder. `bucket-stamp.seen` holds another store's latest in the same way, and the hub keeps one too |
| `v1/objects/NAME` | The hub's backups. Each manifest names the segment at which it ends. `hub-register-…` and `hub-log-…`, of 01544c6b, are only read |
| `v1/log/CHAPTER/N` | Segment N of the hub's log, written only once. A chapter has 10,000 |
| `v1/log/CHAPTER.gone` | Nothing. It is written at least a day before the chapter is deleted, and must stay |
| `v1/reserve-deletions`, `v1/reserve-rounds` | In a folder, 3 and 2 MiB that only deletions and rounds may use |
| `v1/probe`, `v1/reserve` | A test of conditional writes; and in a folder, 4 MiB that are freed for the log and those lists if the disk fills |
| `v1/never-written` | No such object exists. A store deletes it as it starts, to learn whether it can delete |
| `v1/whole/` | Marks of earlier releases. Nothing reads them |
