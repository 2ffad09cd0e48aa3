# H125: undoing a mistaken restore withdrew every later grant

**Found by** an independent test of backups, restores and upgrades.

**Showed.** The files came back and the rights did not, with no word of it.

**Cause.** A right that the mistaken history had never had counted as withdrawn.

**Fix.** When the backup of what was given up is restored, only users whose rights the mistaken history had a command about are held to it. Every restore names those who get less than its backup has.

**Test.** `h125_undoing_a_mistaken_restore_brings_back_the_rights_that_nobody_withdrew`.
