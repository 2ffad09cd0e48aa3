# X7: the console's trash and restores said too little, or the wrong thing

**Found by** an independent test of the console.

| Showed | Cause | Fix |
|---|---|---|
| After `rm -r out; mkdir out`, that folder's trash was empty | The page asked by the live folder's id | It also asks under each deleted folder that had the path |
| Whoever restored a project could rename and delete it, and its maker no longer could | That right follows the entry's author, which each new version set. Restoring one file, or a late save, did the same | From the eighth edition a project that comes back keeps its author |
| A restore cancelled a purge without a word | The verdict does not mention it | The console reads the purge before and after, and says what changed |
| A restore that did most of its work said "That cannot be done" | The first refusal stood for all | The page counts what came back, and names the rest |

**Rejected.** Reading the maker from the first version would need the history on workstations, which check that right from the entry alone.
Passing the refusals in the next page's address would let a link put any words there, so that page is the form's own answer.

`rushes restore` now says the same, from the same code (`hub-api/src/purge_change.rs`).

**Tests.** `e37_*` in `purging::orders`, `x7_*` in `console::restoring`, and in the ledger's `keeping::orders`.

**Left.** A project that an earlier release restored stays its restorer's. A second click on a form that cancelled a purge finds none, and does not mention it.
