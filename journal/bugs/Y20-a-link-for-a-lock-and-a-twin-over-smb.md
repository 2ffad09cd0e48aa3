# Y20: a lock that was taken by a link stayed for good, and an SMB save landed on a twin

**Found by** an independent test of release 1, with `lockfile-create` and `smbclient`.

**Showed.** With `--links copy`, a program linked its file to `index.lock`, saw two inodes, gave up and left the lock. And in a case-sensitive project, deleting `A.txt` and creating it overwrote `a.txt`.

**Cause.** A link is a copy. And Samba looks for a missing name in any case, so the mount saw an ordinary save of `a.txt`.

**Fix.** A link to a lock's name gives EXDEV. A client's save of a file is refused with a reason if its person has just found that name missing in another case.

**Tests.** `pipelines::n9_a_link_*`, and `case_sensitive::y20_*` in `drive`.

**Cost.** That client cannot make `A.txt` again while `a.txt` exists, and a change to `a.txt` is refused for five seconds after such a miss. `cp -al` fails at a file such as `yarn.lock`.
Each change by a client in such a project reads the folder's bases, which was not timed.

**Deleting the missing name once more** deleted its twin, and renaming it moved that. Both are now refused in the same way (`y20_nor_*`), so a client must wait five seconds between deleting two twins.

**Left.** After those five seconds the mount cannot tell which name was meant, but Samba looks for it anew at each request.
