# O179: a save through a scratch folder left a colleague's rename behind

**Found by** an independent test of the core.

**Showed.** Offline, a program parked `f.hip` in `f.hip.sb-…/` and put a new one in its place. A colleague had renamed the file. That kept its old content, and nobody was told.

**Cause.** Whether the old file had got a lasting name went by its name alone, and not by its folder's.

**Fix.** A temporary folder that is beside the file and named after it is no lasting place. With any other folder the save still stays, and its sender is told, as in O157.

**Test.** `o179_a_save_through_its_scratch_folder_follows_a_rename`.
