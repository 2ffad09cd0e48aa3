# W1: A closed save was in no history if another program had the file open

**How it showed.** A program saved and exited while another held the file open to write. The holder's later `close`
took its place.

**Cause.** A `close` made a mark, which belonged to the draft and waited for the last writer. Any later mark replaced
it.

**Fix.** A mark belongs to one writer (`Live::marked_by`). It is queued at that writer's release, before another
writer changes the draft, and at once if it holds another's changes too. Where two replacements cross, each gets bytes
of its own (`calls/sharing.rs`), so both are whole versions; the draft is saved after them, and the file ends as on a
local disk.

**Test.** `writers::w1_*`, and `shared_file_model`.

**Tried.** The first save of bytes that were set aside did not move its program's base, which then conflicted with
itself. The racing test of W16 showed it.

**Cost.** More versions when programs share a file. The simulator does not set bytes aside; only tests through real
mounts cover that.
