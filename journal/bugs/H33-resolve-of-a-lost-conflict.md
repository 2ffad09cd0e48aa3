# H33: after a restore, a conflict that was long resolved could be resolved again

Rank 2. The audit found it.

**Showed as** every workstation reading older versions for a second, and a file's saves coming back in another order, with notices. Nothing was lost.

**Cause.** `resolve` asks the hub for a file's sides. The backup had them, though the workstation showed ten later versions. The first resolve was then refused when it returned.

**Fix.** A workstation refuses to resolve or restore a file whose lost changes it is waiting for.

**Test.** `restored_faults::h33_*`.

**Left.** A workstation that never saw those changes cannot know, nor can the console. The lost changes are then judged anew, and named to their authors.

**Costs.** If the author is gone for good, an admin must give up first.
