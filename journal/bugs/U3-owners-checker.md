# U3: the owners' checker excused too much

**Found by** a review of the tests.

**Showed.** It took any past taker's load on a machine for that of the user who made the change, a notice about any file for the one that was lost, and a load at any later time for taking work over.

**Cause.** It did not know whose step it was judging.

**Fix.** A save is its writer's, or its renamer's; a deletion its last remover's; a resolve its asker's. Four guesses about hidden names went with that. A notice must be of a file that held the work. An heir must have loaded it before the hub showed their version.

**Test.** The seeds of `calls`, `crowded` and `editing`, and the planted bugs.

**Left.** If two users have put the same content at one name, the load of either counts. Any name that ends in `1` or `.tmp` still counts as a backup's, and salvaged work is excused for ever.

## It blamed the wrong Unix user

**Showed.** Four of the seven failing seeds from 730,000,000 named a user who had done nothing to the work.

**Cause.** A resolve was put down to the machine's last asker about that work, though an earlier request was being decided. And a save was put down to whoever had renamed its file, though that rename had brought the old version and the rewrite along together.

**Fix.** A resolve or a restore belongs to the user who made that very request, by its id. A rename counts against a piece of work only if the renamed file did not hold that work. Both swap one suspect for another, so nothing new is excused.

**Not chosen.** Taking the users from the operation's own proof would be exact, but the checker would then believe the drive that it checks. Accepting either the renamer or the writer would have passed the seeds too, and loosened it.

**Test.** `crowded` 730002369, 730002977, 730005239 and 810004030, and `editing` 730003007, pass with no change to the product. Every planted bug is still caught.
