# O131: a crash puts a renamed file's content at its old name too

**How it showed.** A program renamed `f` to `g`, and the mount was killed as it opened a new `f` a second later. Both then had the old content, with a notice.
On a local disk `f` would be empty or missing. Nothing is lost. 87b3e4c does the same.

**Found by.** The independent check of the promises, seed 14001. Seed 15003 showed it after an unlink.

**Cause.** A rename and a prompt new file at the old name are taken for a save with a backup, and a save that is cut short leaves the file at its last save.

**Why it is left.** Nothing was tried. An editor's save makes the same calls, and there the last save must stay. Only the new name could tell them apart,
and a program that keeps its old version under an unlisted name would then lose the file from its own name.

**Test.** `restarting::lone_writer::limit_o131_*`.

**Challenged again,** by a model that did not write the argument. Could the old content stay away if the new file is still empty? An editor's is empty too, between its `open` and its first write, and that is when its file most needs to stay. Both contents are kept and the user is told. It holds.

**Narrowed** by [O134](O134-new-file-follows-a-colleagues-move.md): a move to a lasting name stays a move (`o131_a_move_to_a_lasting_name_outlasts_such_a_crash`). It is left after an unlink, and after a rename to a name such as `f.in`.

**Now a limit in the manual.** `limit_o131_*` in the drive's rules runs a save and a new file through the same calls. A crash leaves the old content at both names, and tells.
