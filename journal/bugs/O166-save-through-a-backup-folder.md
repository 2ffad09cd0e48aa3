# O166: a save that moves its old file aside starts a new history

**Found by** an independent test of recent fixes.

**Showed.** One program renames `f.hip` to `backup/f_bak1.hip`, `f.0001.hip` or `.smbdelete…`, and refills the name. Colleagues can find it missing, and the history stays with the moved file. e083d0a1 joined these.

**Cause.** Since O134's fix, `first_step_at` joins a mover's own refill only if the new name is beside the old and extends it.

**Fix.** The refill of a mover that has had the file also joins if it wrote that version unread and keeps it in that folder, if the new name holds the old one's stem, or lies in a folder that is temporary or named after the file, or if the process wrote the new content before it moved the old. Such a refill never follows a colleague's rename, as the move may have been meant.

**Test.** The three `o166_*` tests of the drive's rules.

**Left.** A program that never had the file has moved it. So too, one that moves a file that it has read to an unrelated name, or under its own name to another folder, and only then writes the new one, has moved it: `limit_o166_*`. Joining every refill by the mover was tried. A crash then undid `mv f g`, as in O131.

**Now a limit in the manual.** `like_a_local_disk::limit_o166_*` shows the same names and bytes at each step on a local disk, which has no history to carry on.
