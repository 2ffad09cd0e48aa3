# O175: a rewrite conflicts after an append to a colleague's unread file

**Found by** an independent test of the clients.

**Showed.** `echo a >> job.log`, and later `: > job.log`, conflict though nobody else has saved.

**Cause.** By reading, `note_built_on_unloaded` puts the appender and its user behind, as their base now holds work that they never loaded. The guard then refuses a whole replacement.

**Open.** No fix has been tried: `known_bug_o175_*`. Reading the file first avoids it.
