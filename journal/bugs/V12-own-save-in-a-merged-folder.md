# V12: offline, one's own queued save gives EIO once its folder has merged

**Seen.** Once, in the promise check at seed 8200. A renderer had made a shot's folder offline, as had a colleague. Its uplink came back for
0.4 s. Then `stat` of the frame that it had just saved gave EIO. The frame reached the hub when the link returned.

**Found by.** The promise check.

**Cause.** A folder needs no listing while its creation is queued. Once the hub has merged it into a colleague's, it is that folder, which was never
listed here. If the link goes before the listing comes, `Drive::visit` refuses every call in it. The record fits this, but does not show the merge itself.

**Fix.** A folder that was made here keeps a listing of what was known in it, merged or not. Online it is listed before its next use.
Offline it shows this workstation's work, as it did before the merge, and a name that the colleague has used too conflicts as usual.

**Tests.** `own_view::v12_*` in the drive's rules.
