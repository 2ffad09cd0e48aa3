# H35: a lost deletion was said to have come back in another order

**Showed as** a notice to check a file, in two of ten recoveries under load. The result was right.

**Cause.** A machine's removals from one folder share a mark, so that the folder's deletion follows them all. A new removal that went first counted as having overtaken the lost one.

**Fix.** Only the marks at its names count for that.

**Test.** `restored_faults::h35_*`.

**Cost.** None.
