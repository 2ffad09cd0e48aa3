# Y17: `import` called other bytes "already there"

**Found by** independent tests of release 1.

**Showed.** After frames of one size and time were renumbered at the source, seven of eight names kept another frame's bytes. A store through a mapping never arrived.

**Cause.** For a file that was in the drive before the first import there was no hash, so its size and time decided. And Linux dates only the first store to a dirty page.

**Fix.** Any change of the stamp has the bytes compared, with the drive's own if there is no hash. If the drive has edited such a file, nothing can be compared, and it is a conflict.
A stamp that was under two minutes old when it was taken proves nothing, so that file is read again by the next import. Only a first import still takes a size and a time for the bytes.

**Cost.** One more reading of files that had only just been written.

**Left.** A file system that never writes pages back, such as tmpfs, dates no later store at all. Rows of release 1 are trusted as they stand.

**Test.** `import::catching_up::y17_*`.
