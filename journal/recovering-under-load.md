# Every recovery in the manual, under load

`hub_faults::recovering` follows each row of "Recovering, by what was lost" with real processes. Three workstations in two offices keep creating, saving, renaming and deleting, and take
turns at one file. One reservation is released and another granted in the stretch that is lost. No read may go back, and nobody else may reserve that scope. At the end all three, and a new
workstation, must show every acknowledged save, the histories in order, the one reservation with its number and end, and no conflict or alarm. The restore with no store left reads MinIO.
The workstations themselves keep running, also in the row for a power cut.

| Found | Now |
|---|---|
| A false notice that a deletion had come back in another order | Fixed ([H35](bugs/H35-false-alarm-of-another-order.md)) |
| A reservation whose release was lost shows again until its holder is back | The hub does enforce it, so the manual says so |
| No leader, once, after a kill just after a replacement | Fixed ([H40](bugs/H40-no-leader-after-a-replacement.md)) |

No run lost a save or changed an order.

## Variants of earlier fixes

| Fix | Tried | Result |
|---|---|---|
| H1 | On S3: a wrong bucket, secret, key and backup number; throttling; losing the restored hub before any store returns | Held |
| H7 | 70 flipped bits, zeroed pages and truncations in a killed replica's files | Nine undid a commit ([H37](bugs/H37-damaged-last-commit.md)). After the fix, none of 70 |
| H8 | 4,000 new folders lost to a restore, with the hub killed three times while they return | Held |
| H17 | Overriding the survivor that status favours, with the last save's author gone | Held |
| H18 | A store that freezes during a backup | It fails at once, and the next succeeds |
| H19 | A mount that starts while it reaches only followers, then reserves, releases and syncs | Held |
| H20 | Revoking by name while a replacement waits; two more replacements; starting the abandoned one | The voters end right. Of two replicas with one name, `admin revoke` took the older ([H44](bugs/H44-two-replicas-with-one-name.md)) |
| H21 | Giving `override --lost` to the learner | Held |
| H22 | A clock that jumps ahead or back while running, across a restart, and at an override | Failed, and is [fixed](bugs/H22-wrong-clock-freezes-time.md) |
| H23 | A restore onto a full disk, run again with room | Held |
| H25 | 400 entries with 120 KB of attributes each, changed offline and sent together | Held |

H24 was only read: every file that a replica opens is first dropped from the page cache.
