# W6: A rename before `close` emptied the file everywhere

**How it showed.** `mkstemp`, close, open, write, rename over the target, close: the target was empty and frozen, and
the content was a side.

**Cause.** The rename carried the scratch file's last save, which was empty, and the draft kept a base that meant
nothing at the new name.

**Fix.** If the last save is only what the draft began on (an empty file, or old content that it is replacing), that
save is removed, and the draft is renamed as a new file is: it is saved at its new name when it is closed.

**Test.** `writers::w6_*`, with writes before and after the rename.

The target was still emptied if another program had opened the scratch file, and not yet written. A writer that asked for it empty now counts too.

**Cost.** A file that is patched in place and renamed before it is closed still makes two versions, both whole.
