# V11: offline, a folder that had moved during an absence showed nowhere

**Seen.** A colleague moved `x/d` to `y/d` while the mount was stopped. It started, listed `x`, and went offline. Neither path led to `d`.

**Cause.** After an absence each folder is listed again only when it is used. `x` had lost the folder, and `y` had not yet gained it.
The same happened if the move came later, as the feed says nothing of a stale folder.

**Fix.** When a folder whose files are known loses its place, every stale listing is fetched again, eight at a time (`hub/seeking.rs`).
The folder's row says that it is sought, so a restart goes on with that.

**Test.** `own_view::v11_*`.

**Tried.** Keeping the folder at its old place until it is found. A deleted folder would then show again.

**Single files.** A listing cannot tell a move from a deletion, so that search would fetch the whole view at nearly every start. Instead the hub
is asked where each file is that has left, and only that folder is listed. A search that is cut short, or has over 4,096 files, takes in every
stale folder.

**Left.** The link can fail in the two round trips that this takes. The workstation then knows that the file has left, and not
whether it was moved or deleted. Showing it would bring deleted files back, and holding the news until the answer would delay the whole feed.

**Tried, and undone.** A listing from which files have gone was left unfinished, with those files still shown, until the hub had said where they were and those folders
had been listed. A lost link would then leave the earlier state. But listing `x` now waited for `y`, and with `y` slow all three of V11's tests that interrupt the search hung in
their first `ls`. So an online call would stall on a folder that it never asked for, after any absence in which a file was deleted. It also covered only
listings: a move that comes by the feed, a name that has been filled again and a marker were as before.

**Cost.** While any listing is stale, one small question for each file that a colleague removes. At most one more listing of the view for each absence.

**Last fix.** Neither answer need be given. The folder's row keeps the names that are being sought, up to 4,096. Offline they are listed, and looking one up gives EIO, so no deleted content comes back and no
program takes the file for gone. The name cannot be used until the hub is back. Showing it as a read-only file would have needed a check at every open; failing the lookup covers them all.

A marker cannot be treated so: it may have been seen before the link failed. Refusing its subfolders would stop offline work in them. So the user is told. A moved file whose name was refilled still shows nowhere.

## What was left

A fault run showed one folder nowhere for 4.5 s, on a workstation that restarted as all replicas died. That run was not repeated. Reading the code gave three ways to it, and each now has a test in `own_view`.

| Cause | Fix |
|---|---|
| The old name was listed only offline. A hub that is connected and has no leader fails a listing sooner than that | It is listed from the first unanswered request. The search is made again every second, and no longer only at the next connection |
| The kernel was not told when the old name came back, and kept its answer | The folder is invalidated then, and when the search ends |
| A file had moved to a new folder inside a stale one, and nothing was listed | A folder that is not in sight makes the search take in every stale one |

A moved file whose name was refilled can be shown nowhere, as its old name is taken and its new one unknown. Its user is now told, once for each folder and outage.
