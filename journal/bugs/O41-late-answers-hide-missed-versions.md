# O41: a late answer, or knowledge from elsewhere, hid a missed version

**Seen.** Each of these replaced or deleted a colleague's unloaded version with no conflict and no notice. It stayed in history.

| Seed | What happened | Fix |
|---|---|---|
| `calls` 100138858, 100350029 | A program read its workstation's queued save, which hid a colleague's later one. Nothing put it behind afterwards | Every verdict puts the name's readers behind what the mirror has there |
| `calls` 100084313 | The answer to a resolve came after an append, which was then taken for the version that the user chose | A resolve counts only while the chosen version is current |
| `crowded` 100297084 | A program's base in a former folder at that path hid what its user had missed in this one | A deletion falls back on the user |
| `calls` 100095231 | A missed version was renamed away and back, and its twin counted as the user's own side | A side that repeats the current content is no load |
| `crowded` 100297629 | A file renamed to `m.temp.wav` passed for a backup, and replaced a colleague's of that name | Only a backup with a backup's name replaces an earlier one |

**Cause.** Who is behind was settled only when the mirror changed, and from whatever it held at that moment.

**Test.** `unloaded::o41_*` and `backups::o41_*`. The tests of the twin and of the backup that is left out were not seen to fail
without their fixes. Their seeds were.

**Not a fault.** A file that is renamed to a temporary name, while its own is refilled, still counts as a backup when a colleague deletes it
(`calls` 100346118). Its author is not told, as C25 allows for backups.
