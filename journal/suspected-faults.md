# Suspected faults, and what came of them

| Suspicion | Outcome |
|---|---|
| Two reservations come to share one file, and the hub panics when the second ends | Not reproduced. The folder's move that would join them is refused, with a notice, as the reservations would overlap |
| 71 answered SMB saves are in no history | Not reproduced. An independent test of the gateway found all 2,667 of four runs, three of them with faults. Nine were only under `.smbdelete` names |
| SMB clients that take turns by share modes read old bytes | Reproduced, as F34 |
| Offline, SMB says that a file does not exist | Reproduced, as F35 |
| A new studio that is set up on another's bucket damages it | Not reproduced. Its store starts, and its hub is fenced |
