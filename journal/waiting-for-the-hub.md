# Waiting for the hub

## The problem

A save returns when it is on this disk. A farm starts the next task, on another node, the moment the last one exits, and that task missed frames.
A gateway's clients likewise take a closed file to be safe from the gateway's loss.

## What was chosen

`--wait-for-hub saves` makes the call that saves wait for its commit. `all` also makes opens, listings and misses first catch up with the hub,
which closes the gap between a commit and its news. It is off by default: an artist would pay a round trip and an upload for every save, and gain nothing.

The wait only delays the reply. The save is queued as ever, so an outage is waited out for 30 seconds, and then the machine works as any other does.
Failing the `close` would fail a render whose frames are safe.

| Rejected | Why |
|---|---|
| `rushes sync` at the end of each task | It works, and costs less. But every task's script must have it, and an SMB client cannot |
| Catching up once for each process | A farm's worker lives on from task to task, and so does Samba |
| Waiting at every step of a save | A temporary name, a move to a backup name and an unlink are held back so that they can be joined into one save |

## Measured

`lab bench farm`, 5 tasks, 8 MiB frames, 1 Gbit/s and 20 ms. One run of a debug build on a shared and overloaded machine, so these are no published figures.

| | Tasks that missed a frame | Saving a frame | Opening one |
|---|---|---|---|
| `off` | 5 | 29 ms | 0.7 ms |
| `saves` | 0 | 234 ms | 0.6 ms |
| `all` | 0 | 270 ms | 26 ms |

`saves` missed nothing here because the news outran the next task's start. Only `all` guarantees it.
