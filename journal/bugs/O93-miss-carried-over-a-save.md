# O93: a miss at a file's old name freed its renamer's children

**How it showed.** `calls` 400143848. A program that had once found `k` missing renamed it over `f`. After a colleague's save of `f`, its child replaced
that with at most a notice.

**Found by.** The simulator.

**Cause.** The miss was carried over the program's record at `f`. An ancestor that has only missed a file does not speak for its children.

**Fix.** A carried miss moves the base, and leaves the record saying that the program has had the file.

**Test.** `renamed_unread::o93_*`.
