# What each release changed

These are the notes that came with each release, in full. [The changelog](../CHANGELOG.md) keeps what an upgrader must know.

## Release 1

[The changelog](../CHANGELOG.md#release-1) has the steps of this upgrade.

### Reading

- Large frames that are played fast are served by the kernel itself, on Linux 6.9 or later. That takes up to 150 MiB more for 4K, and such a read no longer spares the author a notice if you delete the frame. The package enables `rushes-passthrough.socket` for it: see [what that allows](../docs/security.md#passthrough).
- Pictures decode with a fifth less work, and a workstation's memory grows much less over a long sequence.
- A program that reads flat out on a busy workstation no longer has most of its blocks go round by the disk cache.
- `cp -r` of a cold folder is read ahead, as playing it is.
- Workstations with busy processors no longer flood their LAN or take their ports for slow. An office that keeps giving up machines wrongly waits up to 9 s for the next.
- A player pauses for less when a colleague's machine is lost as the store restarts.
- An uplink stays full when jitter or busy machines lengthen its round trips. Its queue may then be up to 35 ms longer. A room keeps reading ahead past a late block.

### An office without the hub

- Each workstation lists the folders that its office has lately read from, so that they open during a cut. It then has the keys of more files, all in its user's projects. `--list-ahead off` stops that.
- Offline, a lock file or an exclusive lock has one holder among the workstations that can reach each other, and an edited file stays with its editor until it commits. A program that used to get such a lock may now get EEXIST or EAGAIN. `rushes status` names the holder, and `rushes office ignore DESK` overrides them.
- `/.rushes-office/DESK/PROJECT` shows a colleague's saves before they commit, read-only, to the project's members in that office. It works while the uplink, the hub or the bucket is away.

### Restarts and upgrades

- On Linux 6.9 or later, readers, working folders and locks [outlast a crash of the mount](../docs/upgrading.md). `rushes restart` also keeps files that are half written.
- Releases are numbered, and install side by side. From this one on, workstations follow their studio to the next by themselves. `admin machines` and the console show what each machine runs.

### Pipelines and farms

- [Python's bytecode](../docs/pipelines.md#shared-software) stays on its machine, so a shared package can be imported by many at once, upgraded and removed. If you have set `local-names` or `cache-names`, add `__pycache__/*.pyc`.
- Two new files with one name and the same bytes are one version, unless they are locks. `history` has the new kind `duplicate` for the second.
- `rushes admin project` makes a project case-sensitive, so that conda installs there, and has a hard link make a copy by reference.
- `--wait-for-hub all` no longer asks the hub about each part of each path. A thread that is busy on the drive now sees [what was confirmed](../docs/pipelines.md#render-nodes) before each call, and other commits within 0.4 s. If a desk hands work to a farm's long-lived workers, run `rushes sync` first. That, and a `close` that waits for the hub, may take up to 0.4 s longer while a distant node is busy.
- `rushes changes` no longer reports a folder whose name differs from the one given only in letter case.
- `rushes invite --ephemeral` enrols [nodes that can be thrown away](../docs/pipelines.md#nodes-that-are-thrown-away). `invite` takes `--json`.
- `import` [catches up](../docs/commands.md#importing-a-tree) with a source that is still in use, and names the owners and rights that it cannot keep.

### Saves

- You are told whenever your work is replaced, unless the saving process itself had loaded it and no other version. The added notices raise no pop-up, and a day's are one line. Expect them for `cp` or rsync out and back, and for an editor that reloads. So is the notice that another of your own SMB clients has replaced your save. Content is now compared at any size.
- Publishing in turns commits, and the last publisher is told. A failed read cuts short the replacements that its program has open, so the file stays at its last save.
- An outdated `mv` after another program's rename, a deletion over a former backup, and a queued save after a resolve now conflict.
- The removal of an empty marker shows before any later save beside it. A git branch waits for its objects. You are told if a crash undoes the emptying of a file.
- A write with `RWF_NOAPPEND` to a file that is open to append gives EOPNOTSUPP. In SQLite's `MEMORY` and `OFF` modes, what a crash finds unsaved is a conflict. A connection that closes in those modes no longer saves half of another's transaction.
- `status` and `sync --archived` name the files that are never sent, such as `Thumbs.db`. Read that before you wipe a card.
- Offline, `cp` and `mv` of files between projects need no bytes. A folder that a colleague has moved, and that was not listed since, gives EIO.
- `reserve`, `pin` and `warm` have the hub confirm what has the path.
- A queue no longer waits for good after the hub has lost history twice. Two rare ways of replacing or deleting a colleague's unread version with only a notice now make a conflict.
- A large write that leaves gaps no longer keeps room set aside that other writes need on a short disk.
- Over S3, a small save reaches a colleague in two trips to the bucket, where it took six.

### SMB

- A save whose close cannot be made out is a conflict. A stale save's resource fork conflicts with its data, so resolve both `NAME` and `._NAME`.
- An unlock returns once its save is on the disk. On a gateway, an open waits for other people's unsent saves at that name. Watchers hear of changes in the folders below.

### Administration

- After a restore or a change of bucket, the hub looks for every version, asks every office for missing blocks, and names the rest to everyone. `sync --archived` waits for that. A studio that was ever restored makes this search once after the upgrade.
- After a lost rename or deletion, a program must load what is back at either name before it replaces that. Every user is told of lost history, and no open or queued save follows its folder back into another project.
- A purge's report and `admin status` name the backups, replicas, snapshots and audit lines that still have its names. Audit lines from before 990f25c7 are no longer blanked.
- `restore --snapshot` refuses a snapshot of which part is hidden from you. Restoring a project no longer makes you its maker, and the command and the console say when that cancels a purge.
- A restored version counts once in `usage`. A stopped workstation is no longer shown with saves that it had sent.
- `hub override --alone` no longer goes on without the bucket unasked. A node no longer aborts as it exits.
- Replacing or revoking a workstation no longer costs the hub of a large studio seconds, or splits an office while its key changes.
- A leader hands over to a replica that is clearly nearer to the bucket. A hub of ten million files commits faster, and a workstation that reconnects no longer uploads its small saves again.
- An office leaves a store that delivers far less than another. It uses first any store that was invited with its `--office`, so check `admin machines` for stores that have one.
- A workstation on a fast, distant uplink is sent up to 24 MiB of padding when it connects, and less in a large office, so that its first read starts quickly. A store over S3 keeps up to 512 MiB in memory, so that offices share its reads.
- Uploads are no longer sent twice when the link to the bucket turns slow, and a writer that pauses leaves no blocks unsent.

## 990f25c7

From e083d0a1, [upgrade](../docs/upgrading.md) all the hub's replicas together, then the stores, then the workstations and peers. There is no going back.

- `admin purge` and `--cancel` refuse an ambiguous name: pass `--id`. A late save or a restore of the hub suspends a waiting purge: order it again.
- `--abandon-unreadable` looks again first. A failover drops no finished snapshot.
- A full folder bucket can be purged despite unarchived saves, many commits or no scratch space. Rounds repeat a throttled listing, and fail if a bulk DELETE gets 404.
- After the bucket goes back, workstations send their saves' missing blocks again, or name them as lost. Recovered saves stay in their project.
- The office repairs the copies of a cache that is deleted or unplugged.
- A timeline with over 100,000 pieces of media or two million JSON objects is refused: export it a reel at a time.
- The longer of two terms holds, and a snapshot follows its folder. Dropping a snapshot, a purge and a restored hub spare open files and unsent copies. Expired versions cannot be opened, copied or restored.
- Appends, mappings and `O_SYNC` writes keep their bytes. Writes no longer hang on a full disk or bucket, and mounts and gateways start on one. An outdated SQLite journal goes to the trash.
- A recording can be renamed or rotated, and replaces a file only when whole. At a quota, a save that has begun can finish.
- A move to a lasting name stays a move. A late deletion spares what a colleague has moved, and every undone rename is reported.
- A comparing rsync or a previewer's script no longer counts as a load. You are told when a save throws your changes away. Blender, `flock`, rotated logs and `git gc` no longer conflict needlessly.
- Late or refused requests no longer erase a backup, pass for damage, weaken a lock or bring back a right. A refused upgrade changes nothing. Without conditional writes, no segment of the log replaces another, at six requests a commit.
- With `--wait-for-hub`, markers and attributes wait, each outage is waited out, and no name is stale.
- An SMB client's bases outlast its connection. Streams survive a conflict, and a deletion and restore. Finder's Replace is one save.
- Pins and warm orders are met file by file, and a pinned file's last whole version stays until the next has come. Cuts take more when unsure.
- `import` writes markers last. `export-queue` keeps attributes, long paths and local files. `find` knows named classes.
- An upload over a slow link no longer makes colleagues' machines count as offline. After an absence, listings, markers and open logs catch up, and no pin is ready until they have. After a revocation, forgotten folders give EIO.
- An append survives another program's write during its `close`. An old journal no longer rolls back a restored, renamed or copied database. WAL databases open in history and snapshots.
- An interrupted SMB deletion keeps the file's streams. An SMB reader gets its own version's size, and can use names that are not UTF-8.
- `rushes changes` prints every commit in order, and replaying it gives the tree. A folder that is moved in is followed by `created` lines for all that it holds.
- A warmed cut falls to a desk that can see its media. Frames may be numbered below zero. `warm` succeeds beside desks that are full of pins.
- A purge destroys the older backups of a large hub too, and what a stopped store was writing. Restoring part of a project suspends its purge. Restoring a snapshot leaves and names a file whose version was abandoned.
- A purge spares an unsent copy in another project, wherever its source has gone, and a copy that waits for room does not stop it.
- A copy that fails for want of its bytes leaves the target's last save. A git push shows its branch after its objects. `resolve --keep FILE` tells the author of unread work.
- Revoking a gateway revokes its people's workstations, and `gateway password` ends that person's console sessions. A data folder that joins for another user forgets the last one's files.
- A `join` that failed can be repeated, and a new token tells an enrolled machine where its hub has moved. A request that was given up cannot undo a later one.
- A folder that has come back in part can be restored whole. `restore --at` removes newer folders, and counts your own offline saves from when you made them. The console shows deleted projects and a path's earlier files, and refuses an outdated trash page.
- A purge spares what absent workstations may have copied, and that goes in the first round after they are back. Unsent copies and locks no longer keep a full bucket from being purged. A copy from a file that stayed open through its purge has its bytes, or fails.
- `admin verify` covers snapshots, and outlasts a purge. `retain` remembers `--daily`. Snapshot commands never take a deleted namesake's. A moved snapshot shows only what went with it.
- Over SMB, each of a person's machines counts as a colleague of the others. A stale save from a numbered name conflicts, and you are told if your move takes along a newer version.
- A lock file keeps its one holder while the bucket is away; `admin break PATH` frees an absent holder's. Locks and commands that reach the hub over 15 s late are not carried out. A data folder's next user cannot read the last one's saves.
- Every read of an unsent save is checked. A recording that is preallocated and synced can be followed. `--wait-for-hub` waits for `O_SYNC` writes.
- The working set keeps three copies beside a full cache. A pin follows a folder that is deleted and restored. The console shows warm orders that are not met. A cut takes a clip's whole camera card, and XML is read in its declared encoding.
- `usage` counts a recording once. In `find`, `?` matches any letter.

| If | Then |
|---|---|
| Another machine restores the hub | Upgrade it too: earlier releases refuse the new backups |
| The store's keys may not delete | Let them, or old backups pile up |
| A gateway has a `settings.toml` | Check it: all but its cache and weight now hold for each person's mount |
| The studio has a gateway | Start it once. Until then, revoking it does not revoke its people. `gateway password` now needs the hub |
| You have set `temporary-names` | Add `.smbdelete*` and `*.sb-????????-??????`, for a Mac's saves |
| You move, copy or put back a data folder | Let it reach the hub. Until then it edits and copies only wholly cached files |
| A task runs with `--wait-for-hub` | Expect EIO for a change that is held or refused. With `all`, each part of a path costs a round trip |
| You copy offline, or move an unsent copy or edit, into another project, or from history | Pin the source first |
| A cut names media by a path with no project, or uses frames that are not rendered yet | It now fails and names them. Relink or render them |
| You purge while a workstation has been away or revoked since the upgrade, or since files were moved into or out of the project | Start it, or `admin let-go` it. Until then those blocks stay |
| A cut names media by an absolute path of which only the file's name matches | It now fails. Relink it |
| You give `--new-bucket` for a bucket that a hub has used | Give the longer id that the store now shows |
| You `admin let-go` a name that several machines have had | Give the id |
| A program reads with `O_DIRECT` by AIO or io_uring | Its requests no longer overlap. Use threads |

## e083d0a1

### Upgrading

From 01544c6b, [upgrade](../docs/upgrading.md) all the hub's replicas together, then the stores, then the workstations and peers.
Everything that is stored opens with no further step, and there is no going back.

| If | Then |
|---|---|
| A mount has `--allow-other` and does not run as root | It no longer starts. Stop it, give its data folder to root with `chown -R`, set `RUSHES_MOUNT` and `RUSHES_OPTIONS=--data FOLDER` in `/etc/rushes/mount.env`, and enable `rushes-shared-mount`. Run `rushes` commands there with `sudo` |
| You share a mount through Samba | Add `aio write size = 0` to the share, or a save that is closed with writes in flight can be kept as unfinished |
| The hub was restored or overridden in the last week | It refuses the upgrade until each workstation has sent something since, or you have run the old `rushes admin give-up` |
| A replica's disk is nearly full | Free a third of the size of `replica/state.redb`. Its first start copies that to a new format, and deletes it |
| A folder bucket's disk is full | Free 10 MiB more than a backup takes. Nothing commits after the upgrade until the bucket has room for one |
| The studio has one store | Nothing commits while it is down, so consider a second. The first commits after the upgrade wait for a backup |
| You test restores beside the working hub | Add `--drill`. Without it the restore is refused |
| You run `hub override --alone` with no store running | Name the bucket, with `--folder` or `--s3-bucket` |
| You restore straight from the bucket | That now needs the right to write. Without conditional writes, any restore needs `--others-are-gone` |
| You alert on the age of the last backup | Allow over a day, and watch `rushes_hub_is_waiting_for_bucket` |
| The store's keys may not delete | Let them, or the hub's old log stays and a retention frees nothing |
| A script makes projects in a new studio | Run the store first |
| Workstations are still sending changes again after a restore | Let them finish first. Otherwise the rest of their saves come back as `name (recovered, …)` |
| You use `rushes admin give-up` or `resend-wait-seconds` | Remove them: nothing waits after a restore now. The setting only gives a warning |
| A mount runs in a container | Give that `--cap-add SYS_PTRACE` |
| You export a new version of uncompressed pictures that were saved before the upgrade | It shares no blocks with that one, so allow for one whole upload. Edits in place still share them |
| A program that makes itself undumpable, as OpenSSH's SFTP server does, overwrites files, on a mount that is not root's | It gets EPERM. Have it rename a new file into place, or mount as root |

### Space

- Each project can have a [retention](../docs/retention.md), after which a store frees its space daily. Nothing is deleted until you set one.
- The hub takes about a quarter of the disk, restarts without reading all of it, and forgets expired versions.
- `rushes usage`, `rushes find` and `rushes admin quota` are new. After the upgrade, the first two wait while the hub counts its files.
- The console shows sizes and growth, finds files, lists the trash, and restores. `admin status` gives the bucket's size, and `alerts.yml` has Prometheus rules.
- `rushes snapshot` keeps a folder as it is, and `rushes admin purge` destroys a finished show. `/.rushes-snapshots` is now the drive's own: rename anything of yours with that name before upgrading.

### Saves

- Several rare orders of renames and rewrites, most by two programs or Unix users at once, now conflict as they should.
- You are [told](../docs/saves.md#who-is-told) whenever a colleague replaces or deletes your work unread, by any route. One piece of work gives one notice, and `rushes notices`
  lists its files: a script that looked for each in `rushes status` should use that. Saves queued before the upgrade may give a needless notice.
- Copying out and back with rsync, cp or Python gives no conflict and no warning, and trimming a colleague's movie commits.
- Two Unix users of one workstation can take turns with a scratch name, as in `ffmpeg -i f new; mv new f`.
- The mount no longer guesses how another user's program ended, which could publish half a file.
- Over SMB, a lost client's unlock publishes nothing, and a reader never misses a file that is being renamed over.
- A file can be [larger than the local disk](../docs/semantics.md#a-full-disk), and a fast copy slows down instead of failing.
- An edit of a large file commits at once, and is archived later: a script that needs that must pass `--archived` to `rushes sync`.
  `admin verify` reads shared blocks once, and takes `--resume`.
- A `close` or a SQLite commit that a crash leaves in doubt is a conflict. An SMB close that saves nothing fails. One that Samba never answers is not the version.
- Half of a killed program's save is kept as unfinished, however long after removing the old file it began.
- `DONE`, `*.done` and `*.mhl` arrive after the saves in every folder below them, and an ASC MHL's manifest and chain after its card's clips.
- A lock no longer passes on without a damaged or held save that was made under it. `rushes status` lists it as a held `unlock`.
- An outdated `Cargo.lock` that is put back with `tar` or `mv` conflicts.
- A marker waits for frames that the hub has lost, until they are moved into place or saved again.
- A lock on a new file keeps colleagues out before its first save too.
- Opening `/dev/stdout` again gives EBUSY where it made an extra version.
- Restoring a folder brings back its unsent empty files and backups. Offline, a file that a colleague had just moved is listed at its old name.
- A listing leaves out names made since it began, so renaming each file as it is listed comes to an end.
- Hard links give EXDEV, on which publishing tools copy. `rushes status` has the reason for a change that got EIO.

### Reading

- `rushes live` lets colleagues in any office read a new file [while it grows](../docs/live.md).
- With [`--wait-for-hub`](../docs/pipelines.md#render-nodes), a farm's task finds the frames of one that has just ended on another node.
- [4K reads faster](earlier-figures.md#playing), for less CPU, also with `O_DIRECT`, several threads or a mapping. A fast stream takes more memory.
- One workstation can fill a 10 Gbit/s uplink. In a small office, it opens more connections to a distant store, and [sooner](../docs/install.md#a-distant-store).
- Serving peers takes less CPU from Linux 6.5 on. `threads` now defaults to one for two cores, from 2 to 4.
- Online, mapping a file that another program has mapped no longer drops that program's pages, unless the drive must see the new reads.
- `rushes lab bench desk` times one workstation. `lab read` and `bench crowd` take `--way`, `--threads` and `--fps`, and count 32 MiB of a movie as a frame.

### Watching

- Watch folders and SMB clients [hear of colleagues' changes](../docs/semantics.md#watching), and `rushes changes` prints them. A watcher that runs on several machines now acts on each.

### Macs and Windows machines

- [`rushes gateway`](../docs/smb.md) gives each person their own history, rights and notices. A shared mount behind your own Samba still works.
- Small saves over SMB are quicker, and an open just after a close no longer gets "access denied".

### Many names

- A `find` over millions of names leaves the mount small, and quick to start. List or pin what you need [offline](../docs/semantics.md#offline-and-in-an-outage): a long scan no longer keeps it.
- Opening a frame in a folder of over 10,000 no longer fetches the whole listing.
- Pins and warm orders look only at what changed. A large pin may keep old versions, up to a 64th of its size.

### The office

- Only [the working set](../docs/setup.md#the-working-set) is repaired, so full caches cause no storm of copies, and an evening's shutdowns leave the day's work in the office.
  `rushes status` and the console show it, and "Blocks by copies" counts only its blocks.
- [Automatic warming](../docs/setup.md#automatic-warming) follows new folders, works with full caches, and goes on while its readers are off. It may pull 2 TB a day, so set `auto-warm = "off"` if egress is dear.
- `warm` no longer fails beside desks that are nearly full of pins.

### The hub

- Whole backups are daily, not every minute, and a restore passes over a damaged one. `hub restore --drill` tests a restore.
- Workstations no longer send lost changes again. If the bucket goes back with the hub, or you restore with `--backup`, their lost saves come back as `name (recovered, …)`, and other changes are only listed.
- A change is confirmed only once the bucket has it too, so a restore loses none. A commit [takes](earlier-figures.md#against-01544c6b) one write to the bucket longer, or up to two on a busy hub, and a turn at a lock file three.
  [With the bucket away](../docs/semantics.md#with-the-bucket-away) saves queue, even large ones, and reads and locks go on.

### Links, disks and buckets

- The cache packs blocks into large files, and a mount no longer waits for its listing. What is cached stays.
- Serving and receiving take less CPU, and a store finds a fast uplink's rate sooner.
- The benchmarks' floor no longer includes TCP's slow start.
- A busy uplink goes first to programs that rest, such as players and scrubs, so a colleague's `cp -r` or render no longer stalls them.
  `cp`, `rsync`, `rclone` and the like now get an eighth of a loader's share of it.
- Reading one layer of multi-part frames, or stepping through a few, pulls little else. `cp -r` of a cold sequence is read ahead.
- A link that drops only large packets hangs nothing, and `status` and `doctor` name it. They name a workstation's stalled disk too.
- Uploads finish over an uplink as slow as 1 Mbit/s.
- A leader whose disk stalls, or that alone cannot reach a store, hands over. A hub that answers but decides nothing counts as offline after half a minute.
- A laptop that is away no longer reads through its home office. An office whose networks are [4 ms apart](../docs/setup.md#switches-and-slow-ports) now acts as two.
- SIGHUP ends no node. Stop one with SIGTERM or Ctrl-C.
- A slow link to S3 is no longer filled with repeats. A bucket that refuses or is slow is [not called damaged](../docs/buckets.md#when-a-bucket-half-works):
  `admin verify` goes on, and counts those versions as `unchecked`. `status`, `doctor` and `admin status` name the cause.
- Stores take [temporary keys](../docs/buckets.md#keys), write under Object Lock, and run where conditional writes are refused.

### Commands and the console

- `rushes pin --cut` and `warm --cut` take [only the frames that a timeline uses](../docs/cuts.md).
- A revoked workstation serves no more footage and erases its keys. An expired, replaced or revoked one joins again in its own folder, with its queue.
- The console shows stalled transfers and who has access to a project, and picks up a renewed certificate. Going back no longer gives a withdrawn right again.
  It gives access only to people whom the studio knows; `rushes admin grant` still takes a new name.
- `25MBps` is megabytes a second. Write `25Mbps` for the megabits that it used to mean.

## 01544c6b

### Upgrading

From 87b3e4c, [upgrade](../docs/upgrading.md) all the hub's replicas together, then the stores, then the workstations and peers.
Everything that is stored opens with no further step, and there is no going back.

| If | Then |
|---|---|
| A mount runs in a container | Give that `--pid=host`. Programs that the mount cannot see get EPERM for any change |
| You export a new version of uncompressed pictures that were saved before the upgrade | It shares no blocks with that one, so allow for one whole upload. Edits in place still share them |
| Workstations or peers are virtual machines | Set [`computer`](../docs/commands.md#settings) on each, or large saves wait for the store |
| Two mounts share a `--cache-folder` | Give each its own |
| A machine has a reservation | Let it reach the upgraded hub: until it has, a restore that loses the reservation does not give it back. Release it before moving the data folder |
| Someone renames or deletes projects whose folders they did not make | Run `rushes admin grant USER PROJECT admin`. Their queued renames and deletions of projects are otherwise refused, with a notice |
| Invitations are open | Make them again after the next revocation, replacement or demotion, which withdraws them |
| You invite a user whose name a machine chose | First run `rushes admin user NAME --confirm` |
| Several workstations keep one SQLite database open in WAL mode | Use another journal mode |
| Programs take turns at a file only through a writable mapping | Have each `read` it in its turn, or they conflict |
| A script runs `rushes sync` | Expect it to fail while `rushes status` lists anything as not sent: rename or delete that first |
| A script resolves a folder | Run `rushes conflicts` on it just before |
| A script reads `rushes history` | Use `--json` |

### Saves and conflicts

- Only [listed names](../docs/semantics.md#backups-that-programs-make) are backups, so `mv scene.new scene.json` is checked like any save.
  A backup replaces only an earlier backup of its file, and never conflicts with one, however slow the save.
- When a program renames its own file to a backup as it saves, history and conflicts stay at the file's name. If it is killed just then, so does the file.
  A rename for good to `.bak` or `.old` is still a move.
- Backups that are made by copying, as vim's can be, replace each other without a conflict.
- A file with a lock's name that is deleted before it is sent is in the trash, unless it was empty.
- A slow delete-and-recreate conflicts with a colleague's deletion, as a prompt one does. Turns through one scratch name do not conflict.
  Nor does a new file, after your own rename, with another that a colleague has since made and deleted there.
- A backup is no longer left out where it replaces an empty file, or a colleague's that you have loaded. They are told.
- A colleague's file in a new folder, at a path that you knew, is guarded as if they had saved it in place. So turns at `rm -rf out; mkdir out; cp … out`
  conflict, as turns at `rm f; cp new f` do, unless each loads what it replaces or both are renders. Renaming a folder to or from a known path waits for its listing.
  Offline, one that took such a path and was never opened cannot be renamed.
- Reading a folder that was renamed away gives no base at a file that has since taken its old path. Two users of one workstation are guarded from each other there too.
- When a symlink to a file or folder is replaced or re-pointed, a program that had its old target must load a colleague's file at the new one before replacing it.
- Among several users of one workstation, a move, an append and a restore are checked as they are between workstations. After a restore, each must load the file to replace it.
- Once one of your programs has loaded a colleague's new version, the others read it past the page cache until they have too.
- A program's base goes along when a colleague renames its file, so a save through a link at the old name is checked. Making that link at once leaves the rename a move.
- `mv f f.in; sed … f.in > f` loads a colleague's version, if that is small enough to be read before anything is written.
- After an absence, `rushes sync` lists the visited folders under its path again, so the first one takes longer. So does a new marker for those beside it.
- A script's commands no longer conflict with each other in a folder that they made again, or at a file that the script waited for. A file can
  replace a colleague's symlink, and they are told. So they are when another program's load is all that lets a folder replace theirs.
- A removed symlink no longer comes back while the file that took its name is open. Colleagues can find the name empty until that is saved.
- A folder that was made offline stays usable if the link fails as it merges with a colleague's.
- Offline, a file or folder that moved during an absence shows at its new place. Until every visited folder has been listed again, each file that a
  colleague removes costs a question to the hub. A file that is open keeps its folder in the view.
- Saves under a temporary name stay in history when it is renamed later, or by another program.
- After a refused rename, a new file at the old name is a conflict, and a new folder gets a spare name. Renames that outlast
  their reservation are refused, and so is moving a folder that has merged with a colleague's files.
- A save keeps the mode and extended attributes that a colleague has set. A program that has emptied a name can always refill it.
- A folder stays in sight while saves are queued in it, and a folder that returns from a closed project is listed again.
- A program that replaces an open file conflicts with a version that it had only peeked at, if that comes back before it closes.
- Once the version that a program read is a side of a conflict, it must read half of the winner to replace it, however little it read before.
- A new file, or an outdated deletion, conflicts with an old version that has come back to its name meanwhile, by a resolve or a rename.
- A marker, or any new empty file, is held while a damaged or refused save is kept beside it or one folder down, until that file is saved again or the kept one is deleted.
- A name that ends in `-shm` is sent like any other, unless it is a database's.
- Only [loading](../docs/semantics.md#the-base) a colleague's version lets a program that knew an older one replace it. An open, a peek, a
  lock, an append, a child's edit, a copy to a backup, a resolve in the colleague's favour and a minute's wait no longer do.
- Reading ahead with `posix_fadvise` is no load, and a peek is not enough to write over more than half of a file in place.
- A change in place to a save that has become a side is a conflict too.
- A child saves on its parent's base. Files such as `Cargo.lock` are checked like any other, and so are two Unix users of one workstation.
- Deleting a colleague's version that was never loaded is a conflict, or tells the colleague. So does a save on another program's load, once for the folder.
- Writers that never read a file can take turns at it under an exclusive lock. The colleague whose version a turn replaces is told,
  even after an append.
- A peek stays a peek when its file is renamed or slowly replaced, so the colleague is told. A turn under a lock is a conflict if what it
  buries was renamed over that file, or if an outdated reader renamed the draft there.
- When two programs save through one scratch name, the save that is closed and renamed takes effect at once.
- A program's base goes along with a file that is renamed in mid-save. A rename to a name that merely looks temporary replaces no colleague's file.
- After a restore of the hub, a marker also waits for saves that await a colleague's lost change.
- Renaming a colleague's file over another is no load of it. They are told if you then replace it unloaded, and after an append that is a conflict.
- `rushes sync` and other commands no longer cut short the two seconds that an unlink or a rename waits, which could split a save. So they can take that much longer.
- Renaming a colleague's file to a backup and back is no load. An unread append stays unread when the colleague renames the file, and each emptying of an open file is checked.
- Deleting a colleague's unloaded file that you renamed over another tells them, or is a conflict.
- A colleague's file of up to 1 MiB is read past the page cache until you have loaded it, so that a peek is seen as one. Small reads are slower until then.
- `copy_file_range` is no load for a process that had an older version, so its save after such a safety copy is a conflict. It may delete what it copied.
- Moving a file to a backup's name and back no longer makes its programs forget what they had loaded.
- Among several users of one workstation, a base follows another's symlink, and a restore does not end your miss of their file. Neither your append nor the commit
  of your own earlier save hides theirs.
- Programs that update parts of a file in turn no longer conflict when an earlier save commits in between. A folder that you have loaded may be renamed away and back.
- A colleague's file that you have only appended to stays guarded when its folder is promoted. So does the name at which another user has put a symlink.
- A program may roll back its own user's swap of two folders. Staging two folders under one name does not weaken the check at their final path.
- An empty file that takes the place of a colleague's keeps its own mode, and stays away when it is deleted.
- A mount refuses changes, with EPERM, from programs that it cannot see. In a container it needs `--pid=host`.
- `rushes status --json` keeps 10,000 notices of each kind. A step of the clock, or a crash just after a read or a miss, loses no base.

### Writers, locks and databases

- An unlock, other than SQLite's, no longer splits the save of a program that has no lock. It passes on up to two seconds later if such a program has just removed or renamed a file beside it.
- An unlock saves what its program stored through a mapping or wrote in place through another open, and empties the kernel's cache of a file that is open to update.
  Markers, unlocks, folder moves and `rushes sync` wait for a file that has just been unmapped.
- With `--allow-other`, other users' `cp -a` and `cp -p` work. A renamed file's ctime no longer moves a moment later, which `tar` takes for a change.
- An `fcntl` lock that an exit ends passes on after the files that the exit closes. A lost SMB client's byte-range lock no longer saves its half.
- `seekdir` can go forward again after going back. A file that a rename replaces keeps its link until that returns, so Samba's readers miss it less often.
- An unlock that follows a write returns once that is on disk, which costs a sync.
- A commit over attached SQLite databases whose main one is on another disk survives a crash of the mount, as a version or in history. It takes one more snapshot.
- A workstation that locks and saves without a pause lets a waiting colleague in. That costs a query a second, and its lock then waits for the saves in its folder, or 2.7 seconds if it must not block.
- A locked file that is renamed over one that a colleague has locked stays locked for everyone.
- A file that is made where another program has just removed one, or a log that is opened again after its rotation, reads as new on its own workstation.
- An SMB session that Samba ends in mid-save, and a killed program whose main thread had left, leave the last save. Readers wait a moment for either to be known.
- A side shows under a second name if a real file has its own. Sides that are kept in turn are numbered: `cut (ann 2).otio`.
- A file that one program fills from nothing is a version even if another writes over it meanwhile. Its save compares the two, so as to make no equal version. A time that is set before `munmap` stays.
- `rushes sync` fails while a file has been emptied for a job that has yet to write.
- A locked file takes its lock along when it is renamed, also over another file, and its history too unless that rename is a save.
  A reservation follows a rename over a file, and extending one no longer waits for uploads.
- An exclusive lock that is made shared lets colleagues in. A colleague's rename of a database no longer fails a commit that has applied.
- Renaming a folder to a lock's name, or a file with `RENAME_NOREPLACE` as `mv` does, waits for the hub. It fails with EBUSY if the store
  has not taken what it moves within 10 seconds. A new file is saved first, and its history stays at its old name, in the trash.
- A commit over attached SQLite databases is in all of them or none, after a kill or a crash. It waits for all their snapshots at once.
- An unlink by a file's exclusive holder is joined only to that holder's refill, under the lock. A new file that is locked while empty always claims its name.
- Renaming or unlinking a lock or a locked file waits for the saves beside it, and for held ones that were made under it. That includes a `yarn.lock` that was made on this workstation.
- A lock that was taken offline is asked for when the hub is back, and so is one that has lapsed or that the hub has lost.
- `sendfile` and `splice` set a first base, but are never a load. Opening a colleague's new version for the first time empties the kernel's cache of it.
- People who share one SMB connection have bases of their own, and an SMB reader keeps its version's size and bytes while another saves.
- A connection that dies in mid-transaction has that undone before its lock ends, so a mapped database never shows its rows.
- Closing one of a program's two opens of a file is told from closing a duplicate. `echo >> /dev/stdout` is part of the replacement that it writes to.
- Every closed save is a version, even if another program has the file open. One program's `close` or `fsync` never publishes
  another's unfinished replacement, and emptying a file first saves what others had written to it. See [several writers](../docs/semantics.md#several-writers).
- The death of a process with nothing unsaved, or of a helper that its opener stops, no longer spoils a save.
- Connections on several workstations that try to write to one database at once no longer refuse each other until they time out.
- A refused write or a lost SMB connection leaves a replacement unfinished, as a kill does. Its `fsync` fails with EIO.
- Closing a duplicate of a descriptor is no save. Emptying a file is saved when `close` returns.
- The next open sees stores made through a mapping, and a file that is renamed before it is closed makes one version.
- Every version of a [SQLite database](../docs/databases.md) is whole. Its `-journal` and `-wal` stay on the workstation, and go with its last
  connection. A database in WAL mode is used by one workstation at a time; others get "database is locked".
- `flock 9 9>file` protects between machines, also with a pid written to the file. The hub decides `mkdir` and `ln -s` of a lock's name.
- The journals of a `nolock=1` connection, of a renamed database, and those that an earlier release queued are folded in too. A connection
  from before a restart cannot touch a later one's journal. SQLite's failed reads get EREMOTEIO, so it no longer calls the database malformed.
  A file that was taken for a journal is saved as an ordinary file unless it is first given a journal's header.
- A handle that can write never reads through the page cache, so its small reads are slower.
- A program that has emptied a file no longer writes over another's unsaved changes before they are a version. Nor does shortening the file lose them.
- A mount that does not run as root notices other users' killed writers and lost SMB clients.
- A lock lets only its own program and that one's children replace a file unread.
- A lock no longer waits for unrelated held saves, or outlives its holder's access. `LOCK_NB` and `F_SETLK` do not wait out an outage of the store.
- `fcntl` reports deadlocks within a machine, and `F_GETLK` a colleague's lock, except to Samba. Locking a file that a colleague has deleted or moved out of sight gives ESTALE.
- Opening many files in a busy folder no longer hangs the mount, and a restored folder is usable although a program was in it.

### Disks, buckets and peers

- Damage to a workstation's queue is noticed at the start, and costs only the damaged commit or page, which goes into `set-aside/`.
  A damaged queued save reads as EIO, and no longer holds later saves up. Nor does a copy of a file with a lost block.
- A passing read error in the queue is not taken for damage. A save in a page that is really damaged is set aside after 15 seconds.
- A workstation restarted after a failed sync trusts only what its disk has. A nearly full disk loses no save.
- One save may have 2,097,152 separate pieces. A write past that gets EFBIG.
- When another program fills the disk, the cache shrinks and `rushes status` says why saves fail. New folders and symlinks
  get ENOSPC when new files do. The data folder may be on a file system without `fallocate`.
- Many small files that are open as the disk fills can all be closed. A full btrfs no longer stops closes, reads or the queue:
  the first start marks the `queue.*` files to be written in place.
- A store gives a receipt only for what its bucket holds now, and writes nothing while the bucket's disk is unmounted.
  Saving a file again sends any blocks that the bucket has lost. Missing and unreadable blocks are mended from the offices.
- Saving content that the bucket already has makes the store read its copy, also from S3, and so mends rot. `admin verify` reads past the page cache.
  The edited blocks of a file that stays open and keeps being saved are read once a minute. A block that takes over three seconds to read is sent again.
- A copy or rename of another office's unarchived render waits a day for that office, and so do later saves at its names.
- A nearly full disk is no longer filled by room that is set aside. Sending a save checks even bytes that were written a moment ago.
- Pins and warm orders keep a folder that is deleted and made again, and what a queued change is built on. While an order's machine is off,
  any other that may see the project stands in.
- Pins and warm orders follow a file that is renamed over another, a remade folder that is renamed, and a folder that is swapped in. A pin is not "ready" until it covers what is queued in it.
- One copy of each warmed block is hashed and synced, so it outlasts a power cut. Warming what the office already has reads it from the office's disks.
- A workstation syncs its latest cached copies when it goes offline, and those of a pinned save before it commits, so both read offline after a power cut.
  An unreadable part of the cache no longer keeps a mount from starting.
- The cache leaves inodes free as well as bytes. `status`, `doctor` and `admin verify` tell a store that has lost its bucket from one that is out of reach.
- A workstation that is starved of processors no longer takes that for the hub's absence. One that gets no large packets no longer hangs its colleagues' reads.
- A player that is still opening its first frame when an outage begins waits it out.
- A read gives a second slow peer less time than the first. A copy that waits for a processor no longer takes a player's share of the uplink.
- A store [refuses an older copy of its bucket](../docs/setup.md#3-start-two-stores) until given `--new-bucket`, and stops if the studio moves to another bucket.
  One that starts while the hub is away serves reads, and takes no blocks until the hub is back.
- Every save has the store look for each block of its file, so a small edit of a huge file takes longer to commit.
- Offices leave a store whose bucket fails, hangs or turns read-only, and reads wait for that instead of failing.
- A machine whose cache disk hangs or turns read-only is passed over for reads, copies and archiving, and goes on saving.
  Copies on a disk that has been away are used again when it returns.
- Mounts and containers on one computer count as one holder, and a second mount on one `--cache-folder` is refused.
- A virtual machine counts for LAN-first commits only once it has the new [setting](../docs/commands.md#settings) `computer`. An office of them
  commits large saves store-first until then.
- Offline, a program that has a file open no longer waits behind a player of that file.
- "Safe to shut down", a pin's "ready" and a warm order's are checked again while they stand. Pins are synced, and are
  verified at each start. `warm` fails if the office cannot hold it. `sync --archived` waits for a file that has been copied.
- A stream of an unarchived version waits 30 seconds for its author's office. With the uplink cut, a busy peer is waited for.
- On a machine that has heard nobody for 2 seconds, and no sooner, a player's next uncached frame fails at `open`.
- Copies that a small office could not repair are made when machines join, also after a restart. Readers that vanish no longer stall their office,
  and copies of unreachable files no longer hold up other saves.
- With a bucket that takes no writes, a read of another office's unarchived save fails in 8 seconds.
- With no store in reach, a read asks the whole office before it fails, in offices of up to 128. Just after a peer goes silent, every such failure takes up to two seconds, where only some did.

### The hub and its recovery

- After a restore or an override, [changes come back](../docs/hub.md#getting-lost-changes-back) in their old order, with restores, resolves,
  reservations and revocations. One waits up to ten minutes for a colleague's (`resend-wait-seconds`). No view goes back meanwhile;
  `rushes admin give-up` ends the wait. Every invitation is withdrawn, and old conflicts wait up to ten minutes to be resolved.
- After a restore, the move of a folder that was deleted and made again waits for the late saves that had landed in it.
- A lost change that returns at a new time is not shown over a later one. While several versions are away, those who saw them may also not see a colleague's new save of the file.
  A new file waits for the lost rename or deletion that had freed its name, so a workstation keeps a row for each rename that it sees. `admin give-up` shows at once.
- A data folder that has joined again repeats none of its earlier commits. After a restore, changes made before the upgrade wait for the versions that they name.
  If the backup is from before it too, later changes wait for them, and they pass later reservations, on their workstation's word.
- A hub whose disks went back learns that from any machine, and recovers likewise. Reservations' numbers come from the time, and have 16 digits.
  A history skips the numbers of lost versions that a workstation had shown.
- A workstation remembers its changes until a backup covers them, and `export-queue --committed` writes them out.
  One that a restored hub has forgotten says so, and can `rushes join` again in its own folder.
- `rushes hub restore` takes `--folder` or `--s3-bucket`, so the recovery key and the bucket are enough.
- Between backups the hub sends its log to the bucket, and `hub restore` without `--backup` applies it. So a large hub loses under a minute too, and
  grants, warm orders and resolves in the console come back. Those, and `admin break`, wait for the bucket: 3 s at most. A broken reservation stays broken after any loss.
- After a restore, a lost change of mode or of an extended attribute, even by a save, does not undo a newer one, and a refused move of a folder is refused again.
- `reserve` waits for the bucket too, so a restore keeps a reservation whose holder is away. It takes 3 s while no store answers.
- `override --alone`, and a lone replica at every start, first take what the bucket has beyond their own log. With no store, that start takes a second longer and the override five.
  A lone replica that finds this out later, and has confirmed nothing meanwhile, restarts to take it. The last backup of a history that the hub has lost is kept for a week.
- A restore or an override also revokes a replacement that never ran, and learns a store's new address. A bucket that is put back is given the latest revocations and rights.
- Turning a user's right off withdraws their invitations that would give it. The console says when no store has recorded a revocation.
- Undeleting a folder that a release before 87b3e4c deleted leaves earlier deletions in the trash.
- A leader that no full packet reaches for ten seconds, as behind an MTU black hole, hands over.
- A backup is read back before it counts. Backups made at once no longer spoil each other, and a slow one does not put off the next.
- A replica starts from its disk, not from cached pages, and checks every page, so a large hub starts more slowly.
  It stops on damage anywhere in its files, and when its disk fills under a copy of the state.
- Replicas that were overridden, or put back to when they were the only voter, [stop confirming](../docs/hub.md#outdated-replicas)
  once any machine tells them.
- A workstation that reaches only followers commits through them. Many new folders, or very long paths, no longer stop its feed.
- Replacing a replica twice removes the original too, and a learner's log no longer blocks an election.
- `rushes admin status` shows each replica's `term`, and the end of a waiting replica's log as its position.
- The hub's time comes back after a clock that was ahead is corrected. A lone replica's wrong clock ends no reservation early or late.
- A lone replica syncs its log twice for each commit, so damage to the last is noticed. A replica cannot be removed just after another has died.
- `rushes admin status` shows a new voter only once that is committed, and lists learners. `admin revoke` refuses a name that a replica shares
  with its replacement, and lists their ids. Revoking a replacement gives its predecessor the name back.
- Backups begin 50 seconds apart. A replica that has stalled waits up to ten seconds for a silent store before it serves.
- After a command that had no answer, its workstation asks about it for twenty minutes, in case the hub has lost it.
- One manifest, or a record of the log, that cannot be read stops no backup or restore. A replica whose key has rotted refuses to start.
- Replicas elect a leader on disks that take seconds to sync. After a slow sync, a failed election is tried again later.
- After a restore, a lost save whose blocks are gone is set aside as `name (damaged, …)`, with its markers. Revoking a workstation ends the wait for its deletions.
- After a restore, a save that had no answer no longer waits for its own effect. Nor does one that was queued across a restart, so that can now go before a colleague's lost save, which is then the conflict.
- After a restore, a lost folder whose place is forgotten is made again in its project, not at the top of the drive.
- An interrupted `init` or `hub restore` can be run again.
- A connection is closed when 256 MiB of replies wait on it, and its end is noticed even while its requests fill their budget.

### Access

- Every kind of queued change is held while its author has no access. A save whose file or folder was moved to a project that
  its author may not write in stays in the old one.
- `invite --user NAME` is refused if a machine chose that name for itself. If it is that person's, first run
  `rushes admin user NAME --confirm`. An invitation's user exists from the moment that it is made.
- Revoking or replacing a machine, and demoting an admin, [withdraw the invitations](../docs/security.md#revoking-a-machine) that they
  could return with. The first of these after the upgrade withdraws every invitation made before it: make those again.
- Of two workstations that run from copies of one data folder, the hub serves the first. The other stays offline, and says why.
- A copy of a data folder, or one that was moved, stays offline while the machine has a reservation or a lock from its old place.
- A restore gives back no revoked machine and no withdrawn right. After `override --alone`, workstations are served once a store and its bucket answer;
  `admin status` says so. Lost saves are held if their author's access was withdrawn.
- `--all-projects` renames and deletes only the projects that its user made, or moved to the top. For others, grant `admin`.
  An editor's queued rename or deletion of any other project is refused, with a notice.
- `admin revoke`, `grant` and `user` wait up to 3 seconds for the bucket, and say if it has not recorded the change.
- A reservation ends when its holder may no longer write there. The gossip key changes when a workstation is revoked or replaced;
  with the hub away, machines get it from their neighbours.
- An altered workstation can no longer backdate a commit, send another change in the place of a lost one, or learn names and times in a closed project. A store cannot revoke a machine.
- A move that would nest folders more than 2,048 deep is refused. Saves in a new folder that has become too deep go to `recovered ID`.
- `admin audit` also lists changes of mode, time and extended attributes, and data folders that have moved.
- `--replace` revokes only the machine that had the name when the invitation was made.
- `admin users` and the console list grants on deleted and moved projects, which can be withdrawn.
  `admin grant NAME PROJECT none` fails if nobody has that name.

### Commands and the console

- A relative path is refused if a colleague has moved the current folder. It used to name whatever had the old path.
- Commands [follow a symlink](../docs/commands.md#on-a-mounted-drive), and fail if it leaves the drive. `history`, `restore` and `resolve` take the link.
- `restore`, `resolve` and `release` wait for this workstation's saves, and check the result. `restore`, `trash` and `history` find what
  a path held before it was made again. `restore` reports spare names, and goes by the hub's clock.
- `history` also lists the files that were deleted from a path earlier, with negative numbers that `restore --version` takes.
  In JSON they are in the first item's `earlier`.
- `unwarm` ends the orders under its path too, and fails if one above remains. `status` has the reason for more kinds of refusal.
- A node no longer stops when its log cannot be written. The console shows saves that cannot be sent.
- `sync` fails for a refused or damaged save under its path, and while there is a `set-aside` folder. A power cut no longer makes one.
- A `restore` or `release` that is stopped goes on, and running `restore` again finishes one that a fault cut short. `restore --at` leaves conflicts alone.
- `history` rounds times up to the second, so that `restore --at` takes them. `admin verify PATH` covers all that was deleted from PATH.
- `status` says when more changes were refused than it lists, and a flood for one reason leaves the others.
- `sync` waits for the rename of a folder above its path, and `--archived` for content that a resolve or a colleague has put there.
- `resolve` covers no side or current version that has arrived since `conflicts` listed the file or its folder, even before a restart.
  With a merged file, it ends the conflict only once it has the file.
- `import` reads the source twice, reports conflicts and clashing spellings on every run, keeps folders' modes and attributes, and
  tells the author of what `--overwrite` replaces.
- `export-queue` names saves as the drive showed them, includes refused and damaged ones, and fails on damage.
- `status` lists saves that were `not_sent`. `sync` names them, and `sync --archived` fails while there is one.
- The console's forms change only the boxes that were changed, and say when someone keeps access through a wider right.
  A cut-off office's transfers are "Unknown". Signing in ends the browser's earlier session, and waits up to five seconds for the hub.

## 87b3e4c
- Just after a workstation returns, the console no longer goes by what it reported before it was cut off.

### Upgrading

1. Upgrade all the hub's replicas together.
2. Upgrade all the stores.
3. Upgrade the workstations and peers. Until then each works offline, and shares no blocks with upgraded ones.

Everything that is stored, queued saves included, opens with no further step. There is no going back:
[Installing](../docs/upgrading.md) has the details. Afterwards:

- The first new version of an older file is stored in full, because files are [cut](../docs/formats.md#cuts) differently.
- A workstation keeps 22 MiB of its disk in `queue.*`, and deletes its `headroom` file.
- A `cache-folder` that starts with `~` now means the home folder. If yours made a folder named `~`, move the
  cache out of it before starting.
- `rushes lab chaos` needs Python 3.11. Its `--render` is gone, and its totals have new names.

### Fewer bytes

- Uncompressed DPX, TIFF, EXR and v210 are [stored and sent in far fewer bytes](../docs/pictures.md), and
  read back exactly. `rushes estimate` says what your own footage would take.
- A revised, trimmed, retitled or rewrapped movie costs little more than its changed frames, and a line
  appended to a log a few KiB. A sparse file copied out stays sparse.

### Less waiting

- A seek, a first frame and a player's next frame go ahead of loading and copying, which share the uplink equally.
  When a room asks for more than the uplink can carry, players take turns, and every program keeps moving.
- Read-ahead follows a program's pace, survives a reopen, and wastes less after a seek. All open files share
  one budget of memory. Most of a loop that is a little longer than the cache stays cached.
- Projects open sooner: tree walks, as by `find` and `rsync`, long paths and runs of small files are fetched ahead.
- A run of SQLite queries shares one lock. A shared lock is now kept for 20 ms after its unlock.
- `rsync` into the drive waits for the disk less often: the attributes of a file with a temporary name
  now reach the disk with its rename.
- An office [learns its switches and slow ports](../docs/setup.md#switches-and-slow-ports), so a block crosses
  between two switches about once, and the others go round a laptop on Wi-Fi.
- Connections to a distant store use [BBR](../docs/install.md#a-distant-store), with no system setting.

### Working through outages

- Playback and copies pause for up to 30 seconds, instead of failing, when a store, the uplink or a cable drops out.
- [Several stores](../docs/setup.md#3-start-two-stores) can serve one bucket, and an office moves to another
  when its own fails. A store repeats late or failed S3 requests.
- Warmed footage plays with the uplink down, on every desk of the office that may see it.
- The mount carries on through a full disk, silent DNS, a new address and a shortage of file descriptors.
- When a machine freezes, lags or loses its cable, its room waits less, and seldom pulls or uploads footage twice.
- On kernels before 6.2, open files and working folders keep their paths.

### Safer saves

- [A save is checked at its name](../docs/semantics.md#the-base). A program that found no file, renamed its file or used a
  temporary-looking name no longer overwrites a colleague, and a deletion no longer follows a colleague's rename.
  A late save in a folder that a colleague has replaced conflicts with the file that now has its path.
- A file with a temporary name goes to the trash if a program other than its writer deletes it.
- [Render farms](../docs/pipelines.md#render-farms) work: machines can render a shot in turn, empty placeholders
  give way to frames, and a `DONE` marker arrives after its frames.
- Several machines can open, lock and append to one log.
- A conflict shows when each side was saved. A restored folder leaves earlier deletions in the trash.
  Different names that are not UTF-8 stay different.

### Seeing what is happening

- `rushes status` and the [console](../docs/console.md) show what an office is pulling, how full its uplink
  is and the time left.
- The console shows a silent machine or bucket within five seconds, and manages people, access and invitations.
- [The lab](../docs/lab.md#benchmarks) measures real pictures, everyday file work and rooms of people doing
  different things, on one machine or many. Its chaos also fails the bucket, DNS and addresses.

## 8cbe9d0

[Upgrade](../docs/upgrading.md) all the hub's replicas together, and before the workstations: some
of its rules changed. The queue and the hub's log entries are at format version 2. A queue of version 1
is upgraded at the first start, and log entries of version 1 are still read.

- Slow saves, backups such as `shot.blend1`, replaced folders and saves cut short by a crash are checked
  for conflicts, and kept, in many more orders of events.
- Reservations and locks outlast the replacement of what they cover.
- Damage to a queued save, or to a hub replica's state or log, is noticed and reported.
- Small saves, large writes, cold playback and a large hub's commits are faster. A render of small
  frames commits LAN-first too.
- The new `cache-names` setting lists the local files that go with a folder that a colleague deletes.
  Others, such as vim's swap files, move to the top of the drive.

## 0.1.0

The first release: the hub, the store, the workstation, the console and the lab. Every stored format
is at version 1; [docs/formats.md](../docs/formats.md) lists them.
