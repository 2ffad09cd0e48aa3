# U2, U33: six rare seeds of the simulator

**Found by** sweeps of the simulator.

**Showed.** Unread work went untold in `calls` 820010944, 830015054, 830073854 and 830079559. A version was taken away unloaded in `calls` 910013985 and `crowded` 910012541.

**Cause.** 

| Seed | Cause |
|---|---|
| 830015054, 830073854 | The checker. The last step was the owner's own, and it blamed another user who had earlier taken a copy at another name |
| 820010944, 830079559 | The checker. The work left its last name, which ended in `.tmp`, while a backup had it. It overlooked that notice, and asked for one when the backup went |
| 910013985 | A file passed through a name, and left there how little had been read of it. A peek at a later file then counted as a load |
| 910012541 | A move back to a name was refused. A program that had appended there took the empty name for a colleague's deletion |

**Fix.** Falling behind again keeps the most that was read. A refused move back counts as this workstation's emptying of the name. For the checker, see [U3](U3-owners-checker.md).

**Test.** `traced::*`. The last two failed before their fixes. The others show that the owner is told, and always passed.
