# V17: a marker shows over old frames two folders down

**Found by** an independent test of the core.

**Showed.** After an absence, a laptop reads `shot/DONE` and goes offline. `shot/render/beauty` still has the old frames, with no notice.

**Cause.** By reading, `folders_marked_by` looks only one level down.

**Open.** No fix has been tried, and it has no test.
