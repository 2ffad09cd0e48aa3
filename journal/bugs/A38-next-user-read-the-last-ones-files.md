# A38: a laptop's next user read the last one's files

**Found by** an independent test of the clients.

**Showed.** It was revoked while off, joined again for another user, and started with the hub away.

**Cause.** Only a mount that heard of its revocation forgot its keys.

**Fix.** A mount also forgets them if its view was for another user.

**Test.** `a38_*` in `studio/enrolment.rs`.

**A fault of the fix,** found by `h3_a_machine_that_joined_after_*`. It also forgot the saves that the machine remembers, so those that a restored hub had lost were never recovered. They now stay, like its queue.

**Later.** The next user could still read the queue through the mount, and export it with the remembered saves. Every project that the data folder knows is now withheld at a change of user, from the view and
from `export-queue`, until the hub says that the new user may read it, or the last user is back (`drive/src/hub/last_users.rs`). No save is dropped. The last user's rights go too.
Test: `a38_the_last_users_saves_*` in `studio/enrolment/ending.rs`.

**Cost.** After a change of user, nothing can be listed, saved or exported until the hub has answered once.

**Left.** `status` and `notices` can name the last user's paths. The account that owns the data folder can read its raw files.

**Ended** by [the rule that a data folder has one user](V19-revoked-laptop-says-ready.md), for every `join` from now on.

## Folders that had already changed user

**Found by** an independent test of release 1: such a folder named the last user's paths, and committed her saves as the new user's.

**Fix.** It does not mount while it has her queued, open or remembered saves, and keeps them. `join` takes an invitation for her, although the folder has since been another's.

**Test.** `a38_a_folder_with_the_last_users_saves_*` in `studio/enrolment/ending.rs`. It replaces the test that such saves are sent as the new user's.

**Left.** A folder that release 1 has mounted for the new user is refused only for queued saves in projects that this user may not read. If it then joins for the last user, the new one's saves go as hers.
