# U20: a refill replaced the file that a loss of history had brought back

**Found by** the simulator.

**Showed.** A program moved `f` to `g`, the hub lost that, and the program's new `f` replaced the old with no conflict.

**Cause.** Its base at `f` was still the version that came back.

**Fix.** Once the hub has said that a rename or a deletion is lost, its process must load the old name's file before replacing it. So must the users who knew that file, if that was in the last minute.

**Test.** `u20_a_refill_does_not_replace_the_file_that_a_loss_has_brought_back`.

**Left.** After a lost rename that had become a save, such as one over another file, a refill is still an ordinary save.

**Then.** A save now remembers the name that its rename emptied. When it is lost, everyone who has a base at either name must load what is back before replacing it. So it is for a lost plain rename or deletion, and the guess that only
the mover and the last minute's users matter is gone. A rename that only made a backup was not remembered at all, and now is.

**Test.** `u20_nothing_is_replaced_unloaded_at_either_name_*`. **Cost.** A program that reloads in the moment between the loss and the hub's list of lost changes gets a needless conflict.
