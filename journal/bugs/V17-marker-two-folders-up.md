# V17: a marker shows over old frames two folders down

**Found by** an independent test of the core.

**Showed.** After an absence, a laptop reads `shot/DONE` and goes offline. `shot/render/beauty` still has the old frames, with no notice.

**Cause.** The reader had its own rule for what a marker vouches for, which looked one level down and passed over first listings.

**Fix.** It uses the writer's rule, for every entry that comes or changes. So `ascmhl/` stands for the folder above, even when it is new.

**Test.** `v17_*` in `studio/absences.rs`, seen to fail without the fix.
