# T33: a save in a folder that had become too deep was never sent

**Seen.** A folder was made offline near the limit of 2,048, with a save in it, while a colleague moved the tree two levels down.
The save stayed queued, not held, and the workstation asked for the folder again and again, with a notice each time.

**Cause.** The hub refused the folder. A save in a folder that the hub lacks has it made again, at the same place.

**Fix.** If there is no room there, it is made as `recovered ID` at the top of its project (`drive/src/hub/outcomes.rs`).

**Test.** `lost_access::t33_*` in the drive's rules. It also checks that a deep move which is refused loses nothing.
