# H38: after a restore, a deleted file reappeared and a live one vanished for a moment

**Seen.** About one seed in 15,000, in a folder with one writer: `editing` 100157662, and `crowded` 100462443 and 100464195.

**Cause.** The feed tells only how a batch ends. A file that was made and removed in one batch never reached the mirror, so nothing
doubted it when its making was sent again before its removal. And a listing from just before a lost file returned was believed once
the wait for that file had ended.

**Fix.** While a workstation has a change to send again at a name that it saw empty, it ignores what the hub has there, and then
lists the folder again. The end of a wait supersedes any listing that is on its way, and a superseded listing removes nothing.

**Test.** `restored_markers::h38_*`.

**Cost.** A colleague's new file at such a name shows only once that change is back. A folder is listed once more after its lost
files have returned.

**Limit.** Other workstations can still see such a passing file until its author has sent the rest.
