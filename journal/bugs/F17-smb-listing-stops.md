# F17: an SMB listing ended at a name that is not UTF-8

**Found by** an independent test of the gateway.

**Showed.** A client got none of the 20 frames after it, and no error.

**Cause.** SMB cannot carry such a name, and Samba's listing ends there.

**Fix.** The mount leaves such names out of Samba's listings.

**Test.** `smb::clients::f17_*`.

**Left.** That file itself cannot be seen over SMB until it is renamed on a workstation.
