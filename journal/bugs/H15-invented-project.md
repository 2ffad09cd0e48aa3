# H15: a restore left a queue held for ever, in an invented project

**Showed as** `/recovered ID`, which a plain editor may not make, so that `sync` failed for good.

**Cause.** A save was sent again before its folder, and the workstation no longer knew where that had been.

**Fix.** The save waits for the folder's maker ([H5](H5-order-after-a-restore.md)). Each remembered change also keeps the way to its folder, so if the maker never returns the folder is made again where it was.

**Test.** `restored::h15_*`.

**Left.** Changes that an earlier release remembered have a way only if their folder is still in the view.

**Costs.** A path in each remembered change.
