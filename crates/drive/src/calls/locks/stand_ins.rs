//! Lock files while the bucket is away. Making one is a commit, so a lease on its name stands in.
//!
//! The lease lasts until the hub has every change at that name, and the saves beside it. So a lock
//! file can be made again here, but passes to a colleague only once the bucket is back.
//!
//! A rename to a lock's name always takes such a lease first. If its answer were lost, and a colleague won the
//! name in the office, nothing could take the rename back.

use std::time::Duration;

use rushes_ledger::limits::MAX_LISTED_IDS;
use rushes_ledger::{Change, DrivePath, FileId, Hold, LockMode, NameClaim, OpId, Place};

use super::Lock;
use crate::calls::names::exists;
use crate::state::queue::Turn;
use crate::{Drive, Errno, Need, Now, Stop};

/// A rename whose program has been killed goes after this, with or without its lease.
const MAX_WAIT_FOR_LEASE: Duration = Duration::from_secs(60);

/// How far a rename to a lock's name has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Renaming {
    /// With the last request for its lease. That names itself as the making, so that it can lapse, and
    /// so that a refusal which is never heard does not decide the rename.
    Unleased(OpId),
    Leased,
}

impl Drive {
    /// The rename is not sent until [`Self::await_rename`] has won the name for it.
    pub(super) fn lease_name_first(&mut self, now: Now, rename: OpId) {
        let Some(turn) = self.queue.turn_of(rename) else { return };
        self.locks.turns.renames.entry(rename).or_insert(Renaming::Unleased(OpId::NONE));
        self.queue.rewrite(turn, |op| {
            let progress = &mut op.progress;
            (progress.not_before, progress.delayed_at) =
                (Some(now.steady + MAX_WAIT_FOR_LEASE), None);
        });
    }

    /// As [`Self::await_name`].
    pub(super) fn await_rename(&mut self, now: Now, to: &Place, rename: OpId) -> Result<(), Stop> {
        self.keep_for_claim(now, to.folder);
        let unsent = self.queue.turn_of(rename).filter(|it| self.queue.ops[it].progress.never_sent);
        if let Some((turn, &Renaming::Unleased(request))) =
            unsent.zip(self.locks.turns.renames.get(&rename))
        {
            self.lease_name_first(now, rename);
            let answer = match self.online {
                true => self.await_stand_in(now, to, turn, Some(request)),
                false => self.confirm_with_office(now, to, turn).map(drop),
            };
            if self.online && matches!(answer, Err(Stop::Refused(_))) {
                self.take_making_back(now, turn);
            }
            answer?;
            self.locks.turns.renames.insert(rename, Renaming::Leased);
            self.queue.hasten(turn);
        }
        // Nobody in the office can have been given the name.
        if !self.online && self.locks.turns.renames.get(&rename) == Some(&Renaming::Leased) {
            return Ok(());
        }
        self.await_name(now, to, rename).map(drop)
    }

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
            None => self.await_stand_in(now, place, turn, None),
        };
        if let Err(Stop::Refused(_)) = answer {
            self.take_making_back(now, turn);
        }
        answer.map(|()| making)
    }

    /// `request` is as in [`Renaming::Unleased`].
    fn await_stand_in(
        &mut self,
        now: Now,
        at: &Place,
        turn: Turn,
        request: Option<OpId>,
    ) -> Result<(), Stop> {
        let mut claim = self.name_claim(at, turn);
        let rename = request.map(|it| std::mem::replace(&mut claim.making, it));
        let is_asked = |it: &Lock| it.claim.as_ref().is_some_and(|it| it.making == claim.making);
        let Some(lock) = self.locks.files.get_mut(&claim.id()).filter(|it| is_asked(it)) else {
            return Err(self.ask_for_stand_in(now, at, claim, rename).into());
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

    fn ask_for_stand_in(
        &mut self,
        now: Now,
        at: &Place,
        mut claim: NameClaim,
        rename: Option<OpId>,
    ) -> Need {
        let (file, mode) = (claim.id(), LockMode::Exclusive);
        self.take_back_unlock(now, file, mode);
        let id = self.queue_request(now, file, Change::Lock { file, mode, base: None }, None);
        if let Some(rename) = rename {
            claim.making = id;
            self.locks.turns.renames.insert(rename, Renaming::Unleased(id));
        }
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
