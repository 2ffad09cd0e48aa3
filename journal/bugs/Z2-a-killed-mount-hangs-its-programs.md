# Z2, Z102: a mount that is killed or stopped hangs its programs for good

One tester killed a busy mount's launcher and worker together. Another only stopped a mount beside SQLite in `WAL` mode. The programs hung past SIGKILL, and the worker never ended.

**Cause.** A thread that was telling the kernel of a change waited inside it, behind a request that nobody would answer, and kept the device open. Only the launcher ended that. It was dead, or had been told to give the device up.

**First fix.** The data folder's `mounted` file names its last mount. A start that finds that mount hanging, and the data folder unlocked, aborts its connection. That left the programs hanging until then.
`rushes lab kill` aborted the connection too, which hid the bug from every test.

**Fix.** Each worker starts a small process that has the device, and is in no family or group with it. If the worker has closed its files but not ended, and no launcher keeps the connection, that process fails every request until the worker has gone.
A gateway's mounts have one too. The lab now aborts only after it has reported a hang, and when it is taken down.

| Rejected | Why |
|---|---|
| Notices through a cloned device, so that the worker's death fails the requests that it had taken | Those that it had not yet read would stay, and one of them can hold the folder's lock. Not built |
| A child of the worker | Scripts that kill a process with its children would kill it too |
| Writing to the connection's `abort` file | Containers seldom have it, and a stopped mount has no path to force |

**Test.** `takeover::z2_*` kills and stops a busy mount. With the earlier build, the first kill hung.

**Cost.** One idle process for each mount.

**Left.** If that process is killed as well, as by `systemctl kill -s KILL`, the programs hang until the unit's restart aborts the connection. Linux before 6.9 cannot give the taken requests out again, so nothing is done there.
