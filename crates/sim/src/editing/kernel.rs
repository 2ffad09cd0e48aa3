//! The facts that a kernel gives a mount. What they come to is for the rules that ship.

use rushes_drive::{Caller, Drive, Ending, Flush, HandleId, Hold, Now, ProcessId, Reading, Watch};
use rushes_programs::{Closing, Inspector, Load, Opens};

/// Whatever marks a file holds, it has this size to a reader.
pub const FILE_BYTES: u64 = 9;

/// Opens a version, reads its first `bytes` and closes it.
pub fn read(drive: &mut Drive, now: Now, by: &Caller, reading: Reading, bytes: u64) {
    let watch = drive.judge().watch(now, by, &reading);
    // As footage is, and otherwise as a small file.
    let is_direct = by.process.pid.is_multiple_of(2) || watch == Watch::Exact;
    let mut load = Load::open(by.clone().into(), reading, watch, FILE_BYTES, is_direct);
    if is_direct || watch != Watch::Trusting {
        load.note_read(0, bytes);
        load.note_delivered(0, bytes);
    }
    load.note_close(false);
    load.report(drive.judge_mut(), now, None);
}

/// Reads all of a file that is open to write.
pub fn read_through(drive: &mut Drive, now: Now, writer: HandleId) {
    let mut load = Load::new(None, FILE_BYTES, true);
    load.note_read(0, FILE_BYTES);
    load.note_delivered(0, FILE_BYTES);
    load.report(drive.judge_mut(), now, Some(writer));
}

/// The `close` of an opener's only descriptor.
pub async fn close(closing: Closing, process: ProcessId, is_killed: bool) -> Flush {
    if is_killed {
        return Flush { process, ending: Ending::Killed, hold: Hold::Unknown };
    }
    let (hold, _) = closing.by_descriptors(&HoldsNothing).await;
    Flush { process, ending: Ending::None, hold: closing.by_other_means(hold, &HoldsNothing).await }
}

struct HoldsNothing;

impl Inspector for HoldsNothing {
    async fn count_opens(&self, _: bool) -> Option<Opens> {
        Some(Opens::default())
    }
}
