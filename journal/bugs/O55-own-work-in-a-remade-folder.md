# O55: a lone user conflicted with their own work in a folder that they had made again

**Seen.** `rm -r r; mkdir r; ln -s x r/e; mv f r/e` froze `r/e`. So did a script's second command at `out/f`, if the script had read
that file before it made `out` again.

**Found by.** Two independent testers, one with a random model of a lone writer.

**Cause.** A base in a former folder counts until there is one in the new. A link, a move and half a new file set none, and a child's
save moved only those of its ancestors' bases that were in the new folder.

**Fix.** Whatever a program puts at a name supersedes what it, its ancestors and its user knew of that path in former folders, unless
they had missed something there.

**Tests.** `scripts::o55_*`.
