# H51: after a restore, a large folder could be listed again for ever

**Found by.** The author of the fix for H48, by reading.

**Seen.** Only in the drive's rules. A folder of several pages had a file that nobody would bring back, and calls in it never stopped waiting.

**Cause.** The hub's answer about the file came before the last page, and asked for a new listing. The folder stayed in doubt until one was whole, so that listing doubted the file again.

**Fix.** A file on which the hub has been believed since the loss is in no more doubt.

**Test.** `restored_faults::retimed::h51_*`, which was seen to fail.

**Cost.** None.
