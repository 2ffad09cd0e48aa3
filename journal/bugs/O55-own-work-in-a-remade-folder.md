# O55: a lone user conflicted with their own work in a folder that they had made again

**Seen.** `rm -r r; mkdir r; ln -s x r/e; mv f r/e` froze `r/e`. So did a script's second command at `out/f`, if the script had read
that file before it made `out` again.

**Found by.** Two independent testers, one with a random model of a lone writer.

**Cause.** A base in a former folder counts until there is one in the new. A link, a move and half a new file set none, and a child's
save moved only those of its ancestors' bases that were in the new folder.

**Fix.** Whatever a program puts at a name supersedes what it, its ancestors and its user knew of that path in former folders, unless
a colleague may have had a file there since. So the new folder must have been made here since the mount started, and hold nothing of anyone else's.

O88's fix has since replaced that: all bases pass to the new folder, where the usual rules move them.

**What failed.** The first fix asked only whether they had missed something in the former folder. An independent tester had a colleague make the new
one, and a child's append then let an outdated editor replace their file.

**Tests.** `scripts::o55_*`.
