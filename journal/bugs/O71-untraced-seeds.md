# O71: rare seeds in which a save that should conflict commits (fixed)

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
| `calls` 300665769 | The first below, judged from its trace alone |

**The last three.**

- A program peeked at one file, and moved it to a name where a colleague's other file won. A peek at that one was then "as much as was read of the old", so a load.
  Now, once what it read is the side of two creations, it must read half of the other. Raising the measure at every move would have made a program that only reads
  headers conflict after any rename.
- `crowded` 400375917. An editor shared a draft with a renderer's claim, and its save was then based on the placeholder. So it brought back a frame that a colleague
  had just deleted. A draft that both have open now keeps its base when the claim is sent.
- `calls` 400666141. A program opened a version unread, loaded a later one by its path, and wrote through the old handle. A resolve then chose the first version again,
  and the save replaced it with only a notice. Such a write now has no base.

**Tests.** `o71_*` in `renamed_unread`, `rendering` and `come_back`.
