# What release 2's fixes cost

## The first fixes

Two of nine figures got slower in every run. A one-byte edit of a 1 GiB file, with `rushes sync --archived`, went from 0.20 s to 0.63 s.
A second import of 2,000 unchanged files went from 0.26 s to 0.34 s. In the other seven, the two commits' ranges overlap. Neither slowdown was profiled.

### Method

Release builds of `85c44137` (before) and `f8c9b9f0` (after) ran in turn on a fresh 32-core virtual machine, three runs each, with no warm-up.
Each run started a new studio on loopback, with a folder as its bucket:

```sh
rushes lab up --dir D --hubs 1 --offices soho=2,leith=1
```

A Python script then did the steps below in order, in one project. Small files held 4 KiB of random bytes. `soho-2` read and overwrote files that `soho-1` had saved,
`leith-1` made the cold read, and `soho-1` did the rest. The large file, the small files and the imported files were all read back at another desk, and every byte was right in all six runs.

### Results

Times are in seconds, in the order run. The ratio is the median after over the median before.

| Step | Before, `85c44137` | After, `f8c9b9f0` | Ratio |
|---|---|---|---|
| 2,000 small saves | 3.386, 4.086, 4.668 | 4.065, 4.004, 4.395 | 0.99 |
| `sync` after them | 0.013, 0.027, 0.033 | 0.024, 0.029, 0.018 | 0.89 |
| 1,000 reads and overwrites at the other desk | 2.908, 3.607, 3.423 | 3.483, 3.283, 3.445 | 1.01 |
| `sync` after them | 0.024, 0.021, 0.028 | 0.022, 0.035, 0.017 | 0.92 |
| Write 1 GiB, with `sync --archived` | 3.054, 1.308, 1.349 | 1.318, 1.430, 1.295 | 0.98 |
| Edit one byte of it, with `sync --archived` | 0.148, 0.199, 0.199 | 0.607, 0.693, 0.630 | **3.17** |
| Cold read of it in the other office | 1.121, 1.114, 1.084 | 1.001, 1.090, 0.996 | 0.90 |
| `import` of 2,000 small files | 3.368, 3.432, 3.858 | 3.620, 4.416, 3.679 | 1.07 |
| The same `import` again | 0.266, 0.258, 0.241 | 0.331, 0.396, 0.341 | **1.32** |

Three runs cannot show a small change: the small saves alone varied by more than a third on one commit. Loopback and a folder bucket also hide most of the cost of any extra round trip, so a remote hub or bucket may show more.

## One file that every reconnecting desk has saved

Eighty desks each queued 25 saves while the hub was stopped, first of files of their own and then all of one file. Release builds ran in turn on a fresh 32-core virtual machine.
[The fix](bugs/Y38-Y39-costs-that-grew-by-the-square.md#one-file-that-every-desk-has-saved) has two halves, which were not timed apart.

| The hub's processor time, s | `85c44137` | With the fix |
|---|---|---|
| Files of their own | 2.8, 2.7, 2.7 | 1.5, 1.5, 1.5 |
| One file | 14.2, 13.4, 14.1 | 1.4, 1.5, 1.5 |
