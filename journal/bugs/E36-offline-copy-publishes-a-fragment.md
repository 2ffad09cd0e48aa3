# E36: an offline copy from another project publishes a fragment

**Found by** an independent test of recent fixes.

**Showed.** `cp` of a partly cached file gets EIO, and what it had written becomes the version. The last save stays in history. At e083d0a1 the copy was whole.

**Cause.** Since E4's fix such a copy needs its bytes. Linux then fails in a read, of which the target's writer never hears. It should be a refused write.

**Fix.** Whenever the mount leaves a copy to Linux, the range is a gap in the target, as a refused write is, until writes have covered it.

**Test.** `e36_*`.

**Left.** A target with `O_SYNC` is saved at each write, so it keeps what was copied. A program that reads and writes for itself is not covered either: nothing ties its failed read to a target.
