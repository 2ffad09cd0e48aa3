# O6: a real read set no base

**Seen.** A program loaded a file while it also had it open to write, or through a handle of a file that had just been
replaced. Its later outdated save committed.

**Cause.** Reads of a draft, and of a node that no name showed, were not noted.

**Fix.** A read of a draft is a read of the version that it grew from. Each open keeps the place where it was made, so its
reads count even after the name has gone. A late read of an old handle never takes back a newer base.

**Test.** `guard::o6_*`, `studio loading::o6_*`.

**Cost.** None.
