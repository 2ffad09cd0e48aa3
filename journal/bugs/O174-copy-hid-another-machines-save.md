# O174: after a server-side copy, a stale SMB save replaced that of its person's other machine

**Found by** an independent test of the gateway.

**Showed.** Ann's desktop loaded a file, and her laptop saved it. The desktop duplicated the file on the server, and its stale save then won, untold.

**Cause.** Only a save by another Unix user left a program behind. The two clients share one, so the copy counted as a load of their own work.

**Fix.** The rules compare parties, and a `Party` is one user at one machine. Saves, moves, links and moved folders leave every other party behind. A client that only wrote a file may make a new one after another party has deleted it, as on another workstation.

**Test.** `clients::o174_*` in `drive`.

**Cost.** A name's bases record its last saver's client too. An older row has only the user, and reads as another machine's save.
