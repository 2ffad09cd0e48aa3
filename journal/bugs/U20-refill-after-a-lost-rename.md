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

**And then.** That held back too many: 17 seeds in 200,000 had a needless conflict, mostly of a lone writer whose base was its own later save.
A base now notes the first rename or deletion at its name since its owner had the file. If there is none, or it is still queued, the owner has had the file after every lost move, and is spared.

| Option | Why not |
|---|---|
| Spare only bases that are queued saves | At least three of the 17 had read a committed version, after the lost move |
| One bit, for any move since | A queued move would set it, so a save in two steps would still conflict |
| Note the last move, and hold back if that is lost | A later, queued move would hide a lost one |
| Compare the times of the read and the move | Clocks jump, and each read would write a row |

**Test.** `traced::crowded_820113344_*`. **Cost.** About 25 bytes on each base at a name that has been renamed from or to.
