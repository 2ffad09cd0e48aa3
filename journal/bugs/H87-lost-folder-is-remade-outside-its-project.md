# H87: after a restore, a lost folder was made again outside its project

**Found by.** An independent tester of the promises. 87b3e4c does it too.

**Seen.** Ann had a save queued in a new folder, which she and Bob then both deleted. After a restore it was made again as `/recovered ID`, a new project.
If she could not make projects, her queue was held for good.

**Cause.** Neither her view nor her mirror still had the folder's place, and the fallback was the top of the drive.

**Fix.** It is made in the project that its queued changes were under.

**Test.** `restored_faults::commands::h87_*`, which was seen to fail.

**Cost.** None.
