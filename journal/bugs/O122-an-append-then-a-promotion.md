# O122: an unread append and a promotion let a tool bury a colleague's file

**Seen.** Ann appended, unread, to Bob's `n/f`. A tool that had read `d/f` ran `mv d o; mv n d`, and then deleted or replaced `d/f`. Nobody was told. It stays in the trash, or in history.

**Found by.** An independent tester of O108's fix. It is older than that.

**Cause.** Her append made the version her own, and a mover is spared at its own user's files (O99). That hid that her user had never loaded Bob's.

**Fix.** No program is spared at a file where its user is behind, so the save is a conflict. A deletion after such a peek asks whether the user is behind too, and Bob is told.

**Tests.** `swept::o122_*`, which were both seen to fail.

**Cost.** None.
