# Y12: a change of a project's case stranded saves, and left folders with the old case

**Found by** an independent test of release 1.

**How it showed.** An editor's queued saves were held for good, and members lost the former project's trash. A restored folder refused `X` beside `x`.

**Cause.** Grants were moved to the new project, and work that names the former needs both. A folder's case is part of its id.

**Fix.** Grants are copied. Work for a project whose case release 1 has changed needs only the new one. A folder that is restored, brought back or made with the wrong case gets a new id.

**Test.** `leaks::y12_*` in the ledger's tests. `projects::n8_*` had asserted that the grant moves.
