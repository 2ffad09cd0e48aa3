# O176: two SMB machines of one person created one name, and the first file was replaced

**Found by** an independent test of the gateway.

**Showed.** Ann's desktop found a name missing, and her laptop saved a file there. The desktop's save replaced it unread, with no conflict or notice.

**Cause.** As in O174: a save cancelled the misses of all that Unix user's programs.

**Fix.** It cancels only those of its own `Party`.

**Test.** `clients::o176_*` in `drive`.

**Left.** A miss of a folder on the way still ends when anyone makes that folder in the same mount. This was read in the code, and not tried.
