# W66: with `--allow-other`, `cp -a` and `install` fail for other users (open)

**How it showed.** As another Unix user, `cp -a f g` exits with "preserving permissions: Operation not permitted", and `install` leaves mode 600.

**Found by.** An independent tester of real clients.

**Cause.** They set the mode as an access list, and use `chmod` only after EOPNOTSUPP. Linux refuses a list with EPERM to anyone but the file's owner, before the mount is asked,
and every file is shown as the mounting user's.

**No fix.** The kernel keeps one owner for an inode, whoever asks. Showing a file as its writer's while it is open would pass the check, but its owner would then change under
`tar` and git, and `cp -a` sets a folder's mode by its path, with nothing open. The content is copied, and `chmod` works.

**Test.** `mounting::known_bug_w66_*`.
