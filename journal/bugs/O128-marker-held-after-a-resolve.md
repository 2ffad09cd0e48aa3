# O128: a marker stays held after the new save's conflict is resolved

**Seen.** A save was set aside as damaged. Its author saved the file again from a shell, which conflicted, and wrote `DONE`. After a resolve that kept the new save,
`DONE` was still held. It goes once the `(damaged, …)` file is deleted. Nothing is lost.

**Found by.** The independent check of the promises, on running D13's script again, which now fails. It is a regression from O112's fix.

**Cause.** `make_up_for_missing_saves` ends the wait only for a save or deletion that commits at that name. The side is none, and nor is the resolve.

**Fix.** The wait ends with that conflict, whoever resolves it. The first attempt failed after a restart, as nothing was following the folder. Now that is listed again on connecting.

**Test.** `rendering::o128_*`.
