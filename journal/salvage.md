# Salvage in place of resending

## The problem

A restored hub used to lack its last changes, and workstations sent them again in the old order. That needed a trace with
every verdict, a mark at every name, seals, waits and a view that disbelieved the hub. By their titles, 61 of the 88 H bugs came from lost history.
Eight were still open in this code: H62, H64, H66, H78, H80, H83, H88 and H89.

With the bucket as the hub's witness, a restore loses nothing. History can still go if the bucket goes back too, as to last night's copy,
or by `hub restore --backup` or `--accept-loss`. Something must remain for that, since the workstations may hold the only copy of a day's work.

## The design

A workstation remembers the path and content of its last 10,000 saves. When the hub does not know its position, it lists every folder again,
and asks which of those saves have no verdict. One transaction queues them as versions of `name (recovered, USER TAG)`, and forgets the originals.
After that they are ordinary saves, so crashes, repeats, `status`, `sync` and `export-queue` need nothing new.

These options were reasoned about, and not built:

| Option | Why not |
|---|---|
| Keep resending for this case | All of its code and bugs, for a fault that a studio may never meet |
| Tell a missing save by its position | A repeat is answered at a later position than it was decided, so it would seem lost. Queues of 01544c6b kept no hashes |
| Save at the file's own name, as a conflict | A frozen file for every lost save, and a restore with `--backup` would be undone at each name that it had emptied |
| Get each receipt first, and queue afterwards | A second durable list, which `status`, `sync` and `export-queue` would have to know |
| Delete the mirror | Programs stand in its folders, and queued work needs their names. Listing them all again ends the same way |
| One list for all changes | One `rm -r` would push out every save |

## What a loss could use again

| Thing | Answer |
|---|---|
| Reservations' numbers | They start from the time, as before |
| Store receipts | Every restore voids them. A held save could otherwise commit on a receipt for blocks that went with the bucket, and its staged bytes would then be dropped |
| Notices' numbers | They start from the time too. All are read again, and one with a later number or a later time is new. By time alone, a hub that was restored under a slow clock was silent until that caught up |
| Folders' ids | A lost folder is made again under its id, so `lost_ids.rs` stays live. It was meant to go, but without it a former member could take the id and receive the recovered saves |
| Versions' numbers | They are used again. Bases are operations, so no save is misjudged |

## Wrong guesses

- *A queued save can never overwrite, as its base is lost.* If the rename of `f` is lost, a new `f` has the old one's last version as its base,
  and that is back. Such saves now carry `replaces_nothing`.
- *That can be set on every creation.* A scratch file keeps its id when it is renamed over the real one. With a loss forced into most runs,
  about 5 seeds in 100 then had a needless conflict. Only refills have it now.
- *A save that was named as lost can be kept, and tried at the next loss.* It then came back after its successors, as the current version:
  about 5 seeds in 100. It is now forgotten.
- A late `UnknownFolder` made a folder again that had just merged, at the root, where it was held for good: 1 seed in 1,100.

After those fixes, 1,400 such seeds of `editing` and `crowded` had 1,987 losses and one failure, in the simulator's own wiring.
3,000 seeds of later code had 4,259 losses and six failures. In five, the checker allowed the conflict that a second loss makes between recovered
versions, but not the next version's carrying that side on; it does now. The sixth is a refill's needless conflict just after a loss, and is left.
The planted bug `skip-lost-save` is caught in ordinary runs, first at seed 197.
An earlier run had one more, which is [traced below](#the-replaced-version). A program renamed a file away just before its workstation heard of the loss, and refilled
the name just after. That replaced the same workstation's older version, which the loss had brought back. It stayed in history.

A studio of 01544c6b was also killed while one change waited for an absent colleague's, and started with this code. Both saves came back as
recovered files, the queued one was a conflict, and a workstation that had only read them was told.

## Lines

| Where | Removed | Added |
|---|---|---|
| `drive` | 2,661 | 779 |
| The hub's service, `workstation` and the commands | 258 | 56 |
| The ledger's live rules | 1,551 | 84 |
| `ledger/src/released/fifth/` | | 1,624, nearly all moved |
| The drive's tests | 3,960 | 334 |

The ledger's share cannot go while a fifth-edition entry may be replayed. The live rules still call about twenty small hooks there, which do nothing under the sixth.
A sixth-edition save writes two rows fewer, a trace and a mark. That was not timed.

## What users lose

Only when history is lost:

- Files go back, and people must move the recovered ones into place. For a render that is one rename for each frame.
- Renames, deletions, attributes, resolves and reservations are listed, and not repeated. A file that was saved and then deleted comes back.
- Only the last 10,000 saves of each workstation return. Before, it kept all that no backup had. A loss of earlier ones is told, with no names.
- A save whose blocks have left every cache of its author's office is only named, even if another office has them.
- Markers [are held](bugs/H90-marker-after-lost-frames.md) until a person has dealt with the lost saves below them.
- A second loss adds a second note to a name, and can leave a conflict between two recovered versions.

## An independent trial

Real processes and mounts, a folder as the bucket, a heavily loaded machine, and one run of each. In the first four rows two
workstations saved throughout, and a third was stopped until the log had grown past its position. It then read every save back.

| Trial | Result |
|---|---|
| A restore with the bucket whole | 522 of 522 saves, each once, and no notice |
| `--backup` | 690 of 690, each once |
| `--accept-loss` at a deleted segment | 529 of 529, each once |
| The bucket put back twice, with `--new-bucket` | 1,203 of 1,203, each once. The hub's page did not mention that option |
| 3,000 lost saves in 32 lost folders, the mount killed with 3,031 and 833 queued | 3,000 files back, in 11 s |
| Five LAN-first saves of 16 MiB, unarchived, their author killed and a holder wiped | All back, and archived |
| A queued edit of four bytes in a lost file of 24 MiB | Both contents whole |
| A workstation whose joining was lost, after another had joined | Told; its saves came back once it had joined again |
| SQLite open across the loss | Its next write failed. Both databases passed `integrity_check` |
| Two lost projects of a restricted user | Nothing lost, but see the second fault |
| git | See the third fault |
| 151 saves, then 240 MiB read through the office's only cache, of 64 MiB | All 151 named as lost. A queued edit of one waits, and says why |

Four faults were mended:

1. **A save was given up for good after 15 s**, though a stopped machine of the office had its blocks. It still leaves the queue then, so that
   later versions and `sync` go on. It is now remembered, and looked for when the office's machines change, and at intervals from 5 s to an hour.
   It returns under a new name, which avoids the wrong guess above. Waiting longer was rejected, since no wait outlasts a holiday.
2. **Work in a lost folder was not shown as held** while the folder's making was: 3 of 8 changes were. The rest were sent every second,
   and `sync` waited out its timeout with no reason. They now take the folder's hold.
3. **Salvage broke a sound git repository.** With `refs/heads/main (recovered, …)` in it, `clone`, `gc`, `fsck` and `log --all` all failed.
   git passes over hidden files there, so those get a leading dot. `fsck` still warns of the recovered objects.
4. **A new file could replace one whose rename was lost**, as follows.

### The replaced version

The seed was not kept, so its story was played in the drive's harness, in 144 variants: a rename, a backup or a deletion; sent or queued;
a lost save before it or none; three writers; and four instants for the refill. Two kinds replace the file that has come back.

- The workstation hears of the loss, and is offline before it lists the folder. The name still looks empty, but only saves that had
  begun by then had `replaces_nothing`. That is now set at each start and connection too, until every folder has been listed.
- The folder has been listed, so the program opens the file that is back, and truncates it. That is an ordinary save over a version that
  its user had, as in O106, and is left. The undone rename is listed, and the version stays in history.

### Left

- A workstation is told only if its position was in the lost part. An idle one hears of the hub's position every 10 s. Two in these trials
  were not told, presumably for that reason: the lost history was only seconds long. With 13 s of it, an idle one was told.
  One that was off from before the copy until after the restore was not. The hub does not know of such a loss itself.
- Small saves have no more right to a cache than footage. Keeping their bytes beside the queue would bring them back, at one more write
  for every save. That was not built.
