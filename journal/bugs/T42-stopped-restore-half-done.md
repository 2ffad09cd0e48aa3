# T42: a stopped `restore` stayed half done, and could not be run again

**Seen.** After Ctrl-C, or the hub's death, about 400 of a folder's 3,000 files were back. A second `restore` said that it was not in the trash. A stopped `release` never released.

**Found by.** An independent tester of the commands.

**Cause.** The mount dropped a command when its caller hung up. And the folder comes back first, which erased the record of what had been deleted with it.

**Fix.** `restore` and `resolve` run to their end once this workstation's saves are sent, and `release` and `unwarm` always do. Before that the first two have changed nothing, and stop:
left waiting, they could undo work that is done hours later. The hub keeps the deletion that a folder was restored from, so a second `restore` brings what is still in the trash of it.

**Mended in review.** A second tester found that a `release` that was left waiting then ended a reservation that had been renewed since. A `reserve` of the scope now calls it off.
A second `restore` also brought back a file that the first had rightly left, once its successor had gone. It now takes only what its name last held.

**Tests.** `truthful::stopping::t42_*`.
