# H33: after a restore, a conflict that was long resolved could be resolved again

Rank 2. The audit found it.

**Showed as** every workstation reading older versions for a second, and a file's saves coming back in another order, with notices. Nothing was lost.

**Cause.** `resolve` asks the hub for a file's sides. The backup had them, though the workstation showed ten later versions. The first resolve was then refused when it returned.

**Fix.** A workstation refuses to resolve or restore a file whose lost changes it is waiting for.

The hub does too, for every caller and so for the console, once any workstation has recalled a later state of the file (`ledger/src/apply/awaited.rs`).
Since the only ones who know may be away, it also refuses to resolve a conflict from before the loss for ten minutes, or until every workstation that has ever sent a change has been back, and quiet for three seconds.
After that a lost resolve is judged anew and named to its author, like any change that has been waited for in vain.

**Tests.** `restored_faults::commands::h33_*`.

**Costs.** Old conflicts stay frozen for up to ten minutes after a restore. If the author is gone for good, an admin must give up first.
