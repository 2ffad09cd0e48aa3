# E23: restoring an expired folder brought back its marker alone

**Found by** an independent test of retention and purging.

**Showed.** `rushes restore FOLDER` succeeded with `DONE` and no frames.

**Cause.** It planned from the trash, which leaves expired files out. Empty files and folders have no blocks, and do not expire.

**Fix.** The hub names the folders whose files have expired or been forgotten. The command and the console refuse to restore those.

**Test.** `e23_a_folder_whose_frames_have_expired_or_been_forgotten_is_not_restored`.
