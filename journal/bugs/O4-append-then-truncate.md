# O4: opening to append, then truncating, skipped the check

**Seen.** `open(f, "a")`, `truncate(0)` and a write replaced a colleague's save silently.

**Cause.** Whether a handle only appends was settled at `open`.

**Fix.** Each handle has a *reach*: nothing, a part or the whole. The guard is asked again whenever a change reaches further,
which covers a truncation to any size, a write at an offset once `O_APPEND` is cleared, and a mapping.

**Test.** `guard::o4_*`.

**Cost.** None.
