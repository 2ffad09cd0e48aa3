# A31: a closed project's saves were recovered into an open one

**Seen.** An independent test of recovery lost a folder's move into a closed project. A file that was saved there afterwards came back where a viewer of the first project read it.

**Cause.** A recovered save went to its folder's id, wherever the loss had put that.

**Fix.** The workstation asks the hub which folders of its lost saves are now in another project. From the first such folder down, it makes new ones at the remembered path (`drive/src/salvage/strayed.rs`).

**Test.** `salvage::folders::a31_*`, which failed without the fix.

**Left then.** By reading: a save that was still queued at the loss follows its folder, and a lost project merges with one that now has its name.

## Saves that were still queued

**Fix.** The hub already noticed a change whose sender knew its folder in another project, with no recorded move to explain that. It held it only if the sender had lost that project. From the eighth edition it refuses it otherwise.
A refused save stays on its author's workstation under a marked name, with a notice, and is sent when they rename it. That covers colleagues' queues too, and moves that an earlier release had queued.

| Option | Why not |
|---|---|
| Hold the saves | Nothing would end the hold. The move that would mend it waits behind them |
| Have the workstation ask after a loss | It must stop sending until it has the answer, and remember each save's project |

**Tests.** `crossing::a31_*`.

**Left.** The save still follows its folder if that had been in the meant project before, by a move that the hub remembers. So does that of a file which is closed only after its workstation shows the folder back in the old project.

## Open files, and folders that had been there before

**Fix.** A workstation that hears of a loss notes the project of each queued change and each open file, before its view goes back. It does so for new work too, until every folder has been listed again.
The hub refuses such a change in any other project, whatever moves it remembers. If the sender has lost that project, the change is held, as before.

Dating the hub's record of each move was the other option. Log positions are used again after a loss, and an open file would still have needed its project noted.

**Test.** `crossing::a31_nor_does_a_file_that_was_open_*`. **Cost.** If a colleague really moves a folder to another project around a loss, the saves that were open or queued in it are refused, and stay with their authors.
