# E15: one large save kept a full bucket from being collected

**Found by** an independent test of retention and purging.

**Showed.** A LAN-first save committed while the bucket was full. No round or purge deleted anything after that, and its own project could not be purged.

**Cause.** A round must read every live index, and got one only by having it stored. A purge waited for its project to be archived.

**Fix.** A store passes on from memory an awaited block that the bucket refuses. That counts towards no receipt. On a full bucket, `purge --now` gives up its project's unarchived saves, unless another project has their content.

**Test.** `e15_*` in `purging::full`.

**Cost.** Up to 64 MiB in each store. Offices still send the blocks of saves that were given up, which stay for a week with no key. The report says so.
