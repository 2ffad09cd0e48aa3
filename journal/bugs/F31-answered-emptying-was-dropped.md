# F31: an answered SMB emptying was dropped

**Found by** an independent test of the gateway.

**Showed.** A client emptied a file, closed it, opened it to write, and lost its connection with nothing written. The old content came back, untold. It came with the fix of F10.

**Cause.** The second open took over the first one's writer together with the doubt about its `close`, so the lost connection took that `close` back.

**Fix.** A second open ends the doubt. Only a change through it takes the emptying back. If the connection is lost before one, the person is told, as that may have been a replacement: an independent test of the fix found that silent.

**Test.** `smb::clients::f31_*`, which failed before.

**Cost.** The emptying is on the disk at once, and is sent when the second open ends, or at a `rushes sync`.
