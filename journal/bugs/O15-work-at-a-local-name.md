# O15: work at a name that looked local was never sent

**Seen.** `notes-SHM` stayed on its workstation, was called archived, and was destroyed when a colleague deleted its
folder.

**Cause.** `*-shm`, in any letter case, was both a local name and a cache.

**Fix.** Such a file is local only if it ends in `-shm` exactly, and is named after a database or has its `-wal`
beside it. Only the first kind is a cache; any other local file is rescued when its folder goes.

**Tests.** `o15_*` in `crates/drive/tests/rules/racing_names.rs`.

**Cost.** The default of `cache-names` is narrower.
