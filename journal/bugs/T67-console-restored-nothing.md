# T67: the console said "restored" of a folder that stayed in the trash

**Found by** an independent test of the console.

**Showed.** A colleague's save had revived the folder since the page was drawn.

**Cause.** The console had a plan of its own, which gave nothing for a live folder.

**Fix.** The command and the console share one plan. A form with nothing to restore is refused. The page names files that got spare names, and says if the trash has more. What a folder still lacks is one row of the trash.

**Test.** `t67_*` in `studio/console/restoring.rs`.
