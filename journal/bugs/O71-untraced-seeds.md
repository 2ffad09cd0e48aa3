# O71: rare seeds in which a save that should conflict commits (three are left)

**Seen.** Eleven seeds, most of them not traced, in which a colleague's unloaded content was replaced or deleted.

**Found by.** The simulator.

**Traced.** Each was replayed on a commit where it fails, with the bases printed at every change.

| Seeds | Cause |
|---|---|
| `calls` 300743584, 300684930 | O70 |
| `calls` 300763597 | O82 |
| `crowded` 310201752, 310252142 | O83 |
| `calls` 300618622, 300646042 | O85 |
| `calls` 300567989 | O94 |
| `crowded` 330010950, 310262094 | The checkers': see [the journal](../simulator.md#the-next-seeds) |
| `calls` 300665769 | The first that is left, judged from its trace alone |

**Left.**

- A program peeks at one file and moves it to a name where a colleague's other file wins. A peek at that one is then "as much as was read of the old",
  so a load, and its rewrite gives a notice and no conflict. Raising what counts as a load at every move would mend it. It would also make a program
  that only ever reads headers conflict after any rename, and the author is told as it is.
- `crowded` 400375917. An editor shares a draft with a renderer's claim on the same frame, and its save is then based on the placeholder. So it brings back
  a frame that a colleague has just deleted, with no conflict. A colleague's save still conflicts, and nothing is lost. No fix was tried.
- `calls` 400666141, found last, is not traced. Its author was told.

**Test.** `renamed_unread::known_bug_o71_*`, for the first.
