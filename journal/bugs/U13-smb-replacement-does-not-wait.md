# U13: `--wait-for-hub` does not wait for an SMB replacement in place

**Found by** a review of the manual's limits.

**Showed.** The client hears "saved" while only the gateway has the save.

**Cause.** Only Samba's answer to its client tells that `close` from the one that follows a lost session (W60). So the save cannot be sent before the answer.

**Open.** No fix was tried in code. Sending it first would bring W60 back. Holding the client's next request would not make the answer true.

**Not a limit.** Plain Samba also answers with one copy, but every colleague can read that at once. So the control does better, and this stays a known issue.

**Test.** `smb::clients::known_bug_u13_*`.

## Release 2: sent first, and put back if need be

A machine that waits for the hub now commits the replacement before the `close` returns. It keeps what the file held until Samba has answered. If Samba does not, that content is saved again, and the new content becomes the side of a conflict.
[E36](E36-offline-copy-publishes-a-fragment.md) needed the same step.

**Rejected.** Keeping the bytes in history first, and making them the version after the answer, never shows a half. But a gateway that is lost in between leaves a confirmed save as unfinished, and every save would have two entries.

**Test.** `smb::clients::u13_*`. The first replaces the known bug's test.

**Cost.** On such a gateway, the half of a session that was ended in W60's way is the version from its commit until it is put back. A bare emptying still does not wait, since its client may open the file again to fill it.

## The half is mostly no version

Sending first broke the promise that nobody sees half a file. To keep both, the mount would have to know at the `close` whether a client has asked for it.

| Option | Why not |
|---|---|
| Put the bytes in history first, and make them the version after the answer | The client hears "saved" while colleagues read the old file |
| Hold Samba's answer in its socket until the commit | `TCP_CORK` holds it for 200 ms at most |
| Have the hub keep a provisional save, which every reader's barrier waits for | It is exact, but a new step in the protocol. Not built |
| **Look whether any request has come** | Chosen (`mount/src/volume/unasked.rs`) |

The `close` is taken for nobody's if Samba has answered the file's last write and read nothing since. So it is if the connection has been silent for five seconds, unless the mount has just held Samba up. The save is then a conflict from the start.

**Test.** `smb::clients::u13_w60_one_that_no_client_*`, with real Samba and with a silent link. It failed before.

**Cost.** A look at Samba's sockets for each write of a replacement, on gateways that wait. A client that sends its `close` before its last write is answered can get a needless conflict, and so can a Samba that stalls for five seconds.

**Left.** If Samba has read another request, or part of one, within five seconds of ending the session, the half is still the version until it is put back (`known_bug_u13_*`). So the promise is not wholly true again.
