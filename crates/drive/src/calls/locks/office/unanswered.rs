//! Requests for a lock's name that the hub had not answered when it was lost.
//!
//! The hub may have granted or refused one, or may get it yet, so none can be built on. Each is *abandoned*,
//! and the desk that wins the name in the office makes it anew. The hub removes an abandoned one when its own
//! desk is back, or when a colleague's making of that name comes first.

use rushes_ledger::limits::bound;
use rushes_ledger::{OpId, Place, Seen, Spot};

use super::attempts::Wanted;
use crate::calls::locks::MAX_CLAIMS;
use crate::state::queue::{Action, Put, Turn};
use crate::{Drive, Now, Stop};

/// For one name. Each is of a desk that asked for it in the seconds before it noticed a cut.
pub(super) const MAX_ABANDONED: usize = 64;

impl Drive {
    /// Offline, for the making of a lock's name. If the hub had been asked for it, a colleague may have
    /// asked as well. Returns the making that stands for it now.
    pub(in crate::calls::locks) fn confirm_with_office(
        &mut self,
        now: Now,
        place: &Place,
        turn: Turn,
    ) -> Result<OpId, Stop> {
        let (making, office) = (self.queue.ops[&turn].id, &self.locks.office);
        let stands = self.queue.last_at(&place.spot()) == Some(turn);
        if !stands || turn >= office.lost_hub_at || office.attempts.has_nobody_to_ask() {
            return Ok(making);
        }
        match self.ask_office(now, place, Wanted { making: Some(making), ..Wanted::name(place) }) {
            Ok(()) if self.may_have_made_name(turn) => Ok(self.make_anew(now, place, turn)),
            Err(refusal @ Stop::Refused(_)) => {
                self.give_name_up(now, place, making);
                Err(refusal)
            }
            answer => answer.map(|()| making),
        }
    }

    /// A rename is left out, as removing its file would lose that.
    fn may_have_made_name(&self, turn: Turn) -> bool {
        let op = &self.queue.ops[&turn];
        !op.progress.never_sent
            && matches!(op.action, Action::MakeFolder { .. } | Action::Put(Put { from: None, .. }))
    }

    pub(super) fn give_name_up(&mut self, now: Now, place: &Place, making: OpId) {
        let Some(turn) = self.queue.turn_of(making) else { return };
        let may_be_at_hub = self.may_have_made_name(turn);
        self.take_making_back(now, turn);
        if may_be_at_hub {
            let (nobody, seen) = (self.new_file_id(), Seen { at: place.clone(), version: making });
            let mut op = self.new_op(now, nobody, Action::Abandon(seen));
            op.taken_back.push(making);
            self.queue.push(op);
        }
    }

    /// A colleague's question can end it while its program is waiting, and the hub's news may then show it.
    pub(in crate::calls::locks) fn has_abandoned(&self, place: &Place, making: OpId) -> bool {
        self.abandoned_here(&place.spot()).any(|it| it == making)
    }

    fn make_anew(&mut self, now: Now, place: &Place, turn: Turn) -> OpId {
        let old = &self.queue.ops[&turn];
        let (making, mut action, mut file) = (old.id, old.action.clone(), self.new_file_id());
        self.give_name_up(now, place, making);
        match &mut action {
            Action::Put(put) => put.filling.node = file.into(),
            _ => file = file.with_case(place.folder.case()),
        }
        let op = self.new_op(now, file, action);
        let id = op.id;
        self.observing(now.wall_ns, vec![place.clone()], |drive| drive.queue.push(op));
        id
    }

    pub(super) fn abandoned_here(&self, spot: &Spot) -> impl Iterator<Item = OpId> {
        let actions = self.queue.index.names.all(spot).map(|turn| &self.queue.ops[&turn].action);
        actions.filter_map(|it| match it {
            Action::Abandon(making) => Some(making.version),
            _ => None,
        })
    }

    pub(super) fn note_abandoned(&mut self, spot: Spot, makings: &[OpId]) {
        let known = self.abandoned.get(&spot).cloned().unwrap_or_default();
        let new = makings.iter().filter(|it| !known.contains(it));
        let all = Vec::from_iter(new.chain(&known).copied().take(bound(MAX_ABANDONED)));
        if all != known && self.abandoned.len() < bound(MAX_CLAIMS) {
            self.abandoned.insert(spot, all);
        }
    }

    /// As in [`rushes_ledger::Submission`].
    pub(crate) fn abandoned_for(&self, id: OpId) -> Vec<OpId> {
        let Some(op) = self.queue.turn_of(id).map(|turn| &self.queue.ops[&turn]) else {
            return Vec::new();
        };
        match &op.action {
            Action::Abandon(making) => vec![making.version],
            _ if self.abandoned.is_empty() => Vec::new(),
            _ => {
                let made = op.filling().map(|it| it.0).or(op.placement().flatten());
                made.and_then(|it| self.abandoned.get(&it.spot())).cloned().unwrap_or_default()
            }
        }
    }

    pub(super) fn forget_abandoned(&mut self) {
        for spot in Vec::from_iter(self.abandoned.keys().cloned()) {
            self.abandoned.remove(&spot);
        }
    }
}
