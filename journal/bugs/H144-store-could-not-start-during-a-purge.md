# H144: a store could not start while another was deleting

**Found by** an independent test of the operator's tools.

**Showed.** A store or a drill ended with "No such file or directory" while another store swept their folder.

**Cause.** It syncs every folder at its start, and failed on one that had gone since it was listed.

**Fix.** A folder that has gone needs no sync.

**Test.** `h144_*` in `store/src/bucket/objects.rs`, which failed before.
