# A gateway with a workstation for each person

## The problem

Behind [a shared mount](samba.md) everyone was one Rushes user, with one set of rights, and nobody there saw a notice. Small saves ran at about 0.15 of the mount's own rate.

## Options

| Option | Outcome |
|---|---|
| One mount that knows several users | Not built. Every rule about access, reservations and queues would need a second kind of person |
| An SMB server of our own | Not built. The only crate discards errors at `close`, and has no streams |
| **Samba, with a mount for each person** | Chosen. No rule changes, and a person's crash or revocation touches nobody else |

A login maps to an account `rushes-NAME`. Using the name itself would give a person called `backup` the same uid as a service.
Signing in to the console needs no second password: a read-only share holds a page whose link is renewed every ten seconds.

## What failed

- **Share modes did not hold between connections, and every test passed.** Samba's lock folder was inside the data folder, which only root may enter. Samba checks there,
  as the person, whether another open's process is alive, and took each for dead. The comparison with a plain folder hid it, since that failed too.
  We noticed only because tests that should have needed an excuse did not. Each excused test must now pass on the plain folder, and one test has two people.
- **Opens were refused just after a close.** `smb2.deny.deny1` failed 7 times in 48, twelve at a time on a busy machine. `close` returns before its release, so the old draft was still
  there, and Samba's open cannot be sent to another inode. It now waits for that release: none in 48. This may also be W77's untraced error, which was not run again.
- **So was a read,** once, in `smb2.winattr`. By the log, Samba had found an inode whose bytes were gone. It now gets the last save, if that has the size that it took. 180 runs did not reproduce it.
- **We assumed that a lookup ignores case.** Samba reads a whole folder for each new name, unless its `glusterfs_fuse` module can ask the file system. The first answer was always
  "no other spelling", and `smb2.streams.names3` caught it. At cb15238d the mount gave the real name.
- **One frozen mount hung everyone's logins.** An independent tester found that this module, and `fileid`, look at every mount of the machine for each session. `fileid` is now told
  each person's own. The other cannot be, so it was removed, and Samba searches the folder again.
  That is dear in a wide folder: 20 new files among 18,000 took 7.5 s, against 0.5 to 1.2.
- `interfaces = IP/32` makes Samba find no socket at all.

## Small saves

From a shared and overloaded machine, so only the direction counts.

| Change | By itself |
|---|---|
| Ask Samba's own sockets whether its client is there, before the kernel's tables | Reading those took 32 to 58 ms a close. A whole `close` now takes about 5 |
| Answer Samba's question about spellings (removed) | 300 files took 4.8 s, against 5.1. The search grows with the folder |
| Do not sync attributes that are set on an unsaved draft (removed) | Samba does that twice a file: 1.1 and 2.3 ms, at the median. But `w24_*` promises that such a time survives a crash |

What is left of a `close` is its sync, and a look at each of Samba's 33 descriptors.

## Measured

`bench gateway` at a44f1d94, three runs on eight cores, with other benchmarks on the rest. That was before those two changes were removed.

| | Goal | Runs |
|---|---|---|
| Small saves, over the mount's own | 0.5 | 0.24, 0.45, 0.34 |
| Fifty people, idle, MiB | | 552, 546, 553 |
| All fifty reading one movie at once, MiB | 4,096 | 4,259, 4,055, 4,278 |
| One reader; all fifty, GB/s | | 0.33, 0.34, 0.31; 0.98, 1.26, 0.70 |

Two threads for each mount did not lower the memory.

## Not run in CI

Eight tests that take most of a minute or more in a debug build. Run once, before the lock folder was moved, four passed, and four failed on the plain folder too.
`smb2.notify` passed 16 of its other 21, and a plain folder failed the same five. In 24 runs of each, that folder also hung twice and failed `valid-req` three times, against once for the gateway. So CI cannot judge by it.
Nor does it run the suites for what the settings turn off (leases, oplocks, durable handles, access lists), or for sessions and credits, which never reach a file system.
