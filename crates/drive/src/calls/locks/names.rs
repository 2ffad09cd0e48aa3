//! Folders and symlinks that are made as locks, such as `job.lock`, and renames to such a name. As
//! with a lock file, the hub gives the name to one workstation, and the call does not return until it has.

use rushes_ledger::limits::bound;
use rushes_ledger::{FileId, Name, Place, SaveKind, Seen, Spot};

use super::MAX_CLAIMS;
use crate::calls::names::exists;
use crate::state::queue::{Action, Op};
use crate::{Drive, Errno, NodeId, Now, RenameClaim, Stat, Stop};

impl Drive {
    pub(crate) fn is_contested_lock(&self, place: &Place) -> bool {
        self.online && self.is_unreserved_lock(place)
    }

    fn is_unreserved_lock(&self, place: &Place) -> bool {
        self.settings.is_lock(&place.name)
            && self.own_reservation_over(&self.lineage(place.folder)).is_none()
    }

    pub fn tell_of_folder_lock(&mut self, now: Now, folder: NodeId) {
        let Some(folder) = self.nodes.file(folder) else { return };
        let text = "has been locked with `flock`, which on a folder keeps out no other workstation; lock a file in it";
        self.tell(now, self.path_of(folder), text);
    }

    /// Whether the name is a free one that only the hub can give.
    pub fn needs_claim(&self, folder: NodeId, name: &Name) -> bool {
        let place = self.nodes.file(folder).map(|folder| Place { folder, name: name.clone() });
        place.is_some_and(|it| self.is_contested_lock(&it) && self.shown_at(&it.spot()).is_none())
    }

    /// If `op` makes a lock's name, what is queued from now on is made under that lock. If it removes
    /// a colleague's, or renames that away, nothing here has been.
    pub(crate) fn note_if_lock(&mut self, op: &Op) {
        let (made, left) = match &op.action {
            Action::MakeFolder { place, .. } => (Some(place), None),
            Action::MoveFolder { from, to, .. }
            | Action::Move { from: Seen { at: from, .. }, to, .. } => (Some(to), Some(from)),
            Action::Put(put) => (put.is_creation.then_some(&put.at), op.taken().map(|it| &it.at)),
            Action::Clear(Seen { at: from, .. }) | Action::DeleteFolder { from, .. } => {
                (None, Some(from))
            }
            _ => return,
        };
        let is_lock = |place: &&Place| self.settings.is_lock(&place.name);
        let left = left.filter(is_lock).filter(|place| {
            let shown = self.shown_at(&place.spot());
            shown.is_some_and(|it| {
                it.version().is_some_and(|v| self.judge().is_colleagues(it.file, v))
            })
        });
        for place in Vec::from_iter(made.filter(is_lock).into_iter().chain(left)) {
            if self.queue.claimed_since.len() >= bound(MAX_CLAIMS).max(2 * self.queue.claims_kept) {
                self.forget_ended_claims();
            }
            self.queue.claimed_since.insert(place.spot(), self.queue.next_turn);
        }
    }

    fn forget_ended_claims(&mut self) {
        let has_ended =
            |it: &&Spot| self.queue.index.names.last(it).is_none() && self.shown_at(it).is_none();
        for spot in Vec::from_iter(self.queue.claimed_since.keys().filter(has_ended).cloned()) {
            self.queue.claimed_since.remove(&spot);
        }
        self.queue.claims_kept = self.queue.claimed_since.len();
    }

    /// For an operation that is about to empty a name: the folder whose saves it must follow. A
    /// colleague can then make a new lock there, and must find the saves that this one protected.
    pub(crate) fn drains_by_leaving(&mut self, now: Now, from: &Place) -> Option<FileId> {
        let is_locked =
            self.shown_at(&from.spot()).is_some_and(|it| self.locks.is_exclusive(it.file));
        let folder = (is_locked || self.settings.is_lock(&from.name)).then_some(from.folder)?;
        self.send_marks_in(now, folder);
        Some(folder)
    }

    /// For a lock's folder that is being deleted, and that the hub has yet to hear of. Sent under its name, it
    /// would merge with the next holder's, and delete that. So it gets another, at which its files reach the trash.
    pub(crate) fn free_lock_name(&mut self, folder: FileId, at: &Place) -> Option<Place> {
        let making = self.queue.making(folder).filter(|_| self.is_unreserved_lock(at))?;
        let op = &self.queue.ops[&making];
        // While commits are stalled, the hub keeps the name for this workstation.
        let is_leased = self.queue.stand_ins.values().any(|it| it.spot() == at.spot());
        if is_leased
            || !op.progress.never_sent
            || self.queue.index.placements.last(&folder) != Some(making)
        {
            return None;
        }
        let note = format!("released, {:x}", op.id.sequence ^ op.id.incarnation);
        let spare = Place { folder: at.folder, name: at.name.with_note(&note) };
        for turn in Vec::from_iter(self.queue.index.under.all(&folder)) {
            self.queue.rewrite(turn, |op| match &mut op.action {
                Action::MakeFolder { place, .. } if turn == making => *place = spare.clone(),
                // Those paths would lead the hub to the next holder's folder.
                _ => (op.folder_path, op.source_path) = (None, None),
            });
        }
        Some(spare)
    }

    /// Follow [`Self::make_folder`] and [`Self::symlink`] with this, before anything else happens at
    /// that name. `Exists` if another workstation got there first.
    pub fn confirm_name(&mut self, now: Now, made: &Stat) -> Result<(), Stop> {
        let (Some(folder), Some(saved)) = (self.nodes.file(made.parent), &made.saved) else {
            return Ok(());
        };
        let place = Place { folder, name: made.name.clone() };
        if !self.is_unreserved_lock(&place) {
            return Ok(());
        }
        let making = self.await_name(now, &place, saved.version)?;
        let shown = self.shown_at(&place.spot());
        if shown.is_some_and(|it| it.version() == Some(making)) { Ok(()) } else { Err(exists()) }
    }

    /// Call it just after a rename to that name. If that is a claim, follow it with
    /// [`Self::confirm_rename`], before anything else happens at either name.
    pub fn rename_claim(&mut self, now: Now, folder: NodeId, name: &Name) -> Option<RenameClaim> {
        let to = Place { folder: self.nodes.file(folder)?, name: name.clone() };
        let op = &self.queue.ops[&self.queue.last_at(&to.spot())?];
        let is_claim =
            op.is_kind(SaveKind::Exclusive) || matches!(op.action, Action::MoveFolder { .. });
        let from = op.places().next().filter(|it| it.spot() != to.spot())?.clone();
        let (step, moved) = (op.id, self.shown_at(&to.spot())?);
        let changes_project = op.changes_project;
        if !(changes_project || is_claim && self.is_contested_lock(&to)) {
            return None;
        }
        // It follows the saves of what it moves.
        self.send_marks_under(now, moved.file);
        self.queue.hurry(|op| {
            op.ancestors.contains(&moved.file) || op.places().any(|it| it.spot() == from.spot())
        });
        if !changes_project {
            self.lease_name_first(now, step);
        }
        Some(RenameClaim { step, node: moved.node, from, to, changes_project })
    }

    /// `Exists` if another workstation got there first. Unless `is_patient`, `Busy` if the hub has yet
    /// to be asked. Nothing has then been renamed.
    pub fn confirm_rename(
        &mut self,
        now: Now,
        claim: &RenameClaim,
        is_patient: bool,
    ) -> Result<(), Stop> {
        let RenameClaim { step, node, from, to, changes_project } = claim;
        if *changes_project {
            self.confirm_crossing(now, claim, is_patient)?;
            if !self.settings.is_lock(&to.name) {
                return Ok(());
            }
        }
        let turn = self.queue.turn_of(*step);
        let held = match turn {
            Some(turn)
                if self.online && !is_patient && self.queue.ops[&turn].progress.never_sent =>
            {
                self.take_making_back(now, turn);
                Some(Errno::Busy.because("its saves have yet to be stored; see `rushes status`"))
            }
            _ => match self.await_rename(now, to, *step) {
                Err(Stop::Need(need)) => return Err(need.into()),
                decided => decided.err(),
            },
        };
        self.locks.turns.renames.remove(step);
        if self.shown_at(&to.spot()).is_some_and(|it| it.node == *node) {
            return Ok(());
        }
        let back = self.shown_at(&from.spot()).filter(|it| !it.is_folder());
        if let Some(back) = back.and_then(|_| self.show_beneath(from, *node)) {
            self.move_drafts(*node, back.file, from, back.version().map(|it| (*step, it)));
        }
        Err(held.unwrap_or_else(exists))
    }
}
