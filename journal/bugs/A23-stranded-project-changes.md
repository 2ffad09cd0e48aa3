# A23: a change to a project could be neither sent nor undone

**Seen.** A project's admin renamed it offline, and was made an editor meanwhile. The rename was held for good, with "you may not write in this project",
although they could. `sync` failed, the machine was never safe to shut down, and renaming it back gave EACCES. A deletion was held likewise.
And whoever moved a colleague's folder to the top of the drive could not move it back.

**Cause.** The right to rename a project was waited for like the right to write, except by editors of all projects. A folder that became a project stayed its maker's.

**Fix.** A change is held only while its sender may not write there. Otherwise its own rule refuses it, and they are told (`ledger/src/apply/rights.rs`).
Whoever moves a folder to the top has made that project.

**Tests.** `lost_access::a23_*` in the drive's rules.

**Cost.** If a restore loses both a grant of `admin` and a rename that needed it, the rename is refused, with a notice, and must be repeated.
