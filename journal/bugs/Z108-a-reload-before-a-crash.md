# Z108: a reload just before a crash is forgotten

**Found by** an independent tester who checked a record of requests against every promise. Release 1 has it too.

**Showed.** A program read a colleague's version, the mount crashed a moment later, and the program's honest save then conflicted.

**Open, and not tried.** Both contents are kept. It has no test in the repository.
