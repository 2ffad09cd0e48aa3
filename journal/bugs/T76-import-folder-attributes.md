# T76: a second import left out a folder's attributes

**Found by** an independent test of the commands.

**Showed.** The first had failed part way through them. The second succeeded.

**Cause.** They were copied only if the folder had none of them.

**Fix.** They are copied unless one differs.

**Test.** `t76_a_second_import_gives_a_folder_the_rest_of_its_attributes`.
