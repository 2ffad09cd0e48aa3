# T19: `import` dropped folders' attributes and modes

**Seen.** Folders lost their `user.` attributes, and their modes were masked.

**Cause.** They were only made.

**Fix.** Each gets its attributes and mode when it is made. One that its owner may not write gets its last mode at the end. A
folder that was there keeps what was set on it in the drive, unless `--overwrite` is given.

**Test.** `truthful::import_keeps_the_modes_*`.

**Cost.** Up to two more changes for each folder.
