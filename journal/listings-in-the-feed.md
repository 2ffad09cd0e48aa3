# Listings travel inside the feed

A workstation lists a folder once and then follows its changes. If the listing is a query and the
changes are a stream, the two race. A change can arrive before the listing that it follows, the
pages of a long listing hold at different positions, and after a failover the listing can come
from one replica while the feed is still on another. Each is a way to miss a version for good.

| Option | Cost |
|---|---|
| Watch, wait for the acknowledgement, then query at that position | A second round trip for every cold folder, and the client still merges pages with buffered changes |
| Watch and query on one connection, and merge in the client | The same merge, and it must start again at every failover |
| **The feed carries the listing** | A long listing delays that follower's changes behind it |

Only the third was built. A replica's view is immutable, so the follower's task watches the folder,
takes a view, sends the queued changes up to exactly that view's position, and then sends every page
from the same view. The client has nothing to merge.

Events are sorted by folder once, so a commit costs as much as its folder has watchers. The last
64 MiB of events are kept for followers that come back. That is also the only bound on a follower's
queue: one whose oldest event has left the window is dropped and starts again with a reset. A
separate limit on queue length would not have bounded memory, because one queued event keeps its
whole log entry alive.

## What went wrong

The first version woke followers and then published the new position, through a separate channel.
A follower on another core could wake, read the old position, find nothing to send up to it, and
sleep until its idle timer. `lab bench single` showed it: in half the runs a small save appeared on
the other workstation after exactly 10 s. The service's own tests missed it because a later commit
always woke the follower again. The position is now read under the lock that queues the event.

A feed that resumed was taken to need no listing, since it had missed nothing. But it covers only the
folders that it watches. One first used while the hub was away, after a restart, was answered from disk,
and the kernel kept those answers for its full minute, even past `rushes sync`. The independent check found a
colleague's file missing that way. Such folders are now listed whenever the feed returns, and the kernel
forgets a folder a second after its listing has failed. Not caching those answers at all would have been
simpler, and would have slowed every call of a day spent offline.
