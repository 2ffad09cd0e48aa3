# O143: a program in a merged folder read old files

**Found by** independent tests of saves and of the clients.

**Showed.** After two machines had made one folder, a program standing in it read replaced files by relative paths, saved into the wrong subfolder, and had no `getcwd`. A watch there heard nothing.

**Cause.** The merge gave the name the other folder's node. The kernel was told of changes only under that one.

**Fix.** The node that had the name goes on showing the merged folder. Names are invalidated under every node that the folder has had.

**Test.** `o143_a_folder_that_merges_keeps_its_node_and_is_kept_fresh`.

**Left.** If a program stood in the colleague's folder too, before they renamed it to the shared name, it reads fresh files, but its watch hears nothing.
