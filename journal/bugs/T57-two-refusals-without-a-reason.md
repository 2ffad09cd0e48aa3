# T57: two kinds of refusal have no reason in `rushes status` (open)

**Seen.** A rename that got EIO offline, as in O123, was not listed. And the reason for a refused `ln f g` went when another program ran `cp f g`.

**Found by.** The independent check of the promises (P79).

**Cause.** The mount's `explained` lists only some errnos, and EIO is not among them. Its `refused_names` holds a folder and a name, but no process.

**Left.** Listing a change's EIO, and remembering who was refused, would mend them. Nothing was tried, as they were found after the last change to the product.

**Tests.** `truthful::refusals::known_bug_t57_*`.
