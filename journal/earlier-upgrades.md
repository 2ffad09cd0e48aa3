# Upgrading from the early releases

Releases before 1 had no numbers, and go by their commits. [The changelog](../CHANGELOG.md) has the steps from 990f25c7, the last of them.
A studio on an older one can move straight to today's release, but must also take the steps of each release that it skips. Each heading below is the release that brought the change.

## 990f25c7

This release mends faults in saves, purges, recovery and the gateway.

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
| You run `admin purge` on a name that several projects have had | Pass `--id` |
| A late save or a restore of the hub suspends a waiting purge | Order it again |
| A timeline has over 100,000 pieces of media, or two million JSON objects | It is refused. Export it a reel at a time |

## e083d0a1

A change is now confirmed only once the bucket has it, so a restore of the hub loses none. This release adds [retention, quotas, snapshots and purges](../docs/retention.md),
[growing files](../docs/live.md), [events for watchers](../docs/semantics.md#watching), [the gateway](../docs/smb.md), [pinned cuts](../docs/cuts.md), `find` and `--wait-for-hub`.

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
| Something of yours is named `/.rushes-snapshots` | Rename it before upgrading |
| A script looks for each notice in `rushes status` | Use `rushes notices` |
| A script needs its edit of a large file to be in the bucket | Pass `--archived` to `rushes sync` |
| One folder's watcher runs on several machines | Each now acts on every change, so keep one |
| You rely on a long scan to make folders usable offline | List or pin those that you need |
| Your provider charges much for egress | Automatic warming may pull 2 TB a day. Set `auto-warm = "off"` |
| An office's networks are 4 ms apart or more | It now acts as two offices |
| A script stops a node with SIGHUP | Use SIGTERM |
| You write a rate as `25MBps` | That now means megabytes. Write `25Mbps` for megabits |

## 01544c6b

This release mends faults in conflict checks, locks, recovery and access, and makes every version of a [SQLite database](../docs/databases.md) whole.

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
| You start a store over an older copy of its bucket | Give it the `--new-bucket ID` that it shows |

## 87b3e4c

Uncompressed pictures and revised movies now take [far fewer bytes](../docs/pictures.md), scrubs and players go ahead of copies, and reads wait out short outages.
Several stores can serve one bucket.

| If | Then |
|---|---|
| You save a new version of an older file | The first is stored in full, because files are [cut](../docs/formats.md#cuts) differently |
| A workstation's disk is nearly full | Leave 22 MiB for its `queue.*` files |
| Your `cache-folder` starts with `~`, and made a folder of that name | Move the cache out of it before starting. It now means the home folder |
| You run `rushes lab chaos` | Install Python 3.11. Its `--render` is gone, and its totals have new names |

## 8cbe9d0

This release mends faults in conflict checks, and notices damage to a queue or a replica.
When a colleague deletes a folder, local files in it move to the top of the drive, unless the `cache-names` setting lists them.

## 0.1.0

The first release has the hub, the store, the workstation, the console and the lab.
