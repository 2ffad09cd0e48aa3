# O139: a reconnection forgot an SMB client's bases

**Found by** an independent test of the gateway.

**Showed.** Ann's laptop and desktop loaded a file, and the desktop saved. The laptop connected again, and its stale save won with no notice. A peek on the new connection did the same to a colleague's save, with one.

**Cause.** Bases were those of the `smbd` process, which ends with its connection.

**Fix.** A client is a person and the GUID that their machine sends, read from Samba's table of clients (`mount/src/smb_clients.rs`). Its bases stay while it is away. A client with no base at a name is as far behind as its person.

**Test.** `smb::clients::o139_*`.

**Cost.** Each name keeps whole bases for up to 16 of a person's clients (see O177). Bases that an earlier release stored for a running `smbd` are not found after the upgrade, and the person's count instead.

**Left.** A machine that comes back under a new GUID goes by the person's base, so its stale save can replace one from that person's other machine. A conflict would stop every script that runs `smbclient put`. A first notice for this guessed at outdated clients, and missed one that had only written the file. [U5](U5-only-the-savers-own-read-buys-silence.md) replaced it: each client is its own person. A client's base that has spilled from a name with over 64 is never pruned.
