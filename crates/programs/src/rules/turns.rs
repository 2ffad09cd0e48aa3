//! A program that reads a file under a lock, and then saves it, is taking its turn. What it writes may
//! well undo the last turn, as a queue's worker or a flag's toggler does, and is no sign of an old copy.

use rushes_ledger::limits::bound;
use rushes_ledger::{Holding, OpId, Place, Proof, Spot};

use super::bases::family;
use crate::state::bases::{Extent, Memory, Owner, Record};
use crate::state::loads::{Load, LockFile};
use crate::{Caller, Judge, Missed, Now};

/// Forgetting one can only add a conflict.
const MAX_LOCK_FILES: usize = 64;
/// A larger file is only named like a lock, as `Cargo.lock` is.
const MAX_LOCK_FILE_BYTES: u64 = 4096;

impl Judge {
    /// The caller is filling that name.
    pub(crate) fn note_if_lock_file(&mut self, caller: &Caller, place: &Place) {
        if self.settings().is_lock(&place.name) {
            let (spot, script) = (place.spot(), caller.ancestors.first().copied());
            self.loads.lock_files.retain(|it| it.spot != spot);
            self.loads.lock_files.truncate(bound(MAX_LOCK_FILES) - 1);
            self.loads.lock_files.push_front(LockFile { spot, maker: caller.process, script });
        }
    }

    /// Whether the caller or an ancestor has a lock that may be for the file at `place`.
    fn has_lock_for(&self, caller: &Caller, place: &Place) -> bool {
        let family = family(caller);
        let is_client = caller.process.is_client();
        let mut lock_files = self.loads.lock_files.iter().filter(|it| {
            let is_beside = !is_client && it.spot.folder == place.folder;
            family.contains(&it.maker)
                || (is_beside && it.script.is_some_and(|it| family.contains(&it)))
        });
        let has_lock_file = lock_files.any(|it| {
            self.shown_at(&it.spot).is_some_and(|lock| {
                let is_held = lock.saved.as_ref().is_none_or(|it| {
                    it.content.size() <= MAX_LOCK_FILE_BYTES
                        && !self.is_colleagues(lock.file, it.version)
                });
                is_held && (!is_client || has_stem_of(&lock.place, place))
            })
        });
        // A client is many programs, so only a lock on this very file says anything.
        has_lock_file
            || match is_client {
                true => self
                    .shown_at(&place.spot())
                    .is_some_and(|it| self.is_locked_by(it.file, &family)),
                false => self.has_any_lock(&family),
            }
    }

    pub(crate) fn note_if_under_lock(&mut self, by: &Caller, place: &Place, version: OpId) {
        if self.has_lock_for(by, place) {
            let process = Some(by.process);
            self.loads.add(Load { process, is_under_lock: true, ..Load::peek(version, by.uid) });
        }
    }

    /// For a save at `place` on `base`.
    pub(crate) fn prove_turn(
        &self,
        now: Now,
        proof: &mut Proof,
        makers: &[&Caller],
        place: &Place,
        base: Option<OpId>,
    ) {
        let Some(base) = base else { return };
        let memory =
            self.bases.get(&place.spot(), &Vec::from_iter(makers.iter().map(|it| it.process)));
        if memory.missed.is_some_and(|it| it.version != base) {
            let holdings = makers.iter().map(|by| self.holding(now, by, (place, &memory), base));
            proof.over_own_save = holdings.flatten().max_by_key(|it| *it == Holding::Anything);
        }
        if !self.was_read(base, &proof.uids) {
            return;
        }
        for by in makers {
            let (family, has_lock) = (family(by), self.has_lock_for(by, place));
            let mut reads = self.loads.of(base, by.uid).filter(|it| it.is_under_lock);
            proof.is_deliberate |=
                reads.any(|it| has_lock || it.process.is_some_and(|it| family.contains(&it)));
            let own = memory.of(Owner::Process(by.process), now);
            let holds_nothing = own.is_none_or(|it| it.held() == Extent::NOTHING);
            proof.holds_lock |= has_lock && holds_nothing;
            // It cannot be saving an old copy, and may rely on what an earlier run has read, as git does.
            proof.is_deliberate |= holds_nothing && self.has_own_lock_file_open(by);
        }
    }

    /// `None` if the caller goes on from its own save, or is taking a turn.
    fn holding(
        &self,
        now: Now,
        by: &Caller,
        (place, memory): (&Place, &Memory),
        base: OpId,
    ) -> Option<Holding> {
        let has_base = |it: &Record| it.base.version() == Some(base);
        let own = memory.of(Owner::Process(by.process), now).filter(has_base);
        let is_unread = memory.of(Owner::User(by.uid), now).is_some_and(|it| it.is_own_save);
        let holds_older = own.is_some_and(|it| it.held_another);
        match own {
            Some(_) if is_unread => None,
            _ if !holds_older && self.has_lock_for(by, place) => None,
            Some(own) if !holds_older && own.held() == Extent::Most => Some(Holding::OnlyItsBase),
            _ => Some(Holding::Anything),
        }
    }

    pub fn last_missed(&self, spot: &Spot) -> Option<Missed> {
        self.bases.get(spot, &[]).missed
    }

    /// Whether one of those users has read `version` since reading an older one, and not saved between.
    pub fn was_read_after_older(&self, version: OpId, uids: &[u32]) -> bool {
        uids.iter().any(|uid| self.loads.of(version, *uid).any(|it| it.has_older))
    }

    fn has_own_lock_file_open(&self, caller: &Caller) -> bool {
        let mut own = self.loads.lock_files.iter().filter(|it| it.maker == caller.process);
        !caller.process.is_client() && own.any(|it| self.drafts().at(&it.spot).next().is_some())
    }
}

/// As `bin.lck` has that of `bin.avb`, and `bin.avb.lock` too.
fn has_stem_of(lock: &Place, file: &Place) -> bool {
    let stem = |it: &Place| it.name.as_bytes().split(|it| *it == b'.').next().map(<[u8]>::to_vec);
    lock.folder == file.folder && stem(lock) == stem(file)
}
