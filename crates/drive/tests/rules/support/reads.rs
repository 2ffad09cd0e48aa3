//! Reads and closes, as a mount would report them.

use rushes_drive::*;
use rushes_ledger::OpId;
use rushes_programs::Judge;

pub fn flush_by(process: ProcessId, is_killed: bool) -> Flush {
    let ending = if is_killed { Ending::Killed } else { Ending::None };
    Flush { process, ending, hold: Hold::Unknown }
}

pub trait Reads {
    fn note_read(&mut self, now: Now, caller: &Caller, reading: &Reading, read: BytesRead);
    fn note_read_through(&mut self, now: Now, id: HandleId, read: BytesRead);
    fn open_read(&mut self, now: Now, caller: &Caller, node: NodeId, version: OpId);

    fn read_through(&mut self, now: Now, handle: HandleId) {
        self.note_read_through(now, handle, BytesRead::ALL);
    }
}

impl Reads for Judge {
    fn note_read(&mut self, now: Now, caller: &Caller, reading: &Reading, read: BytesRead) {
        self.note_look(now, caller, reading, read);
        read.is_exact.then(|| self.note_delivery(now, caller, reading, read));
    }

    fn note_read_through(&mut self, now: Now, id: HandleId, read: BytesRead) {
        self.note_look_through(now, id, read);
        read.is_exact.then(|| self.note_delivery_through(now, id, read));
    }

    fn open_read(&mut self, now: Now, caller: &Caller, node: NodeId, version: OpId) {
        self.reading(node, version).inspect(|it| self.note_read(now, caller, it, BytesRead::ALL));
    }
}
