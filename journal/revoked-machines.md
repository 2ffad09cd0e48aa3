# What a revoked, replaced or expired workstation does

A laptop whose `status` said "revoked" went on playing pinned footage. One whose certificate had expired was told to
`rushes join` again, which refused its folder, so its queue could only be exported.

## Knowing which it is

Replacing a machine revokes its id, so both get the same refusal. Forgetting keys on that refusal would empty the pins of a
laptop that was replaced by mistake.

| Option | Why not |
|---|---|
| Another text in the refusal | A replica loads the revoked ids from its own folder before it has read the ledger. For that moment it would call a replaced machine revoked. A machine that is both expired and revoked never gets that far |
| Let the machine in, to answer it there | Every handler would then have to check what the connection checks today |
| **Ask, with no certificate** | Chosen. The answer is the time of an admin's revocation, or nothing. A stranger must know a machine's random id to learn even that |

A machine counts as replaced if a member names it as its predecessor and joined at the instant of its revocation, so no row changed.

## Forgetting

Deleting the rows is not enough. The test looks for keys in every byte of the queue's four files. So both logs are
folded and blanked, and the database is vacuumed and its log cut. What the file system or the drive keeps of overwritten blocks is out of reach.

The cache stays. Unsent edits need some of it, and the rest is noise without keys. Folders stay too, since unsent saves are exported by path.

Ending the mount would be simpler, but then nothing on the machine could say why the drive had gone, and a service manager would start it again and again.
For the same reason the studio's secret and the gossip key are overwritten with random ones, and not left out.

## Joining again

`join` takes an enrolled folder only if that studio's hub shuts its certificate out. The machine gets a new id and key, by an ordinary invitation.
Keeping the id of an expired machine would need a second way in, for a certificate that nobody accepts. Its changes name its former ids, so one that was sent and never
answered is still known as a repeat. The cost: its own earlier saves count as another machine's.

## An independent test

| Tried, on real mounts | Outcome |
|---|---|
| Handles that were open: read-only, read-write, on a version in history, on its own committed save | EIO |
| A mapping whose pages had been touched | **All of it could still be read.** The kernel is now told to drop every file's pages. The cost is SIGBUS for such a program |
| Over 1,500 files known, and a kill just after the revocation was recorded | The data folder had 4,878 key fields until the next start. It then had 2, with five changes queued. With none queued, another run left none |
| Changes that the hub had applied and not answered; then revoked or replaced, and joined as a new user | Each applied once. A project that the new user may not see was gone |
| New, appended, patched and still open files | All exported, and all committed after joining. A save at a name that it had forgotten conflicted |
| A large save that was committed on its office's receipts, and not archived | Neither served nor exported, but its staged file stays, in the clear. That is left: the machine cannot learn whether the office's copies survive |
