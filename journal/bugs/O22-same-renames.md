# O22: the same two renames on two machines brought back old content

**Seen.** A's queued `take0` to `take1` showed the file twice once B had edited it and renamed it on to `take2`. A's
`take1` to `take2` then put the old content over B's edit.

**Cause.** A rename over a file is a save there, even when both names show one file.

**Fix.** If the source's version is in the history of the very file that it would replace, the rename has been made
already. It is only recorded there, so later saves built on it conflict.

**Tests.** `o22_*` in `crates/drive/tests/rules/refused_moves.rs`.

**Cost.** One more item in that file's history.
