# U3: the owners' checker excused too much

**Found by** a review of the tests.

**Showed.** It took any past taker's load on a machine for that of the user who made the change, a notice about any file for the one that was lost, and a load at any later time for taking work over.

**Cause.** It did not know whose step it was judging.

**Fix.** A save is its writer's, or its renamer's; a deletion its last remover's; a resolve its asker's. Four guesses about hidden names went with that. A notice must be of a file that held the work. An heir must have loaded it before the hub showed their version.

**Test.** The seeds of `calls`, `crowded` and `editing`, and the planted bugs.

**Left.** If two users have put the same content at one name, the load of either counts. Any name that ends in `1` or `.tmp` still counts as a backup's, and salvaged work is excused for ever.
