# O25: renames committed after their reservation had ended

**Seen.** After a reservation was broken, its holder's queued renames were applied, even one that brought in a new
file.

**Cause.** Moves never looked at whether they were late.

**Fix.** A late move of a file or folder is refused, and its author told. A rename over a file is a save, and was a
conflict already.

**Tests.** `o25_*` in `crates/drive/tests/rules/refused_moves.rs`.

**Cost.** A new refusal, `ReservationEnded`. Late changes of attributes, and new empty folders, still apply.
