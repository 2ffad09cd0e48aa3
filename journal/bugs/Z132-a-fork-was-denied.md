# Z132: opening a resource fork gave "access denied"

**Found by** a tester, after renaming a file while it was open, and back.

**Cause.** `strace` showed EAGAIN from the open of `._NAME`. A gateway's mount gives that so that Samba looks the name up again ([F34](F34-turns-by-share-modes.md)), but for a fork Samba only passes a failure on.
The rename had given the fork another version, so even its own person's turn made the inode look outdated.

**Fix.** The open of a fork is never put off. Samba opens it by its name, so Linux can lead it to the new inode.

**Test.** `gateway::z132_*`.

**Cost.** If another person's save of the fork takes over a second to commit, the reader gets the last one, and a save on that conflicts.

**Wrong guess.** It is not [W77](W77-replaced-file-loses-its-link-early.md)'s untraced error, whose files have no forks.
