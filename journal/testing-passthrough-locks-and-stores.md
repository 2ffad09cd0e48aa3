# An independent trial of passthrough, locks in a cut office, and offices' own stores

The three features were tried through real mounts, from the manual alone, on one heavily loaded machine. Each lab had one hub replica.
No build had all three yet, so each was tried on its own build, and passthrough was crossed with neither of the others.

## What was found

**Offline, a viewer gets an exclusive lock that an editor holds.** An editor takes `flock` on a file while the hub is away. A viewer in the same office
asks for the same lock, and gets it. Online, the viewer gets EACCES. No work is lost, since a viewer cannot save, and the viewer's lock keeps no editor out.

**A `chmod` of a file that existed gave ENOENT, once.** The promises' checker saw it (P79, seed 1027). A lone writer had renamed `d.dat` over `c.dat`, restored a snapshot
that brought both back, renamed `c.dat` and written it anew. All three replicas were then cut off, and a quarter of a second later `chmod d.dat` failed.
The file was read just before and just after, and nothing was lost. Thirty-six scripted tries of those steps, twelve with the hub frozen, did not repeat it. The cause is unknown.

That run had 43 faults, a restore of the hub, 5,997 saves and 12,807 reads, on the build without passthrough. Its eight other breaches were all of P178, which was known.

## Passthrough

Mounts had `--passthrough all`, and frames were of 3 or 12 MiB. A frame counted as passed if all of it was in memory before it was read.

- Six processes played one sequence for 50 seconds, by `read`, mappings, `O_DIRECT` and `sendfile`, while a colleague saved 199 times. All 5,616 frames were one whole version, and 2,580 of them were passed.
- A frame that was replaced, patched, renamed or deleted just ahead of the player showed that change. An open handle kept its version, also offline and after its machine was revoked. New opens there gave EIO.
- Saving over or deleting a colleague's newer version made a conflict. Deleting a passed frame told its author. Where the same user had read an older version, the newer one was not passed, and conflicts and notices were the same as with passthrough off.
- No write reached the kernel's copy: by name, through `/proc/self/fd`, by a mapping, by `mprotect` or by truncation. Each gave the same answer as with passthrough off.
- With 150 frames of 12 MiB mapped at once, passed frames stopped at 504 MiB, and the rest were read in the ordinary way. Twenty seconds after all but one were unmapped, 12 MiB remained. That one outlived a kill of the mount.

## Locks in a cut office

The office had five desks, and the hub was killed.

- Each of 19 races among all five had exactly one winner. Another letter case, a folder or a symlink did not get round a lock's name.
- A lock's name held when its holder or the asker restarted. Locks held across the hub's return and a second loss, while three desks kept asking.
- A frozen colleague cost one wait of a second. After freezes of 1.5, 8 and 25 seconds, and after 20 seconds switched off, its locks were honoured at once.
- Three desks added to two counters, under a lock file and under `flock`, while the hub went away six times. The counters ended at 484 and 494, exactly the turns taken, with no conflict.
- A former member and a revoked machine could neither take nor block a lock, and their status named none. A folder that only a neighbour had read opened for editors and the viewer, and not for those two.

## Offices' own stores

Two offices each had a store. Each store was killed once and frozen once, during cold reads and saves in both offices, a purge of a project that shared bytes with those saves, and a round of the collector.
This was done on loopback, and again with uplinks of 100 Mbit/s so that the fault fell in mid-transfer. On those, a cold read of 24 MiB took 2.8 seconds at most, and archiving 20 MiB took 4.1.
Every read was right, and `verify` found no damage. With every desk wiped, all 16 files came back from the bucket, both times. The collector's own rounds found nothing to delete.

## Not tried

An artist's mount with `rushes-passthrough.socket`, frames above 12 MiB, and handles kept for more than a minute were not tried. Nor were `fcntl` locks, Samba, a cut uplink in place of a dead hub,
or rights that change during a cut. The stores were not tried over S3, when slow, or while versions expired.
