//! Saves whose steps cannot be joined: a name that is refilled slowly, or a folder that is replaced.
//!
//! The hub sees a new file. It is told which file had that path before, and what the program knew of
//! it, so that a colleague's version that nobody here has read still makes a conflict.

use std::collections::BTreeSet;
use std::time::Duration;

use rushes_ledger::{FileId, NameKey, Place, Predecessor};

use crate::state::Slot;
use crate::state::bases::{Base, Memory};
use crate::state::queue::{Action, Save};
use crate::{Caller, Drive, Now};

/// How long after a removal the user's base still counts: time for the steps of a script. Later, a
/// person who deleted a file means to start afresh. A program's own base counts as long as it runs.
const USERS_BASE_LIFE: Duration = Duration::from_secs(60);

/// What had a path until a change made on this workstation.
struct Former {
    file: FileId,
    /// Where its bases are kept.
    slot: Slot,
    until_ns: i64,
    /// It left the name itself, and did not just go with its folder.
    has_left: bool,
}

impl Drive {
    /// Returns what was known at the name.
    pub(super) fn note_departure(
        &mut self,
        now: Now,
        file: FileId,
        from: &Place,
    ) -> Option<Memory> {
        let slot = Slot::of(from);
        let known = self.bases.retire(&slot, None);
        let is_folder = self.is_folder(file);
        if is_folder || (known.is_some() && !self.settings.is_disposable(&from.name)) {
            let nothing = Memory::default();
            self.bases.note_departure(&slot, file, now.wall_ns, known.as_ref().unwrap_or(&nothing));
        }
        known
    }

    /// A user who has read nothing at a name bases a save on what is there when it begins.
    pub(super) fn assume_read(&mut self, caller: &Caller, place: &Place, present: Base) {
        self.bases.update(&Slot::of(place), |memory| {
            memory.set_user(caller.uid, memory.of_user(caller.uid).unwrap_or(present));
        });
    }

    /// For a file that `caller` puts at an empty name.
    pub(super) fn predecessor_at(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
    ) -> Option<Predecessor> {
        let former = self.former_at(place).filter(|_| !self.settings.is_disposable(&place.name))?;
        self.predecessor(now, caller, &former, place.folder)
    }

    /// For a save over a file that a colleague has put at a name since it was emptied here.
    pub(super) fn overtaken_predecessor(
        &self,
        now: Now,
        caller: &Caller,
        place: &Place,
    ) -> Option<Predecessor> {
        self.predecessor(now, caller, &self.departed(&Slot::of(place))?, place.folder)
    }

    /// Has the hub judge each file in `folder`, which is about to move to `to`, against the one
    /// that had its path. The move waits for that, so nobody sees an outdated file there.
    pub(super) fn queue_successions(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: FileId,
        to: &Place,
    ) {
        let mut pairs = Vec::from_iter(self.former_at(to).map(|former| (folder, former)));
        while let Some((folder, old)) = pairs.pop() {
            let mut slot = Slot::start_of(folder);
            while folder != old.file
                && let Some(stat) = self.next_stat(&mut slot)
            {
                let pair = self.occupant(&slot).zip(self.former_within(&old, &slot.key));
                let Some((file, former)) = pair else { continue };
                if stat.is_folder() {
                    pairs.push((file, former));
                } else if !self.settings.is_disposable(&stat.name)
                    && let Some(predecessor) = self.predecessor(now, caller, &former, folder)
                {
                    self.queue_succession(now, file, predecessor);
                }
            }
        }
    }

    pub(super) fn queue_succession(&mut self, now: Now, file: FileId, predecessor: Predecessor) {
        if self.drafts.introducing(file).is_some() {
            self.set_drafts_predecessor(file, Some(predecessor));
        } else if file != predecessor.file && !self.is_local_file(file) {
            let op = self.new_op(now, file, Action::Succeed(predecessor));
            self.queue.push(op);
        }
    }

    pub(super) fn set_drafts_predecessor(&mut self, file: FileId, to: Option<Predecessor>) {
        for id in self.drafts.ids_of(file) {
            self.drafts.relink(id, |draft| draft.predecessor = to);
        }
    }

    /// A queued removal of `from` now takes `into` from `place`, so that is what a refill buries.
    pub(crate) fn merge_predecessor(&mut self, place: &Place, from: FileId, into: FileId) {
        let slot = Slot::of(place);
        if self.departed(&slot).is_some_and(|former| former.file == from) {
            self.bases.update(&slot, |it| it.departure.iter_mut().for_each(|it| it.file = into));
        }
        let is_stale = |it: Option<Predecessor>| it.is_some_and(|it| it.file == from);
        let drafts = self.drafts.all.iter().filter(|(_, draft)| is_stale(draft.predecessor));
        for id in drafts.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.drafts.relink(id, |it| it.predecessor.iter_mut().for_each(|it| it.file = into));
        }
        let refills: BTreeSet<_> =
            self.queue.index.names.all(&slot).map(|turn| self.queue.ops[&turn].file).collect();
        let turns = refills.iter().flat_map(|file| self.queue.index.files.all(file));
        let turns = turns.filter(|turn| is_stale(self.queue.ops[turn].predecessor()));
        for turn in turns.collect::<Vec<_>>() {
            self.queue.rewrite(turn, |op| match &mut op.action {
                Action::Save(Save { predecessor: Some(it), .. }) | Action::Succeed(it) => {
                    it.file = into
                }
                _ => {}
            });
        }
    }

    /// For a successor in `folder`. Whoever has read a later file at the name has moved on.
    fn predecessor(
        &self,
        now: Now,
        caller: &Caller,
        former: &Former,
        folder: FileId,
    ) -> Option<Predecessor> {
        let memory = self.bases.names.get(&former.slot)?;
        let age_ns = now.wall_ns.saturating_sub(former.until_ns);
        let is_recent = i128::from(age_ns) <= USERS_BASE_LIFE.as_nanos().cast_signed();
        let base = match self.own_record(caller, memory) {
            Some(own) => (own.is_retired || !former.has_left).then_some(own.base),
            None if !is_recent => None,
            None if former.has_left => memory.former_of_user(caller.uid),
            None => memory.of_user(caller.uid),
        }?;
        let folder = Some(former.slot.folder).filter(|it| *it != folder);
        Some(Predecessor { file: former.file, base: base.version, folder })
    }

    /// What left `place` itself, or else had its path in a folder that has been replaced.
    fn former_at(&self, place: &Place) -> Option<Former> {
        let lineage = self.lineage(place.folder);
        let folders =
            lineage.iter().rev().filter_map(|it| Some((Some(*it), self.position_of(*it)?)));
        let steps = folders.chain([(None, (place.folder, &place.name))]);
        steps.fold(None, |above: Option<Former>, (file, (folder, name))| {
            let slot = Slot::new(folder, name);
            let inherited = || self.former_within(above.as_ref()?, &slot.key);
            self.departed(&slot).or_else(inherited).filter(|former| Some(former.file) != file)
        })
    }

    fn former_within(&self, folder: &Former, key: &NameKey) -> Option<Former> {
        let slot = Slot { folder: folder.file, key: key.clone() };
        match self.occupant(&slot) {
            Some(file) => Some(Former { file, slot, until_ns: folder.until_ns, has_left: false }),
            None => self.departed(&slot),
        }
    }

    fn departed(&self, slot: &Slot) -> Option<Former> {
        let departure = self.bases.names.get(slot)?.departure.as_ref()?;
        let (file, until_ns) = (departure.file, departure.wall_ns);
        Some(Former { file, slot: slot.clone(), until_ns, has_left: true })
    }
}
