# D45: a copy of another office's render was set aside as damaged

**Found by.** An independent tester of saves and faults.

**Seen.** One office committed a render LAN-first, and was cut off for 45 s. Another renamed it over a file, and wrote a new file at the old name. The
render never reached its new name: it became a local `(damaged, …)` file.

**Cause.** The fix of D14 took any block that was missing for 15 s as lost.

**Fix.** Those 15 s begin only once the hub says that all that the save is built on has been archived. Until then it waits, for a day.

**Test.** `stores::lost_blocks::a_copy_of_an_unarchived_render_*`, which was seen to fail.

**Cost.** Later saves at those names wait too. If that office's holders are destroyed, they wait a day from the mount's last start. A save whose blocks are
really lost still gives way to one at a name that it has left, since that one would wait for ever.
