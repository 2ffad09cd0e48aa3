# O134: a new file overwrote the one that a colleague had moved away

**Found by** an independent test of saves.

**Showed.** Bob moved `mix.wav` to `approved/`. Ann, offline, ran `mv mix.wav done/; cp new.wav mix.wav`. Her file replaced the approved one, and nobody was told.

**Cause.** A refill took back any rename of the last two seconds, by any process. The rename became a copy, and the new file an edit, which follows a rename.

**Fix.** A rename is taken back only if it is to a backup's name, to a temporary one, or by its own process to a longer form of the name in that folder. A refill follows a colleague's rename only if its process, or an ancestor, emptied the name.

**Test.** The two `o134_*` tests of the drive's rules.

**Cost.** After a move to a lasting name, colleagues can find the old name empty until its new file arrives.
