# F17: an SMB listing ended at a name that is not UTF-8

**Found by** an independent test of the gateway.

**Showed.** A client got none of the 20 frames after it, and no error.

**Cause.** SMB cannot carry such a name, and Samba's listing ends there.

**Fix.** Samba is given each stray byte as a private character, and that spelling leads it to the file. A first fix only left such names out.

**Test.** `smb::clients::f17_*`.

**Cost.** The kernel does not cache such a name.

**Left.** Each of those characters takes four bytes. A name that would then pass 255 is still left out.
Plain Samba on a local folder does not list it either, so that is a limit: `smb::limits::limit_f17_*` runs both.
