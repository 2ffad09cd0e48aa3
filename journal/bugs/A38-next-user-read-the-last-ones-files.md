# A38: a laptop's next user read the last one's files

**Found by** an independent test of the clients.

**Showed.** It was revoked while off, joined again for another user, and started with the hub away.

**Cause.** Only a mount that heard of its revocation forgot its keys.

**Fix.** A mount also forgets them if its view was for another user.

**Test.** `a38_*` in `studio/enrolment.rs`.

**Left.** Folders' names show until it is online.

**A fault of the fix,** found by `h3_a_machine_that_joined_after_*`. It also forgot the saves that the machine remembers, so those that a restored hub had lost were never recovered. They now stay, like its queue.
