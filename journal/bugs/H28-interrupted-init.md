# H28: an interrupted `init` or restore could not be run again

**How it showed.** The folder "already holds a hub replica" for one command, and "belongs to no studio" for the other.

**Cause.** The replica's files are made before the enrolment, and nothing told half-made ones from a real replica's.

**Fix.** A file `unfinished` marks the folder until the enrolment is saved. With the mark the command starts afresh. Without it nothing is removed,
and the refusal says to name an empty folder.

**Test.** `backup::restorable::an_init_that_was_killed_can_be_run_again_and_never_erases_a_replica`.

**Cost.** Two more syncs in each command.
