//! What the programs did and were told. The checkers hold the hub's final state against it.

use std::collections::{BTreeMap, BTreeSet};

use rushes_format::{BlockId, BlockKey, FileRef, MachineId};
use rushes_ledger::{Content, FileId, OpId, ReservationId};

use crate::checkers::whole_reads::Seen;

/// A file's content. Each save writes a mark of its own twice, so half a save can be recognised.
pub type Bytes = Vec<u32>;

/// Stands in for sealing: equal contents get equal references.
#[derive(Default)]
pub struct Contents {
    references: BTreeMap<Bytes, FileRef>,
    sealed: BTreeMap<BlockId, Bytes>,
}

impl Contents {
    pub fn seal(&mut self, bytes: &Bytes) -> FileRef {
        let mut root = BlockId([0; 32]);
        root.0[..8].copy_from_slice(&(self.references.len() as u64).to_be_bytes());
        let new = FileRef { root, key: BlockKey([0; 32]), size: bytes.len() as u64 };
        let file = *self.references.entry(bytes.clone()).or_insert(new);
        self.sealed.insert(file.root, bytes.clone());
        file
    }

    /// `None` for a folder.
    pub fn open(&self, content: &Content) -> Option<Bytes> {
        match content {
            Content::Folder => None,
            Content::Blocks(file) => Some(self.sealed[&file.root].clone()),
            Content::Empty | Content::Symlink(_) => Some(Bytes::new()),
        }
    }
}

/// A program put `content` at a name, or removed what was there.
#[derive(Debug)]
pub struct Intention {
    pub machine: MachineId,
    /// `None` for a removal.
    pub content: Option<Bytes>,
    /// The only content that this may replace without a conflict, where the rules fix one.
    pub base: Option<Bytes>,
    /// The machine's own reservation over the file when the program opened it.
    pub reservation: Option<ReservationId>,
}

#[derive(Default)]
pub struct Record {
    pub intentions: Vec<Intention>,
    /// Contents whose save has returned, with the machine that owes them to the hub.
    pub acknowledged: BTreeMap<Bytes, MachineId>,
    /// The last of those at each path on each machine, until a program there moves or removes it.
    pub last_saved: BTreeMap<(MachineId, String), Bytes>,
    /// Contents that the hub has given a verdict on.
    pub decided: BTreeSet<Bytes>,
    /// What a program had written when it was half way through replacing a file.
    pub halves: BTreeSet<Bytes>,
    /// Marks in a file that another local program wrote to, moved or removed while it was open.
    /// A local disk would not keep those either.
    pub mingled: BTreeSet<u32>,
    /// Paths whose save broke off between removing the old file and making the new one.
    pub left_empty: BTreeSet<String>,
    /// Paths that one local program emptied while another was saving there.
    pub contested: BTreeSet<String>,
    /// Reservations that their holder has asked to give back, which makes open files ordinary.
    pub released: BTreeSet<ReservationId>,
    /// What was last removed or renamed away from each path.
    pub vacated: BTreeMap<String, Bytes>,
    /// For a save that began by removing something other than what its program had read: that.
    pub removed_unread: BTreeMap<Bytes, OpId>,
    /// Those of them whose name another program on their machine opened in the meantime.
    pub overtaken: BTreeSet<Bytes>,
    /// The last save to have opened each path on each machine.
    pub last_opener: BTreeMap<(MachineId, String), u32>,
    /// The file that each save was sent for, whichever it landed in.
    pub sent_for: BTreeMap<OpId, FileId>,
    /// Backups that a slow save has made. Such a move is a save of the backup, with a base.
    pub slow_backups: BTreeSet<String>,
    /// Contents that were moved to a backup's name, each with the one that it replaced there.
    pub moved_onto_backups: BTreeSet<(Bytes, Bytes)>,
    /// The operations that the hub was told are backups.
    pub sent_as_backups: BTreeSet<OpId>,
    /// Saves that found their file under a backup's name. It may get its own name back later.
    pub saves_of_backups: BTreeSet<OpId>,
    /// Contents that a program has moved to a name of its choosing, after they were saved.
    pub relocated: BTreeSet<Bytes>,
    /// The versions that such moves made of the files that they replaced.
    pub made_by_moves: BTreeSet<OpId>,
    /// What each path that only one program touches may hold now. `None` is no file.
    pub private: BTreeMap<String, Vec<Option<Bytes>>>,
    /// A disk or the hub has been put back, so one machine can truly conflict with itself.
    pub has_time_warp: bool,
    pub seen: Seen,
}

impl Record {
    pub fn is_mingled(&self, bytes: &Bytes) -> bool {
        bytes.iter().any(|mark| self.mingled.contains(mark))
    }
}
