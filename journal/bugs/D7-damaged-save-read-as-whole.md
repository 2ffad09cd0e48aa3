# D7: a damaged queued save was read and exported as if whole

**Seen.** An altered byte of a queued save reached a program, whose copy was committed. `export-queue` exited 0 with it.

**Cause.** The checksums were compared only when sealing.

**Fix.** Every read of a snapshot or a draft checks them. A lost or shortened spool is damage too. An export copies what is left
under a name that says so, and fails. Only a save that has been set aside as `(damaged, …)` reads unchecked, so that its author
can rescue something; it still cannot be sent.

**Test.** `assert_damage_is_noticed` in `staging` now reads as well;
`queue_faults::a_damaged_queued_save_is_not_exported_as_whole`.

**Cost.** A read of bytes not written or checked for 30 s first reads their whole cell: 256 KiB at the start of a file, and up
to 128 MiB past 2 GiB.
