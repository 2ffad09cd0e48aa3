# The baseline

The baseline is commit `c34acc0`, the first on which a room read a cold sequence through real
mounts with every byte checked. Later versions are timed against it.

One run of each case of `rushes lab bench crowd --tmpfs`, on an otherwise idle 32-core virtual
machine, at `0a2af18`, a few commits later, with the same fetching code.

| Readers | Case | Slowest over the floor | Uplink bytes | Busiest upload | First byte | Peak memory |
|---|---|---|---|---|---|---|
| 16, 1 GiB, 1 and 10 Gbit/s | file | 1.020 | 1.002 | 1.02 | 0.011 s | 160 MiB |
| | frames | 1.003 | 1.002 | 1.00 | 0.009 s | 174 MiB |
| | file, 80 ms | 1.862 | 1.004 | 1.02 | 0.40 s | 212 MiB |
| | warm | 0.371 | 0 | 2.79 | 0.088 s | 340 MiB |
| 80, 256 MiB, both links at a quarter | file | 1.022 | 1.004 | 1.21 | 0.055 s | 147 MiB |
| | frames | 1.027 | 1.004 | 1.21 | 0.045 s | 162 MiB |
| | frames, staggered | 1.027 | 1.005 | 1.34 | 0.100 s | 213 MiB |
| | file, 5% churn | 1.045 | 1.008 | 1.21 | 0.028 s | 219 MiB |
| | file, 80 ms | 1.182 | 1.010 | 1.22 | 0.45 s | 151 MiB |
| | frames, 80 ms | 1.338 | 1.012 | 1.14 | 0.21 s | 199 MiB |

So the design met the headline before any tuning, and the work went to what it missed: long round
trips (`sharing-the-uplink.md`) and memory (`read-path.md`).

Its data folders do not open in later commits. The workstation's journal changed before any format
was released.
