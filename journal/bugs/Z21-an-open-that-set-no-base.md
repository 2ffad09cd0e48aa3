# Z21, Z24: forgetting a folder lost what programs had read there

**Found by** a tester, with `max-view-entries = 1000`.

**Showed.** Outdated saves replaced a colleague's edit with no conflict, in two ways. An open that raced the forgetting of its folder set no base (Z21). And a file that had been read through a symlink was unknown at the link's name, once the link's folder had been forgotten (Z24).

**Cause.** A base needs a name, and the drive had none for a file that it no longer showed. Bases pass from a link's target to its name when the hub reports a change to the link, which needs the link's old entry.

**Fix.** Such an open now sets its base at the name that led to it. A link that is forgotten leaves a lead at its name, as one that is replaced does.

**Tests.** `bases::z21_*` and `links::z24_*` in `drive`. The first shows the rule, and only the tester's script shows the race.

**Cost.** Forgetting a folder goes through its entries once more.
