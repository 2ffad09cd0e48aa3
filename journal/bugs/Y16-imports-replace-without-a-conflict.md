# Y16: imports replaced work without a conflict

**Found by** independent tests of release 1.

| Showed | Cause | Fix |
|---|---|---|
| Two imports into one folder replaced each other's clips, and both ended in exit 0 | A copy's hidden name came from the file's name alone, so each took the other's for a leftover. A name that held other content was then remembered as brought | The name also comes from the source and a secret of the workstation's. The order for a rename names the verified version, and the drive refuses any other. A file is remembered only if the name has its content, or a conflict |
| A database that was open on the importing workstation was replaced, and its later commits were in no conflict | A rename over an open file leaves its writer without a name, as on a local disk | The drive refuses an ordered rename over a file that has a draft |
| A restart of the mount replaced the drive's edits | The order was only in memory, and the rename then went by its user's own base | A hidden copy replaces nothing without an order |

**Cost.** One more call to the workstation for each new file that is named through the mount. A file whose order was lost is copied again by the next run. A copy that release 1 left under its hidden name is no longer cleared away.

**Test.** `import::catching_up::y16_*`.
