# H3: a restore stranded the commits of a machine that joined after the backup

**Showed as** a workstation that was offline with no reason, said that it was safe to shut down, and exported nothing.

**Cause.** The hub refused it as a stranger before it could learn of the lost history, and joining needed an empty folder.

**Fix.** The hub tells a workstation that has the studio's certificate and no member's row that it was forgotten. That counts all its commits as unsent, says what to do,
and `export-queue` writes them out. `rushes join` in its own folder, with a new invitation, enrols it under its old id, so its changes return in their places.

**Rejected.** Letting the certificate alone enrol it: its user's rights were lost too, and it may have been revoked since.

**Test.** `backup::returning::h3_*`.

**Costs.** Two requests in the hub's protocol. Colleagues' changes that followed its own wait for it like for any absent workstation.
