# W61: what had been removed was read again while a new file at its name was open

**How it showed.** After `mv a.log batch`, a logger made `a.log` again and kept it open. `cat a.log` gave the rotated lines. `rm f; flock f sed -i … f` saved the deleted content again.

**Found by.** An independent tester of real clients.

**Cause.** A creation within two seconds takes the removal back, so that colleagues get one version. Other programs here then read the last save, as during any rewrite.

**Fix.** That holds only where the steps may be one program's save: the creator or an ancestor emptied the name, and it is not opening to append. Any other such file reads on its own
workstation as a new one does. What colleagues get has not changed.

**Test.** `refilling::w61_*` in the drive's rules, which failed before, and `writers::w61_*`.

**Limit.** A program that renames its own log away and opens the next without `O_APPEND` makes the calls of an editor's save, whose readers must not get half. The manual says so.
