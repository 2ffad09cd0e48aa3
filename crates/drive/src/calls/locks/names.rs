//! Folders and symlinks that are made as locks, such as `job.lock`. As with a lock file, the hub
//! gives the name to one workstation, and the call does not return until it has.

use rushes_ledger::{FileId, OpId, Place};

use super::MAX_CLAIMS;
use crate::calls::names::exists;
use crate::state::queue::{Action, Op};
use crate::{Drive, Errno, Need, Now, Stat, Stop};

impl Drive {
    pub(crate) fn is_contested_lock(&self, place: &Place) -> bool {
        self.online
            && self.settings.is_lock(&place.name)
            && self.own_reservation_over(&self.lineage(place.folder)).is_none()
    }

    /// If `op` makes a lock's name, what is queued from now on is made under that lock. If it removes
    /// a colleague's, nothing here has been.
    pub(crate) fn note_if_lock(&mut self, op: &Op) {
        let Some(at) = op.places().last().filter(|it| self.settings.is_lock(&it.name)) else {
            return;
        };
        let begins = match &op.action {
            Action::MakeFolder { .. } => true,
            Action::Put(put) => put.is_creation,
            Action::Clear(_) | Action::DeleteFolder { .. } => {
                let version = self.shown_at(&at.spot()).and_then(|it| it.version());
                version.is_some_and(|it| self.is_colleagues(op.file, it))
            }
            _ => false,
        };
        if begins {
            let claims = &mut self.queue.claimed_since;
            if let Some(first) = claims.keys().next().filter(|_| claims.len() >= MAX_CLAIMS) {
                claims.remove(&first.clone());
            }
            claims.insert(at.spot(), self.queue.next_turn);
        }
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

    /// Follow [`Self::make_folder`] and [`Self::symlink`] with this, before anything else happens at
    /// that name. `Exists` if another workstation got there first.
    pub fn confirm_name(&mut self, now: Now, made: &Stat) -> Result<(), Stop> {
        let (Some(folder), Some(saved)) = (self.nodes.file(made.parent), &made.saved) else {
            return Ok(());
        };
        let place = Place { folder, name: made.name.clone() };
        if !self.is_contested_lock(&place) {
            return Ok(());
        }
        self.await_name(now, &place, saved.version)
    }

    fn await_name(&mut self, now: Now, place: &Place, making: OpId) -> Result<(), Stop> {
        let turn = self.queue.turn_of(making).filter(|it| !self.queue.ops[it].is_local());
        if turn.is_some() && self.awaits_decision(making)
            || self.locks.ahead_of_feed.contains_key(&making)
        {
            return Err(Need::Decision(making).into());
        } else if let Some(turn) = turn {
            self.observing(now.wall_ns, vec![place.clone()], |drive| _ = drive.queue.remove(turn));
            return Err(
                Errno::Busy.because("the hub is holding changes there; see `rushes status`")
            );
        }
        let is_won = self.shown_at(&place.spot()).is_some_and(|it| it.version() == Some(making));
        if is_won { Ok(()) } else { Err(exists()) }
    }
}
