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
- No slow disks. The lab's machines share one page cache, which would serve their reads whatever a throttle on the
  device said, and cgroup v1, which the test machine has, does not throttle buffered writes.
