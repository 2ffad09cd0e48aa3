# O167: a stale save wins by a numbered name or an append

**Found by** an independent test of recent fixes.

**Showed.** `unlink v1; rename v2 v1`, or an unlink and an append, replaces a colleague's edit with only a notice, and the user's own with none. e083d0a1 made a conflict.

**Cause.** By reading, `is_renumbering` and `note_beginning` give no base even after that process's unlink.

**Open.** No fix has been tried, and it has no test.
