//! What this desk says to a colleague who wants a lock.

use rushes_format::MachineId;
use rushes_ledger::{Change, FileId, LockMode, NameKey, Place, SaveKind, Spot};

use super::attempts::Wanted;
use super::unanswered::MAX_ABANDONED;
use crate::state::queue::Action;
use crate::{Drive, LockAnswer, LockObjection, LockQuestion, Now};

impl Drive {
    /// Only an editor of the lock's project can contest it, or learn who has it.
    pub fn answer_colleague(
        &mut self,
        now: Now,
        asker: MachineId,
        question: &LockQuestion,
    ) -> LockAnswer {
        if question.seen.is_some() {
            self.locks.office.attempts.doubt(asker);
        } else if !self.is_adrift() {
            return LockAnswer::NotAdrift;
        }
        if question.is_inherited {
            // So no program here gets the lock without asking it again, whatever the hub grants.
            self.locks.office.attempts.handle_greeting(asker);
        }
        let folder = self.folder_at_end_of(&question.way);
        let folder =
            folder.filter(|it| self.locks.office.is_editor(asker, self.contested_project(*it)));
        let named = folder.map(|folder| Place { folder, name: question.name.clone() });
        let own = question.file.and_then(|it| self.contested_place(asker, it));
        let moved = self.moved_objection(asker, question).filter(|_| !question.ignores_saves);
        let Some(place) = named.clone().or(own.clone()) else {
            return moved.map_or(LockAnswer::Free, LockAnswer::Refused);
        };
        // It asks again in a moment.
        if named.as_ref().is_some_and(|it| !self.search_for_guarded(now, it)) {
            return LockAnswer::GiveWay;
        }
        let lock = Wanted { file: question.file, ..Wanted::name(&place) };
        if question.may_share && self.is_only_flocked(&lock.spot) {
            return LockAnswer::Free;
        }
        let goes_first = asker < self.machine;

        // Each has the name in its queue, so each would refuse the other.
        if question.is_unconfirmed
            && let Some(making) = self.locks.office.attempts.unconfirmed(now.steady, &lock)
        {
            if !goes_first {
                return LockAnswer::GiveWay;
            }
            self.locks.office.attempts.end(&lock);
            self.give_name_up(now, &place, making);
        }
        let objection = match question.file {
            Some(file) => {
                let is_coming = !question.is_inherited && self.has_or_wants_lease(file, &lock.spot);
                (is_coming || self.holds_file(file, &lock.spot)).then_some(LockObjection::Held)
            }
            None => self.objection_to_name(&lock.spot, question),
        };
        // An online asker hears of it from the hub.
        let is_reserved = question.seen.is_some()
            && !question.is_inherited
            && named.iter().chain(&own).any(|it| self.has_reserved(now, it, question.file));
        let objection = objection
            .or(is_reserved.then_some(LockObjection::Reserved))
            .or_else(|| {
                self.guards_objection(&named.filter(|_| !question.ignores_saves)?, question)
            })
            .or(moved);
        match objection {
            Some(objection) => LockAnswer::Refused(objection),
            None if self.locks.office.attempts.contest(now.steady, &lock, goes_first) => {
                LockAnswer::GiveWay
            }
            None => match Vec::from_iter(self.abandoned_here(&lock.spot).take(MAX_ABANDONED)) {
                makings if makings.is_empty() => LockAnswer::Free,
                makings => LockAnswer::Abandoned(makings),
            },
        }
    }

    /// Where a file is on this desk, if the asker may edit it there.
    pub(super) fn contested_place(&self, asker: MachineId, file: FileId) -> Option<Place> {
        let place = self.place_here(file)?;
        self.locks.office.is_editor(asker, self.contested_project(place.folder)).then_some(place)
    }

    fn place_here(&self, file: FileId) -> Option<Place> {
        let mut turns = self.queue.index.files.all(&file).rev();
        let last = turns.find_map(|turn| Some(self.queue.ops[&turn].filling()?.0.clone()));
        last.or_else(|| Some(self.mirror.entry(file)?.place()))
    }

    /// From the deepest folder whose id is known here, it goes by names.
    fn folder_at_end_of(&self, way: &[(FileId, NameKey)]) -> Option<FileId> {
        let known = way.iter().rposition(|(folder, _)| self.is_folder(*folder));
        let (start, rest) = known.map_or((FileId::ROOT, way), |at| (way[at].0, &way[at + 1..]));
        rest.iter().try_fold(start, |folder, (_, key)| {
            let shown = self.shown_at(&Spot { folder, key: key.clone() })?;
            shown.is_folder().then_some(shown.file)
        })
    }

    /// Whether a program has it exclusively.
    fn holds_file(&self, file: FileId, spot: &Spot) -> bool {
        let own = self.place_here(file).and_then(|it| self.shown_at(&it.spot()));
        let own = own.into_iter().chain(self.shown_as(self.nodes.node(file)));
        let mut shown = own.filter(|it| it.file == file).chain(self.shown_at(spot));
        shown.any(|it| !it.is_local && self.locks.exclusive.contains_key(&it.node))
    }

    /// An exclusive one.
    fn has_or_wants_lease(&self, file: FileId, spot: &Spot) -> bool {
        let leased = [Some(file), Some(spot.lock_id()), self.shown_at(spot).map(|it| it.file)];
        let mut leases = leased.iter().flatten().filter_map(|it| self.locks.files.get(it));
        let is_exclusive = |turn| {
            let action = &self.queue.ops[&turn].action;
            matches!(action, Action::Request(Change::Lock { mode: LockMode::Exclusive, .. }))
        };
        leases.any(|it| {
            it.held == Some(LockMode::Exclusive)
                || it.asking.and_then(|id| self.queue.turn_of(id)).is_some_and(is_exclusive)
        })
    }

    /// A name is free only if the asker's lock file will meet no other at the hub.
    fn objection_to_name(&self, spot: &Spot, question: &LockQuestion) -> Option<LockObjection> {
        let committed = self.committed_at(spot);
        let is_made_here = self.shown_at(spot).is_some_and(|it| {
            !it.is_local && (it.saved.is_none() || it.version() != committed.map(|it| it.made_by))
        });
        // After a restart, one that has been deleted is still sent, as the hub may have had it. So is a rename.
        let is_yet_to_be_sent = self.queue.index.names.all(spot).any(|turn| {
            let op = &self.queue.ops[&turn];
            let filled = op
                .filling()
                .filter(|_| op.is_kind(SaveKind::Ordinary) || op.taken().is_some())
                .map(|it| it.0);
            filled.or(op.placement().flatten()).is_some_and(|at| at.spot() == *spot)
                && !self.queue.is_stuck(turn)
        });
        if is_made_here || is_yet_to_be_sent {
            return Some(LockObjection::Held);
        }
        // An online asker hears of a committed one from the hub.
        let (entry, seen) = committed.zip(question.seen.as_ref())?;
        match entry.author.machine == self.machine {
            _ if question.broken == Some(entry.made_by) => None,
            true => Some(LockObjection::Held),
            false => self.is_news(entry, seen).then(|| LockObjection::Newer(entry.name.clone())),
        }
    }
}
