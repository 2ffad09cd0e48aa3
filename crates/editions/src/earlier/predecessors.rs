//! A new file at the path of one that its author removed is judged by what they knew of that one.
//!
//! Otherwise a program that saves in two slow steps, or by replacing a folder, would put a
//! colleague's version in the trash without anyone having seen it. A colleague's save that
//! comes afterwards belongs to the path as well, and must not follow the old file into a backup.

use super::super::conflicts::shown_again;
use super::operation::{Predecessor, Save};
use super::tables::{Departed, ReleasedTree, successor_key};
use super::{Op, Replay, Stop};
use rushes_ledger::limits::MAX_SIDES;
use rushes_ledger::rows::{Rows, RowsMut};
use rushes_ledger::tree::{Stored, Tree};
use rushes_ledger::{
    Access, ConflictReason, Content, FileId, Hold, Name, Place, Rules, SaveKind, TablesMut,
    Verdict, Version, keys,
};

/// How many times a name may have been refilled while one save of it was on its way.
const MAX_SUCCESSORS: usize = 64;

/// One file taking another's path, by a save or a move.
pub(super) struct Succession {
    /// `None` if the hub has never had it.
    predecessor: Option<FileId>,
    /// The file that late saves of the predecessor are for.
    addressed_as: Option<FileId>,
    /// The predecessor's content, if another workstation has changed that since the base and the
    /// successor would bury it. What a workstation did to its own saves is its own affair.
    unseen: Option<Version>,
    is_in_replaced_folder: bool,
}

impl<T: TablesMut> Replay<'_, T> {
    /// Changes nothing.
    pub(super) fn succession(
        &mut self,
        op: &Op,
        predecessor: Predecessor,
        name: &Name,
        successor: &Content,
    ) -> Succession {
        let folder = predecessor.folder.filter(|_| self.rules >= Rules::Third);
        // A colleague's slow save there is a file that the author may never have heard of.
        let last_there = folder.and_then(|folder| {
            let live = self.tables.child(folder, name).map(|stored| stored.entry.id);
            live.or_else(|| Some(self.tables.released_departed(folder, name)?.file()))
        });
        let file = last_there.unwrap_or(predecessor.file);
        let target = self.tables.target(file);
        // If its move met another file, what that one held was never at this name.
        let stored =
            if self.rules >= Rules::Third { self.tables.stored(file) } else { target.clone() };
        let unseen = stored.as_ref().filter(|stored| {
            let mut since = (self.tables.history_backwards(stored))
                .filter(|item| item.kind.took_effect() && item.content.is_some())
                .take_while(|item| item.op != predecessor.base);
            !stored.entry.is_folder()
                && stored.entry.content != *successor
                && since.any(|item| item.author.machine != op.caller.author.machine)
        });
        Succession {
            unseen: unseen
                .and_then(|stored| self.brought_back_for(op, stored, stored.entry.version)),
            predecessor: stored.map(|stored| stored.entry.id),
            addressed_as: target.map(|stored| stored.entry.id),
            is_in_replaced_folder: folder.is_some(),
        }
    }

    /// What is current in the conflict, if a succession at the empty name `place` makes one.
    pub(super) fn contested_content(
        &mut self,
        op: &Op,
        succession: &Succession,
        place: &Place,
        heir: FileId,
    ) -> Option<Version> {
        let unseen = succession.unseen.clone()?;
        Some(self.shown_since(op, succession.predecessor?, place, heir).unwrap_or(unseen))
    }

    /// A succession can add two sides at once.
    pub(super) fn require_room_for_succession(
        &self,
        succession: &Succession,
        stored: &Stored,
    ) -> Result<(), Hold> {
        let is_full = stored.entry.sides.len() + 2 > MAX_SIDES && self.rules >= Rules::Third;
        if is_full && succession.unseen.is_some() { Err(Hold::TooManySides) } else { Ok(()) }
    }

    /// The last step, whichever file the successor has ended up in: late saves of the predecessor
    /// will go there, and its unseen content is a side unless that file has had it already.
    pub(super) fn conclude(
        &mut self,
        op: &Op,
        succession: Succession,
        verdict: Verdict,
    ) -> Verdict {
        let (Verdict::Committed { file } | Verdict::Conflict { file, .. }) = verdict else {
            return verdict;
        };
        let is_third = self.rules >= Rules::Third;
        if let Some(old) = succession.addressed_as.filter(|old| *old != file || !is_third) {
            self.step.tables.put_row(&successor_key(old), &file);
        }
        let unseen = succession.unseen.filter(|_| is_third);
        match unseen.and_then(|it| Some((it, self.tables.stored(file)?))) {
            Some((unseen, stored)) if !self.has_had(&stored, &unseen) => {
                self.add_side(op, &stored, None, unseen, ConflictReason::OutdatedBase)
            }
            _ => verdict,
        }
    }

    fn has_had(&self, stored: &Stored, item: &Version) -> bool {
        item.content.as_ref() == Some(&stored.entry.content)
            || self.tables.version_made_by(stored, item.op).is_some()
    }

    /// The file's last content, as a history item that still names its author and operation.
    pub(super) fn brought_back(&self, stored: &Stored) -> Option<Version> {
        self.tables.version(stored.entry.id, stored.entry.version).map(shown_again)
    }

    /// Content goes from one file to another only for someone who may read it where it is.
    fn brought_back_for(&mut self, op: &Op, stored: &Stored, number: u64) -> Option<Version> {
        let is_visible = op.caller.may(Access::Viewer, self.project(&stored.entry));
        self.tables.version(stored.entry.id, number).filter(|_| is_visible).map(shown_again)
    }

    /// What was last shown at `place`, if that was another file than `earlier`. A conflict that brought
    /// back the earlier file's content there would take the name back in time. `heir` is about to show
    /// it, so late saves of that other file will go there.
    pub(super) fn shown_since(
        &mut self,
        op: &Op,
        earlier: FileId,
        place: &Place,
        heir: FileId,
    ) -> Option<Version> {
        let (last, number) = match self.departed_from(place)? {
            Departed::Showing(file, number) => (self.tables.stored(file)?, number),
            Departed::File(file) => {
                self.tables.target(file).map(|it| (it.clone(), it.entry.version))?
            }
        };
        let shown =
            self.brought_back_for(op, &last, number).filter(|_| last.entry.id != earlier)?;
        if self.rules >= Rules::Third && last.entry.id != heir {
            self.step.tables.put_row(&successor_key(last.entry.id), &heir);
        }
        Some(shown)
    }

    /// A save made at `place` has followed its file away. Its author has seen it at that name, so it
    /// is what the name last showed.
    pub(super) fn note_shown(&mut self, file: FileId, place: &Place) {
        if self.rules >= Rules::Third
            && self.departed_from(place).is_some_and(|it| it.file() == file)
            && let (Ok(site), Some(stored)) = (self.site(place.folder), self.tables.stored(file))
        {
            let row = Departed::Showing(file, stored.entry.version);
            self.step.tables.put_row(&keys::departed(site.folder(), &place.name), &row);
        }
    }

    fn departed_from(&mut self, place: &Place) -> Option<Departed> {
        // A folder that has merged, or has been deleted and made again, goes on under another id.
        let heir = self.site(place.folder).ok().filter(|_| self.rules >= Rules::Third);
        let mut folders = heir.map(|site| site.folder()).into_iter().chain([place.folder]);
        folders.find_map(|folder| self.tables.released_departed(folder, &place.name))
    }

    /// The file that has taken `old`'s place where the save's program opened it, or failing that
    /// the one that was last to leave there. A deleted file's save is not sent after a renamed one.
    pub(super) fn successor_for(&mut self, save: &Save, old: &Stored) -> Option<Stored> {
        let place = save.known_as();
        let has_stayed = old.is_live() && old.entry.place() == *place;
        if has_stayed || save.kind != SaveKind::Ordinary {
            return None;
        }
        let (mut file, mut last) = (old.entry.id, None);
        for _ in 0..MAX_SUCCESSORS {
            let next = self.tables.row(&successor_key(file));
            let Some(next) = next.and_then(|id| self.tables.target(id)) else { break };
            if next.is_live() && !next.entry.is_folder() && self.is_at(&next, place) {
                return Some(next);
            }
            file = next.entry.id;
            if self.rules >= Rules::Third
                && self.departed_from(place).is_some_and(|it| it.file() == file)
            {
                last = Some(next).filter(|next| old.is_live() || !next.is_live());
            }
        }
        last
    }

    pub(super) fn succeed(
        &mut self,
        op: &Op,
        file: FileId,
        predecessor: Predecessor,
    ) -> Result<Verdict, Stop> {
        let old = self.live(op.caller, file, Access::Editor)?;
        let (entry, is_third) = (&old.entry, self.rules >= Rules::Third);
        let mut succession = self.succession(op, predecessor, &entry.name, &entry.content);
        succession.unseen.take_if(|it| entry.is_folder() || is_third && self.has_had(&old, it));
        let Some(unseen) = succession.unseen.clone() else {
            return Ok(self.conclude(op, succession, Verdict::Committed { file: entry.id }));
        };
        self.require_unreserved_file(op.caller, entry).map_err(Hold::Reserved)?;
        self.require_room_for_side(op, &old, None)?;
        let reason = ConflictReason::OutdatedBase;
        // A folder moves after its files are judged, so they are not at the path yet.
        let is_there = is_third && !succession.is_in_replaced_folder;
        let is_shown = is_there && !self.arrived.contains(&entry.id);
        // No version is made while a conflict is open, and a name does not go back.
        let verdict = match self.brought_back(&old).filter(|_| !entry.is_conflicted() && !is_shown)
        {
            None => self.add_side(op, &old, None, unseen, reason),
            Some(own) => {
                let last = is_there
                    .then(|| self.contested_content(op, &succession, &entry.place(), entry.id));
                let mut stored = old.clone();
                self.add_version(&mut stored, last.flatten().unwrap_or(unseen));
                self.store(Some(&old), &stored);
                self.add_side(op, &stored, None, own, reason)
            }
        };
        Ok(self.conclude(op, succession, verdict))
    }
}
