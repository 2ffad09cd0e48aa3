# W74: an SMB save that Samba closes as root is kept as unfinished

**How it showed.** A client sent its close while writes were in flight, and a keep-alive before they had ended. Every request succeeded, but the file stayed at its last save. The bytes are in history, and only the gateway is told.
It is not known whether macOS or Windows ever does that. 87b3e4c saved it.

**Found by.** An independent tester of real clients.

**Cause.** Samba puts such a close off, and makes it as whoever it last was: root, after a keep-alive. [W13](W13-lost-smb-connection.md) takes that for tidying up after a lost client.

**Tried.** A mount that may inspect Samba ignored the user, and went only by the connection and by [Samba's answer](W60-smb-client-comes-back-as-a-new-one.md). The tester's script then lost no save. But a logoff, a tree disconnect and a
reconnection with the same GUID each published half a file, as Samba answers those too. The last is how a real client comes back, so that is worse, and was not kept.

Asking also that Samba has not left the share in between was only thought through. It can answer other requests as it tidies up, and is back in the share within a millisecond.

**Challenged again,** by a model that did not write the argument. Could the mount read Samba's answer, and so see that it is to a close? It has the socket, but bytes that are sent cannot be read back, and a session may be encrypted. Could the size decide? Only some clients announce one. It holds while the SMB server is another program; one inside Rushes would know.

**Refuted for writes,** by a third model. Both arguments took Samba's putting off the close as given. It does so only behind asynchronous requests, and a share can turn those off.
A real client sent its requests, a close and a keep-alive in one burst to Samba 4.17. Of ten saves, this many were not the version:

| The share's settings | Writes in flight | Reads too | Writes and a flush |
|---|---|---|---|
| As before | 9 | 10 | 0 |
| `aio write size = 0`, now shipped | 0 | 9 | 0 |
| And `aio read size = 0` | 0 | 0 | 0 |

`smb::w74_*` failed before. On a loaded machine, 100 MiB by `smbclient` went at 255, 240 and 179 MiB/s before, and at 223, 251 and 235 after, in turn.
A write that waits, for a full queue or an uncached block, now holds up that client's other requests.

**Left at first.** A client that closes a replacement while its own reads of it are unanswered. The second setting ends that too, so this is a choice: by reasoning,
each uncached read would then hold up all of its client's requests, which every player would meet.

**Fix for reads.** Every argument above asked how the mount could tell the two closes apart. It need not. The wrong answer was the success, so a `close` that is taken for a lost client's now fails with EIO
if it leaves work unsaved. A client that has gone hears nothing. One that is there gets an error from Samba, its file is at the last save, and its bytes are in history.

| Option | Outcome |
|---|---|
| `aio read size = 0` | The save commits. But a read that waits out an outage, for up to 30 s, would hold up that client's saves and keep-alives. Not measured, and not shipped |
| A `root postexec` that tells the mount of each tidying (on paper) | The save commits, but a gateway that kept its old `smb.conf` would publish halves |
| **Fail the `close`** | Chosen. No other work pays |

`smb::w74_one_that_is_closed_behind_reads_*` has a real client compare what it was told with history. That it fails without the fix was reasoned, not run. A program that ignores the error is no better off than it was.
