# H39: after a restore, a file or folder that the hub had stayed hidden

The simulator found both ways, each in about one seed in 50,000.

| Cause | Fix |
|---|---|
| A deletion whose answer had been lost went as a new change, and was refused. Only one that is sent again stamps what outlasts it, so those who had seen it succeed went on waiting | In a recovery, the hub notes what outlasts any refused change, and announces it. Workstations then ask at once, and are told that it is over |
| The hub said that a file was back. A listing from before that then lacked it, which was taken for a deletion | The file counts as known from the position of that answer |

A marker could also pass its frame at a second restore: the frame had been overtaken and got a new time, and the marker kept its old one. A change now counts no earlier than those that it goes behind.

**Tests.** `restored_faults::seen::h39_*`, `restored_faults::h39_*`.

**Cost.** A row for each file that outlasts a refusal, once the hub has ever lost history.
