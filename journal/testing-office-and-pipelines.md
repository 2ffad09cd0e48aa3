# Testing the cut office and pipelines

Someone who did not write these features tried them against the manual, through real mounts of a debug build, in 16 labs with network namespaces.
No saved content was lost, no call hung and no node panicked. Nobody read more than docs/security.md allows.

## Finds

**1. In a cut office, a colleague gets a lock while its holder's mount restarts.** Ann held a `flock`, held a lock file, or had an unsent edit of the bin.
Bob asked every 20 ms while she ran `rushes restart`, which took 0.1 s at most. He got the lock in 9 of 9 trials, and in 3 of 3 with a crash of her mount. His call took 1 to 5 ms.
After the cut, all four lock files and all four edited bins conflicted. The manual passes over a colleague who is silent for a second or switched off, and Ann was neither.
docs/upgrading.md admits that a colleague can take a locked file's lock in the gap, and says nothing of lock files or guarded saves. Once the restart was over, her locks held again.

**2. A bin passes on if its editor has renamed, emptied or deleted it.** In a cut, Ann took the lock, edited `bin.avb`, renamed it to `bin_v2.avb` and let go.
Bob got the lock, and edited the old version. Her save became a side of a conflict at the old name, and `bin_v2.avb` did not appear. A move to another folder conflicted too.
So did emptying the bin, and deleting it. Each of renaming, emptying and deleting was seen with a lock file and with `flock`. The manual promises a refusal after any unsent save of a guarded file.
A rename with no edit also passed on, and Bob's edit followed it without a conflict.

**3. A project that comes back from the trash has lost `--links copy`.** It stays case-sensitive, but `link` gives EXDEV. That was seen in 2 of 2 trials. Renaming the project keeps the setting.

**4. Offline, a lock file in a colleague's reservation has two holders.** Bob's desk knew of Ann's reservation, and got `r.lck` in it. Ann then got it too. Bob's changes were held afterwards.
The manual says that locks in your own reservation ask nobody, and also that a lock has one holder among desks in reach. It does not say which rule wins.

## What held

| Subject | What was tried | Outcome |
|---|---|---|
| Rights in `/.rushes-office` | An editor, a viewer, a member of another project, former members, revoked machines and another office read it, online and in a cut. They also used old handles, symlinks and a folder that had moved to a closed project. An editor and a viewer tried 22 kinds of change and four commands | All 210 checks passed. Only those who lost access during the cut could still read, as documented |
| News of lost access | A member was removed and a machine revoked while the author's desk was off | It served neither, even after restarting with its informant off |
| Copies and bases | Sixteen copies were made in four ways, and the author's disk was wiped. Others were saved over the reader's own file | All sixteen committed whole. All three saves over a file conflicted |
| Turns | Six desks shared 24 bins under lock files, lock folders, `flock` and `fcntl`, before, during and after a cut of 72 s. Three desks were killed, restarted or crashed between turns | There were 7,572 attempts, 4,077 grants and 140 edits, with no double holder, stale read or conflict. Eight viewed bins passed on. Sixteen edited ones were refused with the holder's name |
| Races | Twenty desks raced for nine kinds of lock, 18 times online and 72 times in a cut | Each race had one winner. The slowest call took 0.7 s |
| Case and links | Names that differ in case, and links, met offline work, snapshots, restores, moves, the office folder, imports, a restart and a kill. Projects changed their case setting while a cut desk saved in them | Every content survived, as a file or a side |
| `--wait-for-hub all` | Five readers followed two writers through two runs of twelve faults: pauses, cuts, restarts, a crash, and a leader that was killed, frozen and cut off | None of 177,201 reads of 1,361 confirmed changes was stale or failed. The longest waited 12.4 s, through a cut of 12 s |
| Ephemeral nodes | Five were killed as they saved. Others were cut off, frozen past their expiry, revoked, restarted or left with no store | All 121 confirmed frames were whole. Closes in an outage gave EIO, and their saves arrived later. Stale saves conflicted |
| `import` | Ten changes at the source were crossed with changes on the drive, made by the importer, a colleague or an offline colleague, in 160 cases | No edit on the drive was lost, and a further import changed no file. Missing, empty and replaced source folders trashed nothing unconfirmed |

## Failed checks that were no finds

- A file that is open in the office folder gives EIO after its reader's `rushes restart`. docs/upgrading.md says so.
- With the bucket away, a member still read the office folder after `admin grant … none`. That command had failed with an unknown outcome.
- In two imports, the source had replaced a file with a folder while the drive edited the file. The folder was not brought, and the command said so and failed.
- A program overwrote a file that had been restored since its own last save, without reading it. That conflicted, as the rule for bases says.
- Two checks assumed that a node had its `flock` within a second. With a handshake in place of that wait, it took 1.03 s beside a silent colleague. The lock then held, and lapsed after the node froze.
- One step renamed a project without the right to do so. It passed once the right was granted.

## Not tried

Nobody here tried an office that splits, the hub returning for one desk first, a gateway, real editing programs, conda, an import that is killed, a full disk or a cut of more than 72 s in the turns.
