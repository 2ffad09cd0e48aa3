# U23: a command that failed takes effect later (open in part)

**Shows** when the bucket goes away just as a reservation, restore or resolve is asked for.

**Narrowed.** One that is delayed on its way to the hub is [not judged after 15 s](H119-late-lock-weakens-a-later-one.md).

**Left.** One that is already in the hub's log takes effect when the bucket is back. Its segment may be in the bucket with only the answer lost, and a restore would then have it.
So the command must either wait without end, or end without knowing. Releasing such a reservation afterwards has not been tried.

## Saying that it is unknown

To the sender a lost request and a lost answer look alike, so the command now says so. `HubClient::manage` gives `HubError::Unknown` for anything but a verdict once a copy has been sent, and a workstation's commands do the same. No "cannot …" or "was not restored" is put before it.
"Unknown until the deadline" would be false: the deadline bounds only the entry into the log, and an entry there waits for the bucket as long as it takes.

`admin revoke` exits non-zero while the bucket lacks the revocation, or if it cannot find out. A machine that revokes itself can ask only beforehand.

**Tests.** `late::u23_*` in the hub's service tests, `witness::with_every_store_away_*` and `shut_out::limit_a6_*`.

**Cost.** A command that the hub turned away unlogged, because it knew that the bucket was away, is also called unknown.
