# Y19: software that was upgraded in turns ran old code

**Found by** an independent test of release 1, with real pip.

## pip

**Showed.** Ann, Bob and Ann upgraded one package. Her second upgrade exited 0, but every module conflicted, so everyone ran Bob's.

**Cause.** pip compiles what it installs. That read made her user a reader, and [publishing in turns](../../docs/semantics.md) is only for one who has only written.

**Fix.** A process that reads back what it has itself written, and had never read there, leaves its user a publisher. Nothing else goes by that mark.

**Test.** `publishing::y19_*` in `drive`. The simulator's checker makes the same exception.

**Too wide at first.** In 7 of the first 20,000 fresh seeds of `editing` and `crowded`, an editor had loaded its own save, and another then saved in Blender's style over a colleague's version. `scene1` is a number, so it passed for a publisher.
Reading back no longer counts where a file goes to such a name (`y19_an_editor_*`). The checker was not changed for that.
Nor does it count for a process that had missed a version, and so may only have added to that (`calls` 2000080062).

**Left.** If another program of hers has read the old module, as an import without bytecode does, her next upgrade still conflicts. So does one with `--target`, which deletes and then copies (Z125).
Both make the calls of an outdated copy by someone who has had the file, so letting them through would replace work.

## Bytecode

**Showed.** A module was replaced by one of the same size and time. Every machine but the installer's went on running the old one.

**Cause.** Bytecode stays on its machine, so the installer removed only its own.

**Fix.** When a colleague's version of `m.py` arrives, `__pycache__/m.*` goes here.

**Test.** `bytecode::y19_*` in `drive`.

**Cost.** It also goes when a folder is listed afresh, and is compiled again.

**Left.** A program that has read the old source may write its bytecode after the new one has arrived.
