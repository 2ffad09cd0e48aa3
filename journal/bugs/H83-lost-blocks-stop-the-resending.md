# H83: a lost save whose blocks were gone held up good ones for ever

**Found by.** Two independent testers, of operations and of the promises.

**Seen.** The hub was restored over an older copy of the bucket. A save whose blocks had left its author's cache stayed queued for good. Later saves of that file, which were whole, never came back.
With 4,096 such saves, nothing later did.

**Cause.** [D14](D14-stuck-behind-a-lost-block.md)'s way out looked only at the queue, and not at the changes that are sent again.

**Fix.** Such a save waits for its blocks for `resend-wait-seconds`. It is then set aside on its workstation as `name (damaged, …)`, with a notice, and the rest go on.

**Test.** `restored_faults::commands::h83_*`, which was seen to fail.

**Cost.** If the blocks were only on a machine that is switched off, its author must rename that file once they are back. The next save of the file is a conflict, since the hub lacks its base.
