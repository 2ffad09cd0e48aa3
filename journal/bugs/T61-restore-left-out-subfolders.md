# T61: restoring a deleted folder left out its first subfolders

**Found by** an independent test of saves.

**Showed.** After a deep `rm -r` that took over a second.

**Cause.** `rm` opens `..` as it climbs back. That open passed for the start of other work.

**Fix.** Only a listing from the start counts, and a removal below a folder is work in it.

**Test.** `t61_a_folder_comes_back_whole_though_its_remover_climbed_back_into_it`.
