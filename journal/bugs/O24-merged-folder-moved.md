# O24: moving a merged folder took a colleague's files

**Seen.** A made and moved `export` offline. B had made `export` too, and B's files left for another project with
nobody told.

**Cause.** The queued move followed the merge to the folder that both now shared.

**Fix.** The move keeps the id that its folder was made under. The hub refuses it, and tells its author, if the
folder holds anything from another machine.

**Tests.** `o24_*` in `crates/drive/tests/rules/refused_moves.rs`.

**Cost.** The mover's files stay in the shared folder until they are moved again.
