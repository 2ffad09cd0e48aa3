# T47: a pin did not return to its folder when that was restored

**Found by.** An independent tester of the fix for T37, which caused it.

**Seen.** A pinned folder was deleted, and a program made another at its name. That was moved aside, and the first restored.
The pin stayed on the second, and the first gave EIO offline.

**Cause.** A pin moved for good to whatever took its name.

**Fix.** A pin keeps its own file, as a warm order does, and is for the name only while that file is in the trash.
Its row also says what last had the name, so that it needs no hub to find that.

**Not chosen.** Pinning both. A folder that is moved aside and made again every night would fill the cache.

**Test.** `warming::a_pin_returns_to_its_folder_*`, which was seen to fail.

**Cost.** While its file is in the trash, each review of a pin asks the hub one question.
