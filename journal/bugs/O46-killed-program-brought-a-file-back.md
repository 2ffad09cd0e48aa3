# O46: a killed program's rename was undone after it had gone on

**Seen.** A program renamed `f` to `f.1`, compressed and deleted that, and was killed. `f` came back. So it did if the backup had been moved on,
or written to as a rotated log is. A crash did the same. 87b3e4c did not have this.

**Cause.** The fix for O31 asked only whether the old name was still empty.

**Fix.** The file is put back only while the backup is there, unchanged. Its user is told that it stays only if no colleague has removed it.

**Tests.** `o46_*` in `crates/drive/tests/rules/sibling_names/first_steps.rs`.

**Cost.** None.
