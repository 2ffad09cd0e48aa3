# V11: offline, a folder that had moved during an absence showed nowhere (partly fixed)

**Seen.** A colleague moved `x/d` to `y/d` while the mount was stopped. It started, listed `x`, and went offline. Neither path led to `d`.

**Cause.** After an absence each folder is listed again only when it is used. `x` had lost the folder, and `y` had not yet gained it.
The same happened if the move came later, as the feed says nothing of a stale folder.

**Fix.** When a folder whose files are known loses its place, every stale listing is fetched again, eight at a time (`hub/seeking.rs`).
The folder's row says that it is sought, so a restart goes on with that.

**Test.** `own_view::v11_*`.

**Tried.** Keeping the folder at its old place until it is found. A deleted folder would then show again.

**Left.** A single file or an empty folder starts no search (`known_bug_v11_*`). A listing cannot tell its move from a deletion, so nearly every start
would fetch the whole view. The link can also go in mid-search. Offline, the new folder then shows what it held before the absence.

**Cost.** At most one more listing of the view for each absence.
