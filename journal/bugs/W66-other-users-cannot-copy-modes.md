# W66: with `--allow-other`, `cp -a` and `install` fail for other users (fixed but for `install`)

**How it showed.** As another Unix user, `cp -a f g` exits with "preserving permissions: Operation not permitted", and `install` leaves mode 600.

**Found by.** An independent tester of real clients.

**Cause.** They set the mode as an access list, and use `chmod` only after EOPNOTSUPP. Linux refuses a list with EPERM to anyone but the file's owner, before the mount is asked,
and every file is shown as the mounting user's.

**Fix.** Linux goes by the owner that it last heard of, and does not ask again. `cp -a`, `cp -p` and `mv` set the times just before the list, and `sed -i` the owner.
The answer to that now names its sender as the owner, and is valid for no time. So the list is refused with EOPNOTSUPP, and the next `stat` asks the mount, which names the usual owner.

**Left** (`known_bug_w66_*`). `install` changes no attribute first. Its last answer is to `fstat`, so it would have to be shown another owner than a later `stat` gives. git
records that one in its index, and would take each file that it checks out for changed. A `stat` by any program between the two calls of `cp` also still fails it, loudly.

**Test.** `mounting::w66_*`, which failed before.

**Cost.** One more request at the next `stat`, after such a user has changed an attribute.
