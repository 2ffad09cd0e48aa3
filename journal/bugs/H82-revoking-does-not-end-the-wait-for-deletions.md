# H82: revoking a lost workstation left the files that it had deleted hidden

**Found by.** An independent tester of operations.

**Seen.** A workstation deleted files and was lost with the hub. After `admin revoke`, as the manual says, colleagues went on hiding files that the hub had, and saves at those names stalled.

**Cause.** Those who saw a file go do not know who deleted it, so the hub could not tell that its author was revoked.

**Fix.** Once a workstation has been revoked since the loss, the hub gives up on deletions when the others have sent their changes, or ten minutes after the loss.

An independent tester found that a revocation from before the loss counted too, once the register had brought it back. It no longer does.

**Test.** `restored_faults::commands::h82_*`, which was seen to fail.

**Cost.** A file that another absent workstation had deleted then shows again too, with a notice, until that one is back.
