# U18: a workstation that was off was not told of lost history

**Showed.** Only a workstation whose own position was in the lost part said that the hub had gone back. One that had been off never knew that colleagues' work was missing.

| Option | Why not |
|---|---|
| Tell everyone at each recovery | Most lose nothing, and a warning that is usually false is ignored |
| Tell after `--backup` and `--accept-loss` | A restore from an older copy of the bucket looks whole |
| Take a recovered save for the sign | A lost rename or deletion brings none |
| Have the first workstation that notices report it | Chosen |

**Fix.** It sends `ReportLoss` at each connection, until the hub's notice arrives. The hub gives every user that notice, once for each recovery. A workstation that has told its user already does not show it again.

**Test.** `salvage::views::u18_*`, which was the known bug.

**Left.** Nobody is told until one workstation returns that had seen the lost part. Until then, an older bucket cannot be told from a whole one.
A restore now prints the time of the last change that it has, so that its administrator can tell.
