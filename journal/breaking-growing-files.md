# Trying to break growing files and `--wait-for-hub`

An independent test of [growing files](growing-files.md) and [waiting for the hub](waiting-for-the-hub.md), on running labs with a debug build.

## Three ways to rest on a checkpoint

The collector counts rows, and a workstation's hold only keeps a row from expiring. A checkpoint's row is deleted, so its root and tail are orphans, and go after a week.
An offline colleague's save that named them could then never be sent, once the recorder's cache was gone. The recording itself was whole.

| The colleague ran | Why it named the checkpoint | Now |
|---|---|---|
| `cp` from its path in `rushes history` | That file was not marked as growing, so it was copied by reference | History gives the file's own path |
| `mv` over another file | Such a rename is a save of the content that was seen | EBUSY |
| `mv f f.bak`, and then made a new `f` | The move became a copy afterwards | EBUSY |

Refusing only the renames that are saves was rejected: the third is a plain move when it is made. So a colleague can no longer rename a file while it is recorded.
Its folder can still be moved. The test of renames by either side now expects that refusal, and has the colleague move the folder.

By the code, snapshots, restores and conflicts are safe. A checkpoint keeps its row while any snapshot is being filled or has it. The hub makes a restore from a row, into a new row. A conflict ends the growth.

## SIGBUS in a follower

A follower that mapped as much as `fstat` had said was killed, and `sendfile` stopped one checkpoint short, 17 times in 12 seconds.
Dropping the pages raises the inode's attribute version, so the kernel passes the waiting reply on to the program and keeps its own old size.

The first mend, a store of no bytes at the new size, did nothing: Linux sets the size only if bytes were written. Storing the real last byte works,
with no short or wrong read in 12,000 looks. It costs such a follower's `fstat` a fetch of the last block. If that fails, the size stays.

## What held

| Tried | Outcome |
|---|---|
| Delete, rename, overwrite, `chmod`, restore and moving or deleting the folder, by either side | Every byte is in the file, a side or history. An overwrite on the recorder's machine shares the file, as on a local disk |
| A colleague's pin, warming order, snapshot and reservation | The reservation holds the checkpoints until it ends |
| The recorder killed; its mount killed, paused and stopped; every replica and the store killed | What was shown stays, and the rest is saved or unfinished |
| 200 MiB with 40 header rewrites on a 100 MiB disk; 100 rewrites with `fsync` while cut off | Whole, in one row of history. Hidden rows make its number jump, to 10 for the first |
| Following and recording through the gateway, with `smbprotocol` | Every byte, and no error |
| 14 ways of leaving a file under `--wait-for-hub all`; the hub frozen; the store killed | One wait of about 30 s in an outage. [W85](bugs/W85-farm-node-follows-a-replaced-folder.md) is open |

The authors replaced no tests.
