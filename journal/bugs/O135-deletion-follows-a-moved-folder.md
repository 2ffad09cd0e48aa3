# O135: a deletion followed a colleague's move of its folder

**Found by** an independent test of saves.

**Showed.** Bob ran `mv wip/cut delivered/cut`. Ann, offline, ran `rm -r wip`. `delivered/cut` went to the trash, and nobody was told.

**Cause.** Deletions and moves named a folder by its id. Only a save carried the path that its sender knew.

**Fix.** They carry the path of what they take, and wait for the sender's own moves of the folders on it. If the hub has another path, the file stays and the sender is told. A rename within the moved folder follows as a save does. A lock file made here, and a file that was never sent, carry no path.

**Test.** The three `o135_*` tests of the drive's rules.

**Cost.** A path in each queued deletion and move. A temporary file that is removed just as a colleague moves its folder stays, with a notice.

**Left, and caused by this fix.** If a colleague has only renamed a folder above, a queued `rm -r out; mkdir out` and a new render conflict on each frame, and `rm -r out; mv next out` leaves the old `out`.
Before, both went through. Nothing is lost, and their author is told. The deletion must stay, as it cannot be told from the one above; the new files then follow the folder and meet what was spared.
Basing them on the spared version would end the conflicts, but would also replace files that were moved to be kept. It has not been tried: `known_bug_o135_*`.
