# T18: a version in history opened as empty

**Seen.** After `rushes conflicts` had shown a deletion, a version of another file opened with no bytes.

**Cause.** A version's path was made of its name and its operation, and one move is a deletion at one name and a save at
another.

**Fix.** The path also has a digest of the content.

**Test.** `truthful::each_version_in_a_history_opens_as_itself`.

**Cost.** The paths are seven characters longer.
