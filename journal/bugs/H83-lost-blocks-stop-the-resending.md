# H83: a lost save whose blocks were gone held up good ones for ever

**Found by.** Two independent testers, of operations and of the promises.

**Seen.** The hub was restored over an older copy of the bucket. A save whose blocks had left its author's cache stayed queued for good. Later saves of that file, which were whole, never came back.
With 4,096 such saves, nothing later did.

**Cause.** [D14](D14-stuck-behind-a-lost-block.md)'s way out looked only at the queue, and not at the changes that are sent again.

**Fix.** Such a save waits for its blocks for `resend-wait-seconds`. It is then set aside on its workstation as `name (damaged, …)`, with a notice, and the rest go on.

An independent tester of that fix found that `DONE` then came back without its frames. A marker is now set aside with them. Holding it, as for a queued one, could fill the window again.

**Tests.** `restored_faults::commands::h83_*`, both of which were seen to fail.

**Left.** A sound later save of that file is a conflict, since the hub lacks its base (`known_bug_h83_*`). A third tester found that, and that later empty files and renames to a marker's name
are set aside or dropped even if the frame was rendered again. Their author is told, and no content is lost. No fix was tried.

**Limit.** If the mount restarts between a frame's being set aside and its marker's turn, which takes over 4,096 changes between them, the marker is sent.

**Cost.** If the blocks were only on a machine that is switched off, its author must rename that file once they are back. Any new empty file counts as a marker, and is set aside too. The next save of the file is a conflict, since the hub lacks its base.

**Closed.** [Salvage](../salvage.md) names such a save as lost, and gives its base to the next. See `salvage::h83_*`, among the drive's tests and the studio's.
