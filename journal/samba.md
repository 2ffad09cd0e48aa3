# Sharing a mount through Samba

## The problem

Everyone behind a gateway shares one mount, yet a stale save by one of them must conflict with
another's. The drive remembers bases by Unix user, so Samba has to act as each person. But the drive
stores no owners: every file looks like the mounting user's, and Samba checks modes itself before it
opens anything.

## Options

- **`force user`.** Everyone becomes one user, so one person's read becomes another's base. Ruled
  out without trying it.
- **`fake_perms`**, which shows each person as the owner. It was the first configuration (commit
  7255209), and it corrupted files: saving "Ann's" over "the rival's" left "Ann'sival's". The module
  drops the bits that say a file is regular, and the overwrite was not truncated.
- **`acl_xattr` with `ignore system acls`** and a default list that admits everyone. Chosen. It
  makes new files mode 666, and turns DOS attributes on whatever the configuration says.

## What the test found

- Samba sets the DOS archive bit after every rename. That change, between the two renames of a save,
  stopped the drive from joining them, and a stale save replaced the file without a conflict. The
  fault was the drive's, and any `chmod` of a backup would have shown it.
- Samba opens a file by reopening `/proc/self/fd/N`, so it cannot be sent to another inode with
  ESTALE, and a write failed whenever the file was open to read. Its readers now always bypass the
  page cache, which lets its writer take their inode over without changing the bytes that they get.
  It also shows which opens really read, and only those count as a base.
