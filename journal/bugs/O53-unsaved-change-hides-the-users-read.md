# O53: an unsaved change in place hid that its user had read the file

**Seen.** `calls` 201014433. A program with no base changed part of a colleague's version, locked it and rewrote it. Its user had
read an older one, so that should conflict. It committed, with only the notice that is given once for a folder.

**Cause.** The first change put the program behind, so that it seemed to know the file, and never to have read it.

**Fix.** A program that has neither read nor saved there is held to what its user has read.

**Test.** `turns::o53_*`.
