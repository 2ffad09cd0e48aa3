# O17: two people behind one gateway replaced each other's file

**Seen.** Both found a name missing, and both saved it. The second replaced the first silently.

**Cause.** A save on a workstation ended every miss there, whichever Unix user's it was.

**Fix.** A save ends only its own user's misses, and puts every other user of that name behind. The hub takes them all for
one author, so the workstation itself says when one replaces another's file unread.

**Test.** `guard::o17_*`, `telling::o17_*`.

**Cost.** With `--allow-other`, root and a user are colleagues too.

**Found afterwards,** with two users on a real mount. A shell's first save of a new file was not recorded as its user's, so another replaced it in
silence. Deleting another user's missed save told nobody there. And `rm -r` with a copy back made no conflict, as the hub lets a workstation replace
its own saves in a former folder. All three are mended, and are in `telling::o17_*`.
