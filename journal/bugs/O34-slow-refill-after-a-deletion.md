# O34: a slow delete-and-recreate missed a colleague's save and deletion

**Seen.** A program unlinked a file and wrote it again three seconds later. A colleague had meanwhile saved and deleted it. A prompt save was a
conflict, and the slow one was not.

**Cause.** A program that deleted the very version that it had was finished with the file at once, before the hub had judged that deletion.

**Fix.** A program that has loaded the file keeps its base while its deletion is queued, and for good if the hub finds the file gone already.

**Test.** `late_saves::o34_*`.

**Cost.** If two people delete one file at once, a program of the second that had read it conflicts when it makes the file again.
