# W74: an SMB save that Samba closes as root is kept as unfinished (open)

**How it showed.** A client sent its close while writes were in flight, and a keep-alive before they had ended. Every request succeeded, but the file stayed at its last save. The bytes are in history, and only the gateway is told.
It is not known whether macOS or Windows ever does that. 87b3e4c saved it.

**Found by.** An independent tester of real clients.

**Cause.** Samba puts such a close off, and makes it as whoever it last was: root, after a keep-alive. [W13](W13-lost-smb-connection.md) takes that for tidying up after a lost client.

**Test.** `smb::known_bug_w74_*`.

**Tried.** A mount that may inspect Samba ignored the user, and went only by the connection and by [Samba's answer](W60-smb-client-comes-back-as-a-new-one.md). The tester's script then lost no save. But a logoff, a tree disconnect and a
reconnection with the same GUID each published half a file, as Samba answers those too. The last is how a real client comes back, so that is worse, and was not kept.

Asking also that Samba has not left the share in between was only thought through. It can answer other requests as it tidies up, and is back in the share within a millisecond.
