# W74: an SMB save that Samba closes as root is kept as unfinished (open)

**How it showed.** A client sent its close while writes were in flight, and a keep-alive before they had ended. Every request succeeded, but the file stayed at its last save. The bytes are in history, and only the gateway is told.
It is not known whether macOS or Windows ever does that. 87b3e4c saved it.

**Found by.** An independent tester of real clients.

**Cause.** Samba puts such a close off, and makes it as whoever it last was: root, after a keep-alive. [W13](W13-lost-smb-connection.md) takes that for tidying up after a lost client.

**Test.** `smb::known_bug_w74_*`.
