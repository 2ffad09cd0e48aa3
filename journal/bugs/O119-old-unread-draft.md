# O119: a draft that was begun unread replaces that version once a resolve has brought it back

**Seen.** `calls` 510124875. A program began to replace a colleague's version unread. While it was open, its user came to know the name by later versions. A resolve then
chose the first version again, and the save replaced it with a notice and no conflict. It stays in history.

**Found by.** The simulator.

**Cause.** The guard is asked at a handle's first write. Nobody on that workstation knew the file then, so its base was rightly the version present.

**Left.** Nothing was tried for this order. O71 mended the one in which the other version is read before the first write. Asking again at `close` would mend this one,
but it would also change how an unread save meets a colleague's deletion.

**Test.** `come_back::known_bug_o119_*`.

**Fixed in release 2.** Before a draft that was begun unread is saved, it is asked whether its user has since read a colleague's later version. If so it has no base.
Such a save conflicted already unless the hub came back to the first version, so nothing else changes. The test is now `come_back::o119_*`.
