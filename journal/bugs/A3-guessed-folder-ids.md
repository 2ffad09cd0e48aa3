# A3: an editor could take a colleague's next folder id

**Seen.** Ids counted up from one that any project's member had seen. The hub answered a `MakeFolder` of a known id as a
repeat, so a colleague's new folder, and the saves behind it, landed in the taker's project.

**Cause.** Guessable ids, and no check of who had used one.

**Fix.** Half of each id is a hash under a secret that never leaves the process; the other half still sorts. The hub also
holds a `MakeFolder` whose id is in another project, unless a member of the intended one made it. That covers ids that are
known from a lost history.

The first rule accepted only the same machine. The simulator (`crowded` 1049) showed a colleague making the folder again
after a restore, which held its maker for ever.

**Test.** `outsiders::a_folder_id_that_another_machine_took_first…` in the ledger's rules, and `names::a3_*` in the drive's.

**Cost.** One hash for each new file.
