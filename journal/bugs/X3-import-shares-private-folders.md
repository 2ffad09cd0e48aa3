# X3: `import` showed private folders to every viewer

**Showed.** Run as root on a file server's tree, `import` copied a folder of mode 700. The drive has no owners and judges everyone by the owner's bits, so every viewer of the project could read it. The command said nothing.

**Fix.** A file or folder is left out, and reported as a problem, unless its group's bits, its others' bits and every entry of its POSIX access list allow reading, and searching for a folder. The command fails, and holds back the markers above it. `--include-private` imports it all.

**Options.**

| Option | Why not |
|---|---|
| Leave out only what nobody but its owner could read | A folder of mode 750 for the accounts group leaks just the same |
| Warn, and copy | What has been shared cannot be taken back |
| List it with the caches that are left out, and succeed | Someone would then delete the source |
| Take naming the source for asking | A loop over a server's top folders names each of them |

**Cost.** A share that is closed by its group, or a card that is mounted with a umask, needs the switch. Each entry costs one more `getxattr`.

**Left.** Folders above the source are not looked at, nor are the access lists of NFSv4 and SMB, which only their servers can interpret. `cp` and `rsync` copy whatever they are told to.

**Since.** Those folders and lists are [named in the report](../catching-up.md#owners-and-rights), and a source that the importer owns counts as asked for.

**Test.** `x3_*` in `studio/import.rs`.

**Since release 2,** owning the source no longer counts as asking. An independent test showed that a viewer read a source of mode 700, and one below another user's closed folder, and that the test above had been weakened to allow the first.
Both are now refused before anything is copied. The importer's own closed folders above the source do not count, or no import from a home folder would work, and nor does anything above its file system's mount point. The test has its old strength back.
