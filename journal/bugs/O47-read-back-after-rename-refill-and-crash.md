# O47: a lone writer once read back something else after a rename, a refill and a crash (closed, not reproduced)

**Seen.** Once, on 68450a8, in a random load with faults (seed 9104). It was counted against the promise that a closed save survives a crash.
The record was not kept.

**Tried.** Ten ways to rename or unlink a file and refill its name, through real mounts. The mount was killed after each call, at a prompt and a
slow pace, with the old file sent and unsent: 180 cases. In the drive's rules, 5,000 random runs mixed renames, every style of save, crashes,
outages and lost replies. No closed save was lost or hidden.

**Likely cause.** After `mv f g`, a program creates `f` within two seconds, and the workstation crashes before it closes. The drive takes that
for a replacement that was cut short. So `f` stays at its last save, `g` has that too, and the new bytes are kept as unfinished. The load's
judge logs the rename and the save apart, and allows only a missing, empty or new `f`. A mount shows this every time. It loses nothing, and it
is what keeps a file whose program backs it up under an unlisted name. Without the record, it is not proven to be what was seen.

**Found on the way.** After a crash between a save's two steps, its backup waited 30 seconds for a save that had already gone. It no longer does.

**Tests.** `o47_*` in `crates/drive/tests/rules/restarting/lone_writer.rs`.

**Since.** The simulator's lone writers, with crashes, ran in over 300,000 more seeds. The one wrong read followed a restore of the hub
(`crowded` 310089161), which this sighting is not known to have had. It is still neither reproduced nor shown to be the check's fault.

**Closed.** The likely cause has its own entry and test as [O131](O131-a-crash-refills-a-renamed-name.md). With no record of the sighting, nothing else is left to trace.
