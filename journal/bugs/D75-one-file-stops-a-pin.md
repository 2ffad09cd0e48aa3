# D75: one unreachable file stopped a pin following all the others

**Found by.** An independent test of reading.

**Showed.** While a render was stranded in another office, a pinned project's new version was never fetched.

**Cause.** A review stopped at its first error, or as soon as the scope was larger than the cache.

**Fix.** Each file is met by itself, small ones first, and those that fail are named. A pin that outgrows the cache follows the files that fit. A cut's unreadable movie stops no other.

**Test.** `d75_*` in `studio/readiness.rs`. The test of an outgrown cache was seen to fail without the fix; the other was not run without it in its final form.

**Cost.** A pin that has outgrown the cache may fill it.

**Later.** Automatic warming still gave up a folder at its first error. It now stops only for want of room, the store or the hub. `d75_automatic_*` was seen to fail without that.
