# O81: a backup's name ended in a conflict (open)

**Seen.** In two of five runs of the outside check at `f74f48c` (seeds 9202 and 9203), a deletion of `f~` became a side. Each time one workstation's write of `f`
overlapped its own save in vim's style. Nothing was lost.

**Found by.** The independent check of the promises (P34).

**Cause.** Not traced. Eleven runs at `70e28c1` and `f9381f7` did not show it, so a later fix may have caused it. Those to backups are O74 and O78.

**Left.** A simple script showed nothing on either build. No fix was tried, and there is no test.
