# O151: a second Unix user conflicted at an empty name

**Found by** an independent test of saves.

**Showed.** One user found a name missing, another wrote it and renamed it away, and the first's new file conflicted.

**Cause.** Any removal on a workstation was taken for the first half of a save by everyone who had missed the file.

**Fix.** A removal does not bind the misses of other users.

**Test.** `needless::o151_*`.
