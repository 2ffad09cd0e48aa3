# Rooms drawn from a seed

**The problem.** `bench crowd` has everyone read the same frames in the same order, and 8cbe9d0 is at the
floor there. People in a real room want different things at once, and nothing in the lab showed what that costs.

**The design.** A room is a pure function of a few flags: its shots, and for each person a list of frames and a manner
(flat out, paced, or one at a time). So a person can be played by a process that shares only the drive and a clock, in a
lab or on separate machines, and the distinct bytes read are known without tracing anything. Each case gets a fresh
lab, so peak memory and cold caches owe nothing to the case before.

**Is it too kind?** 8cbe9d0 had been measured in rooms written by hand. These rooms had to give about the same.
One run, seed 1, caches of 768 MiB in memory, with the machine's cores 3 to 25% busy:

| | Earlier rooms | `bench morning` |
|---|---|---|
| Scrub or first frame, p99 | 1.6 to 2.7 s | 1.70 s |
| Seek in a timeline, p99 | 0.33 to 0.77 s | 0.48 s |
| Late frames of 3,900 | 1 to 25 | 51 |
| Uplink bytes over distinct bytes | 1.46 to 1.65 | 1.52 |
| Different start frames: slowest over the floor | 1.10 to 1.20 | 1.08 |
| Their longest wait over a fair share | 3.7 to 7 | 7.3 |
| Memory with 200 files | 900 MiB | 850 MiB |

Late frames are harsher here, and the slowest reader a little kinder.

**Choices and wrong guesses.**

- The scrubber's frames were first at the tail of the sequence. In a short run the median scrub took 37 ms, less than the
  link needs for the frame, most likely because the loaders' read-ahead ran on into them. They are now at the head.
- Loaders in `scrub` come 0.35 s apart. Seven first frames of 8 MB at once need 0.47 s of the link, so no scheduler
  could meet 0.3 s. In `spread` they do start together, and first frames have no goal.
- The uplink is counted until it falls quiet, and not until the last reader ends. Read-ahead still on its way is waste too.
- ffmpeg and oiiotool convert PPM to PPM, because both then write back exactly the file that they read, and the usual
  check applies. Piping oiiotool's picture to standard output gave nothing.

**Slow disks.** The test machine has cgroup v1, which does not charge the writing back of pages to whoever wrote them. A limit on the
root group would catch that, but it outlives a lab that is killed, and v2 has no such thing. So a slow disk is ext4 on a loop device,
whose image is one FUSE file that sleeps: 20 MB/s, and 10 ms for a seek. The lab's machines share one page cache, which would
take all that a room writes, so the device may have only 64 MiB unwritten. Reads of what was just written still come from memory, as
they would on a workstation.

**Does one delay others?** No. Both links were halved, at `--length 0.6`, one run each:

| | None slow: slowest; longest wait, s | The others, beside slow disks | Those with slow disks |
|---|---|---|---|
| `spread`, one slow of eight | 9.66; 0.44 | 9.56; 0.40 | 11.98; 1.65 |
| `spread`, two slow | 9.71; 0.36 | 9.74; 0.33 | 11.71; 1.64 |
| `timeline`, two slow of twelve | 19.4; 0.51 | 19.4; 0.40 | No late frame, but the slowest took 0.73 s against 0.14 |

The uplink carried no more. A machine does delay itself, with single reads of up to 1.6 s, and its memory peaks at 165 MiB against 106. The likely
cause is a read of its own cache behind its writes, where a peer would be quicker. That was not traced.
