# O168: turns under the `flock` command still conflict

**Found by** an independent test of the core.

**Showed.** Two desks run `flock f sh -c 'echo > f'` in turn, and conflict if one of them made the file, or if the turns have no pause.

**Cause.** Not traced.

**Open.** No fix has been tried: `known_bug_o168_*`.
