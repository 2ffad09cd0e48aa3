# H124: imported files were recovered under hidden names

**Found by** an independent test of backups, restores and upgrades.

**Showed.** Each clip came back as `.rushes-import-HASH (recovered, …)`.

**Cause.** A lost save came back beside the name that it was made under, and its rename was only listed.

**Fix.** A save under a hidden or temporary name follows its lost rename within its folder.

**Test.** `h124_a_save_under_a_hidden_name_comes_back_beside_the_name_that_it_was_given`.
