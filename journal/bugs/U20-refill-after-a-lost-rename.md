# U20: a refill replaced the file that a loss of history had brought back

**Found by** the simulator.

**Showed.** A program moved `f` to `g`, the hub lost that, and the program's new `f` replaced the old with no conflict.

**Cause.** Its base at `f` was still the version that came back.

**Fix.** Once the hub has said that a rename or a deletion is lost, its process must load the old name's file before replacing it. So must the users who knew that file, if that was in the last minute.

**Test.** `u20_a_refill_does_not_replace_the_file_that_a_loss_has_brought_back`.

**Left.** After a lost rename that had become a save, such as one over another file, a refill is still an ordinary save.
