# O12: work that followed a refused move replaced what was not moved

**Seen.** Offline `mv cut old; mkdir cut; echo > cut/index`, while a colleague made `old`: the two `cut`s merged,
and the archived `index` was replaced. A file's refused rename, and a new file at its name, did the same.

**Cause.** The hub refused the move and forgot it. Later changes from the same queue assumed that the name was
empty.

**Fix.** A refused move leaves a row at the name, for that machine. Its new folder there takes a spare name instead
of merging, and saves in it are not led back by their path. Its refill of a file's name is a conflict.

**Tests.** `o12_*` in `crates/drive/tests/rules/refused_moves.rs`.

**Cost.** One hub row for each name that a machine failed to move. The new folder is `cut (user)`, and its author is
told.

**Found afterwards.** The row outlived the news of the refusal, so the next save of a file with a temporary name, such as
`mix.temp.wav`, was a needless conflict. It now binds only a sender that found the name empty.
