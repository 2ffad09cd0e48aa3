# Y5: one open file kept a moved folder at its old path

**Found by** an independent test of release 1.

**How it showed.** A render node read old files from a folder that had been replaced. Outsiders read a closed project's new files at a colleague's desk. New files went into another project than their path's.

**Cause.** A folder that leaves the listed part of the tree is kept in place while it holds work. Nothing asked where it had gone, and it came before whatever the hub had at that name.

**Fix.** The desk asks the hub where the folder is, and lists the way there. One that is deleted or hidden stays, and shows as `NAME (unsent, …)` once something else has its name.
If the hub cannot be asked, it takes no new names. Colleagues are never shown it.

**Test.** `kept_folders::y5_*` and `desks::y7_*` in the drive's tests.

**Wrong guess.** New names could wait for the hub's answer. But a call by the old path would then go on in the new project, which is A42 again.
So for those few round trips they are taken, and the hub keeps them in the project that their path was in.

**Loops.** A folder that is kept because two moves would close a loop gives up its name too (`y5_nor_does_one_*`, which failed before). Its author's save then shows under the spare name, which `own_view::v2_a_refused_*` now expects.

**Cost.** A question and a listing for each level of the new path that was not listed.
