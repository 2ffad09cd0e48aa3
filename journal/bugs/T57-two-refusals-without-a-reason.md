# T57: two kinds of refusal have no reason in `rushes status`

**Seen.** A rename that got EIO offline, as in O123, was not listed. And the reason for a refused `ln f g` went when another program ran `cp f g`.

**Found by.** The independent check of the promises (P79).

**Cause.** The mount's `explained` lists only some errnos, and EIO is not among them. Its `refused_names` holds a folder and a name, but no process.

**Fix.** A change's EIO is listed, and a reason goes only if the process that was refused makes the name. An open to read no longer passes through `explained`, or its EIO would count as a change.

**Tests.** `truthful::refusals::t57_*`.
