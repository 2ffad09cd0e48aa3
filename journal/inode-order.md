# The order in which `cp -r` reads

## The problem

`cp -r` of a cold sequence took about three floors at 10 Gbit/s, where `cp folder/*` took one. We first blamed its reads of 128 KiB. But `strace` showed 313 µs for each, which is waiting.
GNU `cp` and `mv` sort a folder by inode number, to spare a disk's head. Ours come from random ids, so no frame was foreseen, and only gleaning filled the link, 24 blocks at a time into the disk cache.

## Options

| Option | Verdict |
|---|---|
| Number inodes in the order of their making | A farm makes frames in no order either, and existing files keep their ids |
| Glean harder | Each block would still go to the disk and come back, and nothing would be decoded ahead |
| Go by the program's name | It would miss any other that sorts so |
| **Show read-ahead the files by their rank** | Chosen. The order is known from the listing, and all that read-ahead does for a sequence then applies, passthrough too |

A thread is taken for such a copy if it lists a folder of eight files or more, opens first the one with the lowest number, reads that to its end, and then opens the next lowest.
A copy within the drive reads nothing, so nothing is fetched for it. A player passes for one about once in n² folders of n files, until its next open.

## What it gains

One cold copy of 56 frames of 4K DPX into memory, at 10 Gbit/s and 20 ms, in floors. It was a test build on a busy machine, with the cases in turn. Each `cp -r` was compared with the source.

| `cp -r`, left out | With it | `cp folder/*` | Reads of 1 MiB |
|---|---|---|---|
| 3.44, 2.69, 2.98 | 2.54, 0.98, 0.94 | 1.33, 1.03, 0.81 | 0.96, 0.88, 0.89 |

The 2.54 was the first run of the series, and was not explained.
