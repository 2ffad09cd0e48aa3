# O49: choosing one's own empty version forgot the file

**Seen.** `calls` 100379304. Ann emptied a file, and kept that version in a resolve. Bob saved, and her next command replaced his
version with a notice, where C5 asks for a conflict.

**Cause.** A resolve took every empty version for a placeholder, and left its user no base.

**Fix.** Only a placeholder is left out.

**Test.** `unloaded::o49_*`.
