# O169: a new file conflicts after a moved symlink is removed

**Found by** an independent test of the core.

**Showed.** A colleague's link took the name of this desk's empty file. Offline, `mv f g; rm g; echo > g` then conflicts at `g`.

**Cause.** Not traced. The user's miss seems to go along with the rename, and to outlast the link's removal.

**Open.** No fix has been tried: `known_bug_o169_*`.
