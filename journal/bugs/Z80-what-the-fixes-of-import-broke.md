# Z80 to Z84: what the fixes of `import` broke

**Found by** an independent tester, within half an hour of [those fixes](Y15-import-trashes-and-moves.md). Release 1 had none of them. Most come from one wrong guess: that rows and files which used to be trashed could simply stay.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| Z80 | `--overwrite` exited 0 with a new database beside its old log, which destroyed it | The switch skipped the checks of databases, and a log that had gone was no longer trashed | It fails while the drive has a journal that the source lacks |
| Z81 | A drop folder's next delivery lacked the files whose names had gone on both sides, with exit 0 | Their rows stayed for ever | They are forgotten |
| Z82 | A move left the drive's edit behind | A deleted file's row hid the live one with the same inode number | Every row of that number is tried |
| Z84 | A refused database lost its log to an empty one | A journal was known only by the source's header | The drive's counts too |
| Z83 | A `chmod` or rename at the source conflicts with the drive's edit of a file that the first import found there | Such a row has no hash, and the drive no longer shows those bytes | It is compared with the adopted version, which history has. Hashing every adopted file would make a first import over a seeded tree read all of it |

**Tests.** `import::catching_up::z80_*`, `z81_*` and `z83_*`. Z82 needs a file system that reuses an inode on demand, and has only the tester's script.
