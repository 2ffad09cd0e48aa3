# A14: any node passed as a holder of an office's receipt

**Seen.** The hub, a store and another office's machine were accepted as the three holders, and `admin verify` called the
version "not archived yet" for ever.

**Cause.** The hub checked only that the holders were enrolled.

**Fix.** It counts only workstations of the author's office. `admin verify` fails on a version that the store still lacks
after a day. An editor's altered machine can still name real neighbours; it could as well overwrite the file, and history is
kept.

**Test.** `outsiders::the_hub_a_store_and_another_office…` in the ledger's rules, and `lan_first::a14_*`, which was written
with the fix.

**Cost.** None.
