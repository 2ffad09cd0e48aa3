# O13: a save in a new folder got the old folder's bytes

**Seen.** One user ran `mv out out_v1; mkdir out`, saved a large `out/shot.mov`, and touched `out_v1/shot.mov` while
it uploaded. The small file became current in `out`.

**Cause.** A save in a folder that replaced another is also judged against the old one, where the sender's own later
save counted as missed.

**Fix.** Versions that the sender alone has made there since the base are not missed. They stay in the old folder,
so nothing is buried.

**Tests.** `o13_*` in `crates/drive/tests/rules/refused_moves.rs`.

**Cost.** None in speed. Ordering the two saves in the queue would have made a small save wait for a large one, and
missed a file that was still open.
