//! Lock files while the bucket is away. Making one is a commit, so a lease on its name stands in.
//!
//! The lease lasts until the hub has every change at that name, and the saves beside it. So a lock
//! file can be made again here, but passes to a colleague only once the bucket is back.

use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Change, DrivePath, FileId, Hold, LockMode, NameClaim, OpId, Place};

use super::Lock;
use crate::calls::names::exists;
use crate::state::queue::Turn;
use crate::{Drive, Errno, Need, Now, Stop};

impl Drive {
    /// Waits for the hub's word on the making of a lock's name. If that is still queued and may not
    /// stand, it is taken back. Returns the making to look for, which is another if it had to be made anew.
    pub(crate) fn await_name(
        &mut self,
        now: Now,
        place: &Place,
        making: OpId,
    ) -> Result<OpId, Stop> {
        self.keep_for_claim(now, place.folder);
        let turn = self.queue.turn_of(making);
        if turn.is_some_and(|it| self.queue.ops[&it].is_local()) {
            return Ok(making);
        } else if self.has_abandoned(place, making) {
            return Err(exists());
        } else if self.awaits_decision(making) {
            return Err(Need::Decision(making).into());
        }
        let Some(turn) = turn else { return Ok(making) };
        if !self.online {
            return self.confirm_with_office(now, place, turn);
        }
        let cause = self.queue.behind_holds().get(&turn).map(|it| &self.queue.ops[it]);
        let answer = match cause.map(|it| &it.progress.hold) {
            Some(Some(Hold::Claimed)) => Err(exists()),
            Some(_) => Err(held()),
            None => self.await_stand_in(now, place, turn),
        };
        if let Err(Stop::Refused(_)) = answer {
            self.take_making_back(now, turn);
        }
        answer.map(|()| making)
    }

    fn await_stand_in(&mut self, now: Now, at: &Place, turn: Turn) -> Result<(), Stop> {
        let claim = self.name_claim(at, turn);
        let is_asked = |it: &Lock| it.claim.as_ref().is_some_and(|it| it.making == claim.making);
        let Some(lock) = self.locks.files.get_mut(&claim.id()).filter(|it| is_asked(it)) else {
            return Err(self.ask_for_stand_in(now, at, claim).into());
        };
        lock.refusal.take().map_or(Ok(()), Err)?;
        let grant = lock.granted_by;
        match lock.asking.or(grant) {
            Some(request) if self.awaits_decision(request) => Err(Need::Decision(request).into()),
            _ => grant.map(drop).ok_or_else(held),
        }
    }

    pub(super) fn take_making_back(&mut self, now: Now, turn: Turn) {
        let places = self.queue.ops[&turn].places().cloned().collect();
        self.observing(now.wall_ns, places, |drive| _ = drive.queue.remove(turn));
    }

    fn name_claim(&self, at: &Place, making: Turn) -> NameClaim {
        let (mut under, mut path) = (at.folder, vec![at.name.clone()]);
        while let Some(above) = self.queue.making(under).and_then(|_| self.place_of(under)) {
            under = above.folder;
            path.insert(0, above.name);
        }
        let spot = at.spot();
        let own = self.queue.index.names.all(&spot).filter_map(|turn| {
            let op = &self.queue.ops[&turn];
            let folder = op.placement().and_then(|_| Some(self.mirror.entry(op.file)?.made_by));
            folder.or(op.taken().map(|it| it.version)).or_else(|| op.put()?.base.version())
        });
        let own = own.take(MAX_LISTED_IDS).collect();
        NameClaim { making: self.queue.ops[&making].id, under, path: DrivePath(path), own }
    }

    fn ask_for_stand_in(&mut self, now: Now, at: &Place, claim: NameClaim) -> Need {
        let (file, mode) = (claim.id(), LockMode::Exclusive);
        self.take_back_unlock(now, file, mode);
        let id = self.queue_request(now, file, Change::Lock { file, mode, base: None }, None);
        let lock = self.locks.files.entry(file).or_default();
        (lock.asking, lock.asked_at, lock.granted_by) = (Some(id), now.steady, None);
        (lock.name, lock.claim, lock.refusal) = (Some(at.clone()), Some(claim.into()), None);
        self.queue.stand_ins.insert(file, at.clone());
        self.queue.unanswered.insert(id, file);
        Need::Decision(id)
    }

    /// A lock file outlasts a restart, so its lease must be renewed.
    pub(crate) fn recover_stand_ins(&mut self) {
        for (file, at) in self.queue.stand_ins.iter() {
            let (held, name) = (Some(LockMode::Exclusive), Some(at.clone()));
            self.locks.files.insert(*file, Lock { held, name, ..Lock::default() });
        }
    }

    pub(crate) fn end_stand_ins(&mut self, now: Now) {
        let all = self.queue.stand_ins.iter();
        let over = all.filter(|(_, at)| self.queue.last_at(&at.spot()).is_none());
        for file in Vec::from_iter(over.map(|(file, _)| *file)) {
            self.give_up_lock(now, file);
            // The hub may have granted a request that was never answered.
            if self.locks.files.get(&file).is_none_or(|it| it.unlocking.is_none()) {
                let id = self.queue_request(now, file, Change::Unlock { file }, None);
                self.locks.files.entry(file).or_default().unlocking = Some(id);
            }
        }
    }

    /// Its lease may not lapse, so it is on the disk until the hub has had its release.
    pub(super) fn forget_stand_in(&mut self, file: FileId) {
        if !self.locks.files.contains_key(&file) && self.queue.stand_ins.contains_key(&file) {
            self.queue.stand_ins.remove(&file);
        }
    }
}

fn held() -> Stop {
    Errno::Busy.because("the hub is holding changes there; see `rushes status`")
}
