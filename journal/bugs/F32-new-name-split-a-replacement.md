# F32: a new empty file split an SMB replacement in two opens

**Found by** an independent test of the gateway.

**Showed.** A client made another empty file between the two opens. Colleagues read an empty file, and a lost connection made the half its version.

**Cause.** A new empty file may be a marker, and so sent every closed save near it, also the emptying that was awaiting its second open.

**Fix.** Such a file waits out the two seconds of that emptying instead. A listed marker, such as `DONE`, still sends it. So does the end of those seconds, if the file is open again and unfilled: an independent test of the fix found the marker ahead then.

**Test.** `smb::clients::f32_*`, which failed before.

**Cost.** That new file shows elsewhere two seconds later.
