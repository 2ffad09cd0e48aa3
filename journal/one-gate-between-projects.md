# One gate between projects

**Problem.** An independent test of release 1 found a dozen ways by which one project's content reached another's readers, most in plain use. They had two causes.
The hub followed what a name remembers, which travels with its folder. And both the hub and the desks took a path for evidence of a project.
Each rule had checked only what the *sender* might see, and the sender is usually a member of both projects.

**Rule.** Content enters another project only when a member moves or copies that very content there. `ledger/src/apply/gate.rs` answers three questions.

| Question | Asked by |
|---|---|
| May this version go into that other file? Only within one project | Conflicts, sides and successions |
| May this file's history be carried on here? Likewise | A save at a deleted file's name, an unfinished save, a restore |
| Would work that was meant for one project get a new reader in another? | A save that follows a colleague's rename, a refilled path, a deleted project's namesake |

## A missed version that is in another project

| Option | Why not |
|---|---|
| Treat the name as free, and tell the owner | It turns a conflict into a commit |
| Record each name's project when it is emptied, and show the version if it was there | Rows of release 1 have no such record, and a file that was moved away in order to hide it would come back |
| **Make the conflict, with the save as its only side** | Chosen. The name shows nothing until someone resolves it |

A succession has no save to make a side of, so there the owners are told.

## Work that follows a colleague's move

An edit is promised to follow a rename, and nothing is to leave a project. Never following across projects would break the first promise in a studio where everyone has every project.
So work follows unless the new project has a reader whom the old one has not. Otherwise it lands at its old path, as it always did for an author who may not write in the new project.
This narrows the first promise no further than the rule demands. A late save is not the content that its colleague moved, and the rule's check counts names and attributes too. Modes, times and deletions give nothing away, and still follow.
That reads every user's row, but only for a change whose folder or file has changed project.

My first version counted the sender as a new reader, which held her save for good once she had lost the old project. An existing test showed that.
Reading found another route: `rushes sync` added the folder that it was given to the ancestors of queued work, which made the hub take the new project for the one that was meant.

## A change names its projects

A tester found eight more leaks in 45 minutes. Most had one cause: the hub *guessed* what a sender had known, from the folders above both ends of its change, and from where those had been since.
Each guess failed once a folder became a project, or a project a folder. Two patches to the guess each left the next case open.

| Option | Why not |
|---|---|
| Send each end's folders apart | The hub would still have to guess which of them was the project |
| Send the log position that the sender had, and replay from there | The hub keeps no old trees, and versions have no position |
| **Send each end's project, and for a move between two the last version heard and the attributes** | Chosen: `Meant`. The gate compares that with where the change would land |

A queue of release 1 gets these at its first start, if the view is still as it was when each change was made. Otherwise the old guess is used.

A move that would share more than its mover had could be refused. Instead the version that was seen becomes a new file, and the rest stays. That is how it ends if the move reaches the hub first, so the order does not matter.
A folder's move cannot be split so. While its program waits, any save that commits first is as if made just before the call. Once the program has had an error, the move gives no new readers.

## What is deleted

| Option | Why not |
|---|---|
| Move a folder's trash to the old project when the folder leaves | One step of the hub would grow with the trash |
| Compare a deletion's time with the folder's moves | Log time can be turned back, and a batch has one time |
| **Record the project in the deleted file's row** | Chosen. It adds 18 bytes to each |

What earlier editions deleted has no such record. So a folder that changes project records the one that it was in when the ninth edition began.
The file is listed under its folder's present path, and so only to those who have both projects. A member of the old one alone loses sight of it, as in release 1.

Rows encode their fields by position. I missed that, and the new field was read as the optional one before it. A random test of the census found it.

## Left

- A file that is open while a colleague moves its folder goes with the folder, even if it has never been saved.
- A folder's move takes any save that commits while it is on its way.
- A folder that release 1 had already moved keeps its trash in the new project. The changelog says how to look.

## The check

`leaks::random` in the ledger's tests has two members of both projects and a guest, whose changes reach the hub late and out of order.
After each change, every file and version that a listing shows the guest must have been meant for the guest's project, or moved there.
`leaks::random_*` in the drive's tests does the same with two desks, and their folders in `/.rushes-office`. Its first run found a new route: a desk showed its queued saves in the project to which a colleague had moved their folder.

Each leak was put back in turn, and a random test failed at this seed.

| Put back | Seed |
|---|---|
| A conflict's version from another project | 3 |
| A removed version as a side | 3 |
| A succession's version | 7 |
| Any history carried on across projects | 0 |
| The trash goes with its folder | 0 |
| Work follows a file, or a folder, to new readers | 2 and 20 |
| A desk goes by paths | 55, in the drive's |

Those seeds are of the first version, which drew no snapshots, changes of rights, attributes or moves of projects, and took whatever a move carried for shared. So it was blind to the next eight leaks.
The ledger's now draws them all, follows names and attributes as well as contents, and counts only what a mover could see when she made the move. The drive's also draws renames of files, and folders and projects that become each other.

With every kind of step equally likely, Z128 put back survived all 120 seeds. Now each run leaves half of the kinds out, and prefers files that have a change on its way.

| Put back | Seed |
|---|---|
| A move takes what its mover had not seen (Z128) | 79 |
| Projects are guessed from folders (Z126, Z127) | 92 |
| A stand-in in a folder that has left (Z120) | 98 |
| An old grant returns (Z121) | 36 |
| A snapshot restores what stayed behind (Z123) | 86 |
| Notices are not checked (Z130) | Fails; seed not noted |
| A folder's move is made long after it failed | 16 |
| Another project's version or history, the trash, following | 16, 16, 11 and 1 |

It still misses four, which have only their own cases or none: a snapshot's former names (Z122), a revived folder's name, a later attribute, and a move whose source has left, which has no case.
Neither test draws Z129, which needs a save on a queued one. Seed 158, which CI does not run, found a real leak: a rename that met another file brought an attribute from the project that its own file had gone to.
Seeds 440 and 894 fail wrongly: the mover's own earlier save goes with her file, which the test does not expect. The other seeds up to 440, and from 500 to 894, found nothing before the runs stopped there.
