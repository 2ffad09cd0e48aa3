# O31: a program killed between a save's two steps left the name empty

**Seen.** A program renamed `shot.blend` to `shot.blend1` and was killed. Two seconds later the file was missing for the whole studio.

**Cause.** Such a program has no file open, so the mount heard nothing of its death.

**Fix.** When a process renames a file that it has read or saved to a backup's name, the mount holds a pidfd for it (`mount/src/savers.rs`).
If a signal ends it while that step still waits, the file stays at its last save, the backup stays too, and the user is told. The same happens at
the next start if the workstation crashes. Only a process's latest such rename counts, so a killed batch does not get all its files back.
Nor does one whose backup has since been changed, moved or deleted (O46).

At first the step went after two seconds, whether or not the mount had looked, so a slow mount missed the death. Now it waits for the mount's
word, for up to 30 seconds.

**Tests.** `bystanders::o31_*` through mounts, and `o31_*` under `sibling_names`, which also has the crash.

**What no rule can mend.** `unlink` and then death is, call for call, a worker that has finished with a file, or a database that has committed by
removing its journal. The gap in a save lasts microseconds and the wait two seconds, so nearly every such death follows a real deletion, which
must hold once it has returned. That file stays in the trash. After the two seconds, colleagues have been shown the name empty, and a
later death says little about a rename (`limit_o31_*`).

**Cost.** A descriptor for each such process for a few seconds, up to 64. A program that meant its rename, and is killed at once, leaves both
names. Before Linux 6.15 the signal is known only if the mount looks before the parent has waited.

**Tried, and undone.** Following the program for 30 seconds; see [O43](O43-slow-save-shows-no-file.md).

**Over SMB.** An independent tester dropped a client between its rename to a backup and the refill, and the name stayed empty. Samba then exits with no signal, as it does when a client renames a file for good and leaves.
Taking that exit for a death would bring such files back. Nothing was tried in code.

**Challenged again,** by a model that did not write the argument. Could the program's death put an *unlinked* file back too, as it does a renamed one? A worker that removes a finished job and is killed would then run it twice, and no call tells the two apart. The file is in the trash or at its backup's name, as on a local disk. It holds.

**Now a limit in the manual.** `like_a_local_disk::limit_o31_*` kills the program on a local disk and on the drive, and both keep only the backup.
