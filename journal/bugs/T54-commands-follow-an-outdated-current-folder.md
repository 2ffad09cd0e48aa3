# T54: after a colleague moved a folder above a shell, commands acted on another folder

**Found by.** An independent tester of the commands. 87b3e4c does it too.

**Seen.** Bob archived `cut` and made a new one. In Ann's shell, which was in the old one, `rushes restore f` rolled back Bob's new file, and `sync` succeeded with her save still queued.

**Cause.** The kernel keeps a moved folder's old path until someone looks the new one up, and the commands made relative paths absolute with that.

**Fix.** A relative path is refused unless the current folder's path still leads to it.

An independent tester found that comparing inode numbers also refused a folder that had merged with a colleague's, and a shell at the mount point. The drive's ids are compared now.

**Tests.** `commands::t54_*`, both of which were seen to fail.

**Limit.** Other programs still get the old path from `getcwd`, as on NFS.

**Cost.** The user must change to the folder's new path.
