# O28: a conflict at a backup's name blocked later saves

**Seen.** After two people saved one file offline, `notes.txt~` or `shot.blend1` had a conflict of its own, and
every program that makes that backup got EBUSY.

**Cause.** A rename was a backup only if the name was refilled within two seconds. And removing a backup that had
been left out counted as deleting the colleague's.

**Fix.** The hub knows a backup by its two names, however slow the save, and lets it replace an earlier backup of
that file. An outdated deletion does nothing if the file there is a backup, or if the version that it saw was
refused.

**Tests.** `o28_*` in `crates/drive/tests/rules/sibling_names.rs`.

**Cost.** A slow rename onto someone's real work at such a name is still a conflict, as it must be. The simulator's
checker now allows a backup over an earlier backup, and nothing else.

**Found afterwards.** A slow rename carries a colleague's newer save to the backup's name, and deleting the backup then conflicted
there too. It now goes to the trash if the save's own conflict shows that version. `late_saves::c11_removals_*` expected the second
conflict, and was changed.

**Left.** The deletion still conflicts if it overtakes the save's upload. So does a slow rename onto a backup's name that holds a
colleague's save which an earlier slow rename carried there.
