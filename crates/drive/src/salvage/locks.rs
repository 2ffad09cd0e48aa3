//! Lock files that were made here, and that the hub has lost while their programs still count on them.
//!
//! There are too many to remember each. So those that stand are noted only at a loss, while the view has them.

use rushes_ledger::limits::MAX_FOLDER_DEPTH;
use rushes_ledger::{Attributes, Content, Entry, FileId, Place, Proof, Purpose, SaveKind};

use super::remembered::{Deed, Remembered, Way};
use crate::state::queue::{Filling, Put};
use crate::{Drive, Now};

/// A larger file is only named like a lock, as `Cargo.lock` is.
const MAX_LOCK_FILE_BYTES: u64 = 4096;

impl Drive {
    pub(super) fn remember_lock_files(&mut self, now: Now) {
        let made =
            self.queue.claimed_since.keys().filter_map(|it| self.mirror.entry(self.mirror.at(it)?));
        let is_own = |it: &&Entry| {
            it.author.machine == self.machine && it.content.size() <= MAX_LOCK_FILE_BYTES
        };
        let remembered = |entry: &Entry| {
            let above = |it: &Place| self.last_known_place(it.folder);
            let mut way = Vec::from_iter(
                std::iter::successors(Some(entry.place()), above).take(MAX_FOLDER_DEPTH + 1),
            );
            way.reverse();
            let (content, attributes) = (entry.content.clone(), entry.attributes.clone());
            let (id, deed) = (entry.made_by, Deed::Lock { file: entry.id, content, attributes });
            Remembered {
                id,
                made: now.wall(),
                way: Way(way),
                deed,
                proof: Proof::default(),
                from: None,
                base: None,
            }
        };
        for lock in Vec::from_iter(made.filter(is_own).map(remembered)) {
            self.remember_change(lock);
        }
    }

    pub(super) fn claim_again(
        &mut self,
        now: Now,
        way: Way,
        lost: FileId,
        (content, attributes): (Content, Attributes),
    ) {
        let Some(own) = way.0.last() else { return };
        let at = Place { folder: self.nodes.merged_into(own.folder), name: own.name.clone() };
        // Its program has let go, or made it anew.
        if self.queue.last_at(&at.spot()).is_some() {
            return;
        }
        let text = "was a lock that the hub lost. It has been made again, unless a colleague had taken \
                    it first; `rushes history` says whose it is";
        self.tell(now, way.path(), text);
        if content == Content::Folder {
            return self.remake_folder(now, lost);
        }
        let file = self.new_file_id();
        let filling = Filling {
            node: file.into(),
            content: content.into(),
            attributes,
            purpose: Purpose::Edit,
        };
        let put = Put::creation(at, filling, Some(SaveKind::Exclusive));
        let claim = self.queue_recovered(now, file, put, way, Proof::default());
        self.locks.note_reclaim(claim);
    }
}
