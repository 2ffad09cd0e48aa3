# O81: a backup's name ended in a conflict (open)

**Seen.** In two of five runs of the outside check at `f74f48c` (seeds 9202 and 9203), a deletion of `f~` became a side. Each time one workstation's write of `f`
overlapped its own save in vim's style. Nothing was lost.

**Found by.** The independent check of the promises (P34).

**Cause.** Not O74 or O78, which concern only links. An open file goes along with its rename, as on a local disk. So an outdated program that has `f` open while vim
renames it saves at `f~`, and rightly conflicts, but at that name. vim's deletion of `f~` joins that conflict. Random orders of one writer's and up to three vims' calls
froze `f~` in 82 of 6,000 runs of the drive's rules. In all but 3 of 20,000, the first side was a program's own save. In those three, two vims on one workstation
overlapped, and only the deletion was a side. Neither seed showed it again through mounts, so that this is what the check saw is an inference.

**Test.** `backups::known_bug_o81_*`.

**Tried, and undone.** The hub records which file a backup was made of, so it made an outdated save at `f~`, whose base was a version of `f`, a side of `f`. The test passed with
the write after vim's save. But vim then deletes that save at `f~`, where the hub has the backup. Deleting the backup removed content that the name had not shown, in `crowded`
610000559, 610018805 and 710302282 and `editing` 610015959. Not deleting it undid a confirmed deletion untold. For other names of backups the rule also failed `scripts::o65_*`,
as people work on files such as `f2`.

**Left.** The save is nowhere else, so it cannot be left out as a backup is. Dropping the deletion's side would quiet the check and leave `f~` frozen. To conflict at `f`, the
draft would have to stay at one name while its inode shows at another, in every save that vim makes over an open file. That is riskier than a conflict at the
wrong name, and was not tried in that form.
