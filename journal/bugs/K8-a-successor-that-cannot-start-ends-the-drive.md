# K8: a successor that cannot start ends the drive

An independent test of release 1 found it.

| How it showed | Cause | Fix |
|---|---|---|
| A crash beside a typo in the settings unmounted the drive | Each process read the file afresh | The record has the last one's bytes. Only the first process after a restart tries the file |
| A restart with another mount's cache, or a program of another release, ended every open file | The rehearsal checked neither | It checks both |
| With the drive in `LD_LIBRARY_PATH`, a takeover hung for 30 s | The successor's loader waited for the successor | The launcher leaves out what is missing or empty before the drive is mounted |
| An out-of-memory kill stopped the whole unit | systemd's default | `OOMPolicy=continue` |
| A crash after the program had been removed or broken ended the drive | Only that file could be run | The launcher keeps the last one that served open, and runs it if another ends or hangs before it serves |

The last program refuses a data folder that names a later release, so it never runs on what has been converted. That fallback cannot be in the worker, since no worker starts.

**Test.** `takeover::k8_*` cover the first row and the last. The others were tried only by the scripts that found them.

**Cost.** A crash no longer takes up edited settings.

**Left.** A launcher of release 1 still passes its library path on, and does not fall back.
