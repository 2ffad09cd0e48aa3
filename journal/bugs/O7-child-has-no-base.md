# O7: an editor that saved through a child lost its base

**Seen.** An editor saved by `fork`, `tee` or `mv`. If any other program had read the colleague's version, the save
committed.

**Cause.** A child had no base, so its user's applied.

**Fix.** The nearest ancestor that has had the file comes before the user. A previewer's reads and an ancestor's misses do
not count. A shell saves for an ancestor only if that one is behind, and not once one of the shell's own commands has loaded
the file, so `cat f; echo > f` still works in an editor's terminal.

**Test.** `guard::o7_*`; the planted bug `forget-ancestors`.

**Cost.** A command run from a program that holds an outdated copy conflicts unless it loads the file itself.
