# H47: after a second restore, a workstation hid its own file

**Seen.** `crowded` 202004037. After one restore, a colleague's file had the name of one that was sent again. After the next, the
first was back at the hub, and its workstation hid it. It also told its user that a deletion was awaited.

**Cause.** Losing its name was remembered as a deletion, which nobody would ever send again.

**Fix.** A file that goes while this workstation has a change to send again at its name is not remembered as deleted.
Nor is one whose save has been answered, and has not made it.

**Test.** `restored_markers::h47_*`, which was seen to fail on the notice. The seed shows the hidden file.

**What failed.** Each half alone. The first leaves the test failing, and the second the seed.
