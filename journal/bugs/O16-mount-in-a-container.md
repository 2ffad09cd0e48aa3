# O16: a mount in a container took all programs for one

**Seen.** With the mount in a PID namespace of its own, any read refreshed everybody's base, and a killed writer's half file
was saved.

**Cause.** The kernel gives pid 0 for a caller that the mount cannot see, and that was one process.

**Fix.** A caller that cannot be identified gets EPERM for opening to write, creating, renaming and removing, and a notice
says to use `--pid=host`. So does every caller if `/proc` is another namespace's. If the mount has only run out of
descriptors, the error is EMFILE.

**Test.** `studio loading::o16_*`.

**Cost.** Such a mount is read-only for files.
