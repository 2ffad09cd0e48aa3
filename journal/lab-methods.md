# How the benchmarks and chaos work

[The lab's page](../docs/lab.md) says how to run these. This one has the methods behind them as of release 1: what each benchmark does and why its figures can be trusted,
the commands for a studio on separate machines, and the faults and allowances of chaos.

## The links

Each machine has a cable to its office's router, and each router an uplink to the site of the hub and
the stores. Nothing has a route out of the lab. Token buckets shape both ends of every cable, with
bursts of 0.5 ms (128 KiB at least) and drop-tail queues of 10 ms on a port and 50 ms on an uplink
(1 MiB at least). TCP settings are the machine's own.

A trunk is shaped like a port. Machines are dealt to switches in a shuffled order, so only `switch` in
`lab.json` says which is where. `bench crowd` takes the same flags, and `--idle` for machines that read nothing.

## Benchmarks

Each starts its own lab under `TMPDIR`, uses fresh incompressible data from `--seed` or [real pictures](#real-pictures), checks every byte
that it reads, and takes `--json` and `--keep-logs`. A wrong byte, a failed read or a node that panics fails the run and keeps the logs.
Build with `--release`. `machine_busy_fraction` near 1 means that the test machine was the limit.

| Benchmark | Measures |
|---|---|
| `crowd` | A room reading one cold sequence, which no machine of the office has yet, against the floor |
| `morning` | [Rooms drawn from a seed](#a-real-morning), where people load, play, scrub and copy |
| `play` | One artist's rate, late frames and slowest frame, forwards and backwards, warm and cold; a header scan |
| `desk` | One workstation's rate, CPU and memory on `--cores`, with a full cache in a warm office, for each way that players read |
| `single` | One workstation's read and write speed, save latency, listing, memory, and failing offline, beside the bare disk. The servers share that disk unless `--tmpfs` puts theirs in memory |
| `cache` | Starting, idling and serving a colleague with 8 million blocks cached |
| `write` | A large write beside the bare disk, ten times the free disk, and bucket requests for a small edit, a recording and `admin verify`. Those need `minio` |
| `cut` | What pinning a cut pulls in six formats, and whether it then renders offline. It needs `ffmpeg` |
| `everyday` | `rsync` into the drive, a cold `find`, cold small files, a long cold path, memory after a long listing, SQLite queries and appends to a log. It needs `rsync` and `sqlite3` |
| `names` | One desk runs `find` over a large tree, opens frames in a very wide folder, keeps a large pin while people save in it, and hears of saves and a farm's frames (needs `inotifywait`) |
| `gateway` | Small saves and a movie over SMB, and the memory that `--people` take. It needs Samba and `libnss-wrapper` |
| `years` | The bucket's size after 100 days under a retention, and the collector's time and memory for `--blocks` made-up ids. `crowd --collecting` runs rounds beside a crowd |
| `turns` | Two workstations taking turns at a file, `flock`, a lock file and SQLite. With `--bucket-latency 50ms` it runs over a delayed MinIO, as do `handoff`, `reconnect` and `hub` |
| `handoff` | How soon a colleague has read a fresh render |
| `live` | How far behind the readers of a growing file are, and what it costs its recorder |
| `farm` | Frames that the next task misses, and the cost of a save and an open, for each `--wait-for-hub` |
| `bucket` | A read's share of the link, what a save reads back, and the time of a huge file's receipt, over MinIO behind a delaying proxy. `minio` must be on the path |
| `churn` | Reads, saves and repair while machines keep leaving |
| `day` | An office works, nine in ten shut down, the rest render and warm a new version, and all return |
| `reconnect` | Many queues sent when the hub returns, with each outcome checked |
| `hub` | Commit rate, failover and latency of a large hub. `--search` times `usage` and `find` instead |

`crowd`, `morning`, `churn`, `day` and chaos start with every cache full of two-month-old blocks, which take almost no disk.

The **floor** is the time that one plain TCP stream, with buffers large enough to fill the link, takes
to carry the sequence's size into the office, measured in the same run once the uplink is quiet. The footage is written in
another office, so it reaches the store without crossing the measured uplink. Each reader is a process
whose clock starts at an agreed moment, so a late start counts against it.

`crowd` takes a list of cases, each made of these words joined by `+`:

| Word | Means |
|---|---|
| `file`, `frames` | One movie, or numbered frames of uneven size |
| `staggered` | Readers arrive at random over three quarters of the floor's time, each timed from its own start |
| `bystander` | One more machine opens cold 100 KB files and seeks in another cold movie; its bytes count on the uplink |
| `churn` | 5% of the readers' machines are killed, frozen or cut off mid-read |
| `warm` | `rushes warm` runs first |
| `hiccups` | The store and each of the office's workstations freeze for a fifth of the time, about 15 ms at once |
| `failover` | The hub's leader is killed mid-read |
| `download` | A plain TCP stream of the same size starts into the office mid-read |
| `restart` | Every store is killed mid-read, and started again at once |
| `uplink`, `throttle` | The uplink is cut, or the bucket answers 503. The bucket is then MinIO, which must be on the `PATH` |
| `store-lost`, `store-frozen` | The first of two stores is cut off or frozen, for the rest of the read |
| `cables`, `starved`, `congested` | A quarter of the readers are cut off, frozen, or get a hundredth of their port's rate |

A case may have one word from the last four rows. `--outage` says how long it lasts, 2 s by default. A reader
that gets an error fails the run. `--bucket-latency` reads from S3, and `--own-cores` gives each reader its share of the cores.

```sh
rushes lab bench crowd --rounds 3
rushes lab bench crowd --readers 80 --size 256MiB --uplink 250mbit --lan 2.5gbit --tmpfs
rushes lab bench crowd --readers 80 --size 256MiB --uplink 250mbit --lan 2.5gbit --tmpfs --switches 4
rushes lab bench crowd --readers 8 --idle 24 --slow-ports 2 --case file
rushes lab bench crowd --rtt 80ms --cache 256MiB --case frames+staggered+churn
```

With `--rounds`, each figure is the median, and `NAME_rounds` has every round's.

`churn` kills, wipes, freezes and cuts off machines, and picks a holder of an unarchived render whenever
there is one. For each of its longest reads and repairs it prints what was asked of whom, in
milliseconds from the start, what had just happened to each machine named, and how late the test
machine's scheduler was. `pulled_beyond_cold_bytes` is all that the losses cost the uplinks. The
default 1,000 processes take about 80 GB of memory, with their disks in it.

### A real morning

`morning` draws a project and its people from the seed, and gives each person a workstation in a fresh
lab. The uplink is 1 Gbit/s with a 20 ms round trip, and ports are 10 Gbit/s. Goals are printed beside their figures.

| `--case` | The room | Its main figures |
|---|---|---|
| `scrub` | Seven come in one by one and load a sequence of 8 MB frames, each from a different frame. One scrubs to 20 frames of it that nobody has read | The time for a scrub or a first frame |
| `timeline` | Ten play 3,900 frames, cutting between long clips every 2 to 6 s, with half a second of buffer. They ask for half the link. One copies a reel, and one seeks 60 times | A seek's time; late frames; uplink bytes over the distinct bytes read |
| `spread` | Eight load one sequence at once, each from a different frame | The slowest over the floor; the longest wait for a MiB, over its time on an equal share of the link |
| `streams` | One keeps 200 files open, and reads a piece of each in turn | Peak memory |
| `mixed` | Twelve arrive over 10 s, and load, stride, play either way, scrub, cut and copy. Frames are 1 to 50 MB, and a few shots are far busier than the rest. Three also run ffmpeg or oiiotool. The office has 36 machines, and two fail at the peak | Scrubs, first frames, late frames and uplink bytes |

In the other cases the seed also chooses the programs: ffmpeg, mpv, oiiotool, `cp`, `xargs -P cp`, rsync, rclone, or a pool of
1 to 16 threads with any order, read size and look-ahead. Each runs ten seeds and reports the worst. The programs must be on the `PATH`.

| `--case` | The room | Its main figures |
|---|---|---|
| `strangers` | One scrubs and one or two play, while the rest read flat out | The slowest scrub, over two round trips and the frame's time on the link; how late a player ran |
| `screening`, `copies`, `farm`, `scrubbers`, `latecomer`, `overloaded` | Such rooms with a fixed cast, which `--help` gives | The same |
| `loaders` | Eight pools load one sequence, each in its own order | The slowest over the floor |
| `layers`, `steps` | One reads a single part of multi-part frames, or steps through a few frames here and there | Bytes pulled over bytes read |

| Flag | Changes |
|---|---|
| `--people`, `--idle`, `--lose` | How many work, how many more machines the office has, and how many of them all are killed, frozen or cut off |
| `--length` | How much footage there is and how long people work: `0.5` halves both. At 1, a case can use 12 GB of disk |
| `--uplink` | The link. People, and goals that are times, slow down in step with it |
| `--switches`, `--trunk`, `--slow-ports` | The office's cabling, as for `lab up` |
| `--slow-disks`, `--slow-disk-rate` | How many machines have a slow disk, and its rate. Idle machines get them first |
| `--rounds` | How many seeds to try, counting up from `--seed` |
| `--no-tools` | Leaves out ffmpeg and oiiotool, which must otherwise be on the `PATH` |

```sh
rushes lab bench morning --seed 7
rushes lab bench morning --case mixed --people 40 --uplink 250mbit --lan 2.5gbit --switches 4
```

In `mixed`, large frames are played slowly enough to fit the link, with a buffer of two frames at least.
With under 100 samples, a p99 is the worst one. People at lost machines are left out of the figures, but
what they pulled still counts on the uplink.

A slow disk moves 20 MB/s and takes 10 ms to seek, and its machine may have 64 MiB waiting to be written. What was
lately written is still read from memory. It needs `mkfs.ext4`, loop devices and Linux 6.2. The slowest time
and the longest wait of the people with ordinary disks are then given apart.

### Real pictures

`crowd`, `play` and `handoff` take `--pictures`, with a folder or a file, and say what they did with it.

```sh
rushes lab bench crowd --pictures /footage/plates              # ready footage, as it is
rushes lab bench crowd --pictures stills                       # 1 GiB of 10-bit DPX from a few stills
rushes lab bench crowd --pictures stills --format exr --writer oiiotool --keep /tmp/made
rushes lab bench crowd --pictures stills --format prores --case v2-shot,v2-trim
```

A folder is **ready footage** if most of its pictures' bytes are in movies, or in runs of four or more
numbered DPX, EXR or TIFF frames. `crowd` reads all of it, or the first files that reach `--size`. Anything else is **stills**,
and footage is made from them, which needs `ffmpeg` and `oiiotool`. `--format` overrides the guess.

| Flag | Default | Meaning |
|---|---|---|
| `--format` | `as-is` or `dpx10` | Also `dpx12`, `dpx16`, `tiff16`, `exr` (half, uncompressed), `exr-zip`, `v210`, `prores`, `dnxhr` |
| `--stills` | `raw`, if there is a camera's raw frame | `photos` uses the other stills |
| `--writer` | `ffmpeg` | Or `oiiotool`, for frames |
| `--keep FOLDER` | | Keeps what is made, and reuses it in later runs |

Each frame is a crop of a still, with its own position, exposure and balance, set before any rounding. Each of
ten shots may be flipped. Nothing is scaled, filtered or tiled, so frames are a little smaller than
the stills. Stills that are mostly flat, or smaller than the chosen frame, are left out. EXR holds linear light, and
the other formats LogC. Movies have a sound track.

The footage is cut by content into pieces of about 64 KiB, and made footage is refused if any piece but
padding occurs twice. For ready footage, `repeated_bytes` says how much does. Readers check each file
against a hash. The floor is still one plain copy of the plain bytes. Each round gets a new lab, since
a second copy of the same bytes would not be cold.

With one of these words in a case, the first version is warmed in the office and the room reads a second,
encoded afresh. `uploaded_bytes` is what its author sent, and `uplink_bytes` what the room pulled.

| Word | The second version |
|---|---|
| `v2-shot` | Has another take of one shot in ten |
| `v2-trim` | Lacks the first twentieth |
| `v2-title` | Has a longer title in its header; frames need `--writer oiiotool` |
| `v2-faststart` | Is a MOV with its index at the front |
| `v2-given` | Is the ready footage at `--second-version PATH` |

`desk`, `crowd --4k-frames N` and the warm passes of `play` make 4096x2160 frames as **mosaics** of
different crops, which measure speed and never size. In `handoff` the pictures are the render, up to `--size`, and `closed_seconds`
is the time of a large write.

### Beside the rivals

`scripts/compare` installs rclone, MinIO, libtorrent and Varnish, runs each beside Rushes on the same
links for crowds of 1 to 80, prints a JSON line for each run, and draws `docs/crowd.svg`. It takes about
20 minutes, most of it waiting for rclone. Its links are a quarter of 1 and 10 Gbit/s, so that one
machine can play 80 readers; `--help` lists the sizes. `--pictures PATH` runs them all on one movie of real pictures, v210 unless
`--format` says otherwise. rclone then uses its `compress` remote, and Varnish serves a zipped copy; libtorrent has no compression.
`scripts/compare desk` times one desk against MooseFS with three chunk servers.
`scripts/rivals/small_files.py` times `tar` and `rsync` beside MooseFS and SeaweedFS, and `scripts/checks/launch.py` times a launch with rez.

### On separate machines

```sh
rushes lab write /mnt/rushes/film --seed 7 --size 4GiB --frames 300      # on one machine
rushes lab read /mnt/rushes/film --seed 7 --size 4GiB --frames 300 \
    --start-at 1799000000 --json                                         # on every reader
```

For pictures, make the footage once, where `ffmpeg` is. The writer needs that folder, and a reader only
its `manifest.json`. Use another `--seed` for each cold run on one studio.

```sh
rushes lab footage made --pictures stills --size 4GiB --seed 7
rushes lab write /mnt/rushes/film --footage made
rushes lab read /mnt/rushes/film --footage made --start-at 1799000000 --json
```

A morning's room works the same way. Give all three commands the same `--case`, `--seed`, `--people`, `--uplink`
and `--length`. `--tools` adds ffmpeg and oiiotool.

```sh
room="--case mixed --seed 7 --people 80"
rushes lab room write /mnt/rushes/film $room                             # in another office
rushes lab room play /mnt/rushes/film $room --person 0 \
    --start-at 1799000000 > 0.json                                       # 0 to 79, one on each machine
cat *.json | rushes lab room sum $room
```

`sum` counts the people who are missing. Give it `--floor-seconds` and `--uplink-bytes`, if you measured them,
for the figures that need them.

### The whole morning

`lab fleet` has a room read one sequence of any length, while the studio's other workstations save, leave and return.
[Set up](../docs/setup.md) a hub and two stores, and a project `morning-1` with the folders `reel` and `saves`.
Use a private network, since this bucket checks no keys. Keep what each command prints. [`scripts/morning`](the-morning-finished.md#repeating-it) does all of this.

```sh
rushes lab fleet disk /srv/part --listen 0.0.0.0:7710                        # on each of the bucket's machines
rushes lab fleet bucket --listen 127.0.0.1:7711 --disks a:7710,b:7710        # on each store's, as its --s3-endpoint
rushes lab fleet stream --listen 0.0.0.0:7712                                # on the first store's
rushes lab fleet stills decoded --pictures stills                            # once, where ffmpeg and oiiotool are
rushes lab fleet write /mnt/rushes --stills decoded --frames 28856 --writer 0 --writers 8   # in another office
rushes lab fleet floor vault-1:7712                                          # on a few readers, one at a time

rushes invite --office admin --admin --uses 100000                           # once
rushes join TOKEN --data /srv/inviter                                        # once on each machine, for every later run

when="--start-at 1799000000 --for 15m"
desks="rushes lab fleet desks /srv/desks --inviter /srv/inviter --name $HOSTNAME --address IP --frames 28856 $when"
$desks --office soho --count-copies --role reader                            # or scrubber
$desks --office soho --count-copies --role other --count 12 --leaving 5
$desks --office leith --role other --count 12 --leaving 5
rushes lab fleet watch --name vault-1 --pid PID --scrape IP:PORT $when       # beside each store and replica

rushes lab fleet check /mnt/rushes/morning-1/saves                           # afterwards, on a writer
cat *.json | rushes lab fleet sum
```

Each workstation passes for a computer of its own, which no real one that shares an address does, so keep no real work in this studio.
A run does not count if a workstation was not ready at the start. Another run needs a new folder, `--name` and `--seed`.
Those who leave are killed, wiped or frozen for 15 to 45 s. Readers who left are reported apart. The floor is the sequence's size
at the fastest stream's rate. To lose a store or the leader, cut its machine off yourself.

## Chaos

`rushes lab chaos --for 1h` runs the [audit's](../audit/README.md) recorders, programs that work in the drive
and log every call, under harsher faults than the audit's own. The binary carries the scripts, and
needs `python3`, 3.11 or later.

A run is a series of 20-second episodes (`--episode`). In each, three programs run on every workstation. A recorder reads, saves in six
styles, locks, reserves, resolves and moves folders. A viewer streams one reel of [coded pictures](../docs/pictures.md) throughout,
a movie or frames in turn. A third opens takes that its office has warmed and one desk there has pinned.
Projects are purged throughout, while their bytes are saved again elsewhere. With `--years`, days pass and versions expire, and authors of recurring bytes replace the recorders. Meanwhile these faults overlap:

| Strikes | Faults |
|---|---|
| Any node | Killed, stopped, frozen, cut off one way or both, or starved of CPU. Its disk is wiped, rolled back or filled, or its blocks damaged |
| A workstation | It loses its address and gets another, runs out of descriptors, or is behind a full switch. Its cache is unmounted, turns read-only, or hangs for up to 40 s |
| A replica | Its disk stalls, or works only in snatches. This needs `bindfs` |
| An office | Its uplink is cut, flaps, drops large packets, or loses 5% of all, as a server's cable may |
| The bucket | It answers 503 for all objects or some, drops and stalls requests, or is behind a slow link, for one store or both. It is unmounted, hangs, turns read-only, or loses objects |
| DNS | It falls silent for everyone. The hub and the stores are known by name |

Some strike both stores, or several workstations, at once. Then everything is healed, must drain
within two minutes, and the audit checks the five promises. Chaos adds these:

| Shown as | The check |
|---|---|
| one-order | Every workstation ends with the last version of every file, backups and temporary files included |
| two-losses | An earlier episode's project, reread, is unchanged |
| whole-reads | Every byte of the reel and the takes is right |
| plays-on | No read fails, unless the table below excuses it |

A workstation is **offline** while its cable, its address or its uplink is gone, or a majority of the hub is away, or if it started
while DNS was silent. A replica that restarts while another is away counts as away until all are back.
A fault counts for 4 s after it is undone, or after DNS returns if it was silent by then.

| This read | May give EIO |
|---|---|
| Any but a warmed take | While the bucket is damaged or lacks objects, or after 30 s with no store in reach |
| One that is no part of a stream | Offline. Or at a name with a save of 8 MiB or more, which may be unarchived, once the author's office has been cut off from the reader, or had three machines away, for 8 s. If the read has had bytes, for 30 s |
| A stream | If it has been offline since it began |
| The `open` of a stream's next frame | Also after 1.5 s of faults that leave it nobody to hear. The promise is 2 s from the last message |
| A warmed take | Offline or as in the first row, and only if the desk with the pin is out of reach or its cache is away, or either desk has lost its disk |

Any other error is excused only by the end of the reader's own mount. The totals count the excused reads.

With `--uplink 100mbit` large saves stay unarchived for longer, so more faults strike while only the office
holds them; the totals say how many did.

A node that panics or exits by itself, or a call that hangs, in the load or in the check, also fails the run. A failure keeps the
logs, and the episode's records in `logs/records`: `audit/check.py` reads those, and `timeline.json` has the faults.
The seed fixes the faults and each program's choices, but not their interleaving.

`--cut-office` runs other episodes, for [an office without the hub](../docs/semantics.md#an-office-without-the-hub). The first office's editors take turns at bins under lock files, lock folders and `flock`,
and read each other's desks. The uplink, the hub and the bucket come and go, and in every second episode the office splits and desks restart. Among desks in reach of each other, a lock must have one holder, who sees the
last save, and nothing may conflict. No save may be lost in any case, and each must show whole at the next desk within a second. A failure keeps `turns.json` with the logs.

Disks are in memory, and can fill 18 GiB with the default flags, however long the run. Once the bucket holds
8 GiB, or `--years` has let 270 days pass, the run goes on in a new studio. Studios take turns between two kinds of bucket: a folder, and a small S3 service
inside the lab. An even seed starts with the folder, and an odd one with S3.

Limits: an episode loses two office disks and one hub disk at most. A disk is never copied in mid-save. Only caches and
the bucket hang, under a mount of the lab's own that ends with the run. A missing `fsync` goes unnoticed
and clocks are always right, so those two are left to the simulator. The lab answers DNS inside its namespaces, at the first
address in `/etc/resolv.conf`, so chaos cannot start on a machine that resolves names only through a local daemon's socket.
