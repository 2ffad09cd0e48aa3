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
- **We assumed that a lookup ignores case.** Samba reads a whole folder for each new name, unless its `glusterfs_fuse` module can ask the file system. The first answer was always
  "no other spelling", and `smb2.streams.names3` caught it. At cb15238d the mount gave the real name.
- **One frozen mount hung everyone's logins.** An independent tester found that this module, and `fileid`, look at every mount of the machine for each session. `fileid` is now told
  each person's own. The other cannot be, so it was removed, and Samba searches the folder again.
- `interfaces = IP/32` makes Samba find no socket at all.

## Small saves

From a shared and overloaded machine, so only the direction counts.

| Change | By itself |
|---|---|
| Ask Samba's own sockets whether its client is there, before the kernel's tables | Reading those took 32 to 58 ms a close. A whole `close` now takes about 5 |
| Answer Samba's question about spellings (removed) | 300 files took 4.8 s, against 5.1. The search grows with the folder |
| Do not sync attributes that are set on an unsaved draft | Samba does that twice a file: 1.1 and 2.3 ms, at the median |

What is left of a `close` is its sync, and a look at each of Samba's 33 descriptors.

## Not run in CI

Eight tests that take most of a minute or more in a debug build. Run once, before the lock folder was moved, four passed, and four failed on the plain folder too.
Nor are the suites for what the settings turn off (leases, oplocks, durable handles, access lists), or for sessions and credits, which never reach a file system.
