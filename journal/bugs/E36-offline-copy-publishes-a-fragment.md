# E36: an offline copy from another project publishes a fragment

**Found by** an independent test of recent fixes.

**Showed.** `cp` of a partly cached file gets EIO, and what it had written becomes the version. The last save stays in history. At e083d0a1 the copy was whole.

**Cause.** Since E4's fix such a copy needs its bytes. Linux then fails in a read, of which the target's writer never hears. It should be a refused write.

**Open.** No fix has been tried, and it has no test.
