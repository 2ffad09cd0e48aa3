# W21: A descriptor that only read changed under its reader

**How it showed.** A program opened a file to write, closed it unwritten, and opened it to read. It saw another
program's later save.

**Cause.** Until the release, its process was still given the draft, unless the draft had been changed and saved.

**Fix.** A process reads the last save as soon as it has closed its writer and that has nothing unsaved.

**Test.** `writers::w21_*`.

**Cost.** None.
