# O176: two SMB machines of one person created one name, and the first file was replaced

**Found by** an independent test of the gateway.

**Showed.** Ann's desktop found a name missing, and her laptop saved a file there. The desktop's save replaced it unread, with no conflict or notice.

**Cause.** As in O174: a save cancelled the misses of all that Unix user's programs.

**Fix.** It cancels only those of its own `Party`.

**Test.** `clients::o176_*` in `drive`.

**Left.** A miss of a folder on the way still ends when anyone makes that folder in the same mount. This was read in the code, and not tried.

## A folder that was found missing

An independent test of release 1 showed that. Making a folder, or renaming one into place, now ends only its own party's misses.
That alone would not do: the person's record of the laptop's save was asked before the desktop's miss of the folder. A client's own miss of a folder on the way now comes first.

**Test.** `clients::o176_so_does_a_miss_of_a_folder_*`.

**Cost.** A client that once missed a folder conflicts when it overwrites a file there unread. `mkdir` now finds out who is calling.
