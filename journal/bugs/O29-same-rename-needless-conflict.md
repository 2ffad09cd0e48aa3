# O29: the same rename on two machines ended in a needless conflict

**Seen.** Two machines renamed one file over another. After a resolve kept the current file, a program that had read
exactly that content got a conflict.

**Cause.** Each rename made an operation of its own, so one content had two ids.

**Fix.** A base also counts if it was recorded after the current version and has the same content. An earlier
version with that content is still outdated.

**Tests.** `o29_*` in `crates/drive/tests/rules/racing_names.rs`.

**Cost.** A search of the file's history for each outdated save.

**Later.** That let a program replace work that it had only renamed (`calls` 640046490 and 630543920). Refusing every side as a base mended
those and brought this bug back. A side now counts if the save proves that it was loaded.
