# The collector and the write window, tested together

A model that wrote neither read both, and ran these on real processes with a folder for a bucket, on a shared machine. Each ran once or twice.
The short disk was 80 MiB. "Whole" means that every byte was compared and `admin verify` was clean.

| Tried | Outcome |
|---|---|
| An append that frees its disk, while its base is replaced and expires | Lost its base: [D65](bugs/D65-freed-draft-forgets-its-base.md), fixed |
| A purge just after such a writer has left | Blocks stayed: [D66](bugs/D66-purge-spares-a-finished-drafts-blocks.md), fixed |
| A 160 MiB export, a recording that syncs, and `ffmpeg -movflags +faststart`, beside 29 and then 9 purges of the first two's bytes | Whole on a wiped workstation. In an office of four, both runs were cut short for time |
| The writer's machine killed in mid-window, and the same bytes purged elsewhere | Whole. It is now a test |
| `hub restore` after a purge, under an open freed draft, and another purge | Whole on a wiped workstation |
| Seven purges while replicas and the store are killed, and their bytes are saved again | Whole on a wiped workstation, and nothing else stayed |
| An offline copy and edit, 80 days late, in a folder of 3,000 names | Whole with an emptied cache |

Not tried: S3, snapshots, `hub restore --backup`, and a folder known to be listed only in part.
`s14_a_movie_larger_than_the_disk_*` failed once under load, after D65's fix. Its message was not kept.

## Chaos with a retention

`rushes lab chaos --years --offices soho=4,leith=1 --reel 32MiB` passes four days for each round, while every desk saves from one stock of 64 takes. The audit's recorders do not run, as they check reservations by the true clock.
Two episodes each ran on a shared machine, with no violation and a clean `admin verify`. That is minutes, where hours are wanted.

| | Faults | Saves | Rounds | Versions expired | Purges |
|---|---|---|---|---|---|
| A folder, seed 2 | 20 | 398 | 29 | 255 | 23 |
| `--minio`, seed 3 | 26 | 272 | 18 | 164 | 13 |

## The replaced tests

These were read, and not run again.

| Test | As strict? |
|---|---|
| `w4_w60_*`, `w37_*` | Yes, for the new outcome, a conflict. They also check the kept side |
| `w74_one_that_is_closed_behind_reads_*` | No. It accepts an error where the old one wanted a save, which is the design. It also passes if Samba never puts the close off, and was never run without its fix |
| `w76_*`, `writers::w4_*`, the rigs' epochs | Yes: the assertions are the same |
| `s3::a_render_that_is_read_*` | Yes for blocks. It does not bound the lookups of `v1/ended/` |
| `salvage::h83_*` | Yes, and it adds the held marker |
