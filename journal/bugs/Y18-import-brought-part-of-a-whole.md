# Y18: an import exited 0 with part of a database, a branch or a render

**Found by** independent tests of release 1.

| Showed | Cause | Fix |
|---|---|---|
| A live `WAL` database went back to before its first import | The database and its log were replaced in separate steps | They come together only when both are new. Otherwise the import fails until the database is closed |
| A branch stayed at its old commit after `git gc` | The loose file had gone from the source, was kept in the drive, and git prefers it | Such a file fails the import until its deletion is confirmed |
| An old `DONE` stood beside half-replaced frames | A marker with equal bytes counted as unchanged | The import takes its marker away first, notes that it did, and brings it again last |
| Ctrl-C in its first milliseconds failed every later run | The table was created at its own name | It is made under another, and renamed |

**Test.** `import::catching_up::y18_*`. The last row has only the independent test's script, since it needs a kill within a millisecond or two.
