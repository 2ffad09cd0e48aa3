# D36: a cache forgot its copies while their disk was away

**Seen.** Two holders of an unarchived render had their caches unmounted for half a minute, after its other two were destroyed. With
the disks back, the render was neither readable nor archived. Pinned files stayed unreadable offline in the same way.

**Cause.** Any failed read counted as a damaged copy, which was forgotten until the next start, and deleted if that worked.

**Fix.** After a failed read, the cache reads its own id from the disk. If that fails too, the disk is away: the copy stops counting,
and its file is left alone. Such copies are taken back within a second of the id's return. The cache makes its folders again only if they
were deleted. It used to make them in the bare mount point too, and vouch for copies that the disk's return then covered.

**Test.** `copies_that_went_with_their_disk_come_back_with_it` in `cache`. Chaos unmounts caches.

**Cost.** A cache whose folder has been moved keeps nothing until it is back, or the mount restarts.
