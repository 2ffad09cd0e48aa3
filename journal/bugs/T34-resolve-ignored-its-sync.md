# T34: `resolve --keep FILE` ignored the complaints of its last sync

**Found by.** A reading of the code.

**Cause.** `sync` answers with a complaint for each save that was refused or damaged, and the command dropped that answer.

**Fix.** If the file has no new version afterwards, the command fails with those complaints. They may be about earlier saves, so they alone do not fail it.

**Not reproduced.** The copy is sent under a temporary name first, and in each attempt the resolve waited for that, so the last save needed no upload that could fail.
No test fails without the fix. `truthful::t34_*` checks that an old complaint does no harm.
