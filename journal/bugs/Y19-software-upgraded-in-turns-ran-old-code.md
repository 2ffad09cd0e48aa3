# Y19: software that was upgraded in turns ran old code

**Found by** an independent test of release 1, with real pip.

## Bytecode

**Showed.** A module was replaced by one of the same size and time. Every machine but the installer's went on running the old one.

**Cause.** Bytecode stays on its machine, so the installer removed only its own.

**Fix.** When a colleague's version of `m.py` arrives, `__pycache__/m.*` goes here.

**Test.** `bytecode::y19_*` in `drive`.

**Cost.** It also goes when a folder is listed afresh, and is compiled again.

**Left.** A program that has read the old source may write its bytecode after the new one has arrived.
