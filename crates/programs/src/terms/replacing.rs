//! A save over a colleague's version, and what its content says of it.

use rushes_format::FileRef;
use rushes_ledger::{Base, Change, Cursor, Entry, FileId, OpId, Purpose, Submission};
use serde::{Deserialize, Serialize};

/// How well a save's content shows that it was made without a colleague's version. Weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    /// It has their work.
    None,
    /// Nothing shows either way, as when it changes the very words that they did, or cannot be compared.
    Unknown,
    /// It has none of their work, but may only have written over that.
    Weak,
    /// It looks outdated, though an honest edit of their very lines can look the same.
    Likely,
    /// It has something quite different in the place of what they added.
    VeryLikely,
    /// It undoes all that they changed.
    Strong,
    /// It is exactly an earlier version.
    Return,
}

/// A save that would commit over another person's version, or over a later one that may have its work.
pub struct Replacement {
    pub file: FileId,
    pub theirs: OpId,
    /// The saver's own later version, if that is what it replaces.
    pub own: Option<FileRef>,
    /// Where to begin reading its history.
    pub history_from: Cursor,
    pub content: FileRef,
    pub uids: Vec<u32>,
    /// It is only ever told of: a database's commit, a turn under a lock, a command or a backup.
    pub is_exempt: bool,
    /// Its process has loaded that version and no other.
    pub has_only_theirs: bool,
    /// Its user has read an older version since last saving the file.
    pub has_older: bool,
    /// It has only theirs, or a lock and no other version, as git has while it checks a file out.
    pub may_return: bool,
}

impl Replacement {
    /// Makes `sent` a conflict, or takes away the proof that would spare the owners a notice.
    ///
    /// Another attempt at the operation may be judged otherwise. The hub goes by the first to arrive.
    pub fn judge(&self, sent: &mut Submission, suspicion: Suspicion) {
        let is_outdated = match suspicion {
            Suspicion::None | Suspicion::Unknown | Suspicion::Weak => false,
            Suspicion::Likely => !self.has_only_theirs,
            Suspicion::VeryLikely => !self.has_only_theirs || self.has_older,
            Suspicion::Strong => true,
            Suspicion::Return => !self.may_return,
        };
        if let (Change::Put(put), true) = (&mut sent.operation.change, is_outdated)
            && !self.is_exempt
        {
            let none = Base::Edited(OpId::NONE);
            put.base = if put.base.may_follow() { none } else { none.staying() };
        }
        let proof = &mut sent.proof;
        if self.own.is_some() && !is_outdated {
            return;
        }
        if suspicion >= Suspicion::Weak {
            proof.loaded.clear();
            proof.is_blind |= proof.overwrites;
        } else if suspicion == Suspicion::Unknown && !self.is_exempt {
            proof.second_hand = proof.loaded.clone();
        }
    }
}

/// What a file's history shows by itself, and what is left to compare.
pub struct Precedents {
    pub suspicion: Suspicion,
    pub theirs: FileRef,
    /// Versions that the save's users had before that one, and whether each was made here.
    pub earlier: Vec<(FileRef, bool)>,
}

/// The last version of a colleague's that came to a name which was known here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    pub file: FileId,
    pub version: OpId,
    pub number: u64,
    pub purpose: Purpose,
}

impl Missed {
    pub fn of(entry: &Entry) -> Self {
        Self {
            file: entry.id,
            version: entry.made_by,
            number: entry.version,
            purpose: entry.purpose,
        }
    }
}
