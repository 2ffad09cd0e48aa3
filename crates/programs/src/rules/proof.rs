//! What an operation can prove to the hub, which otherwise tells the owners of whatever it takes away.
//!
//! A version counts as loaded if the changing process, or an ancestor, has read half of it. So it
//! does if any program of that user's has read all of it, and none may hold an older one. But only
//! the first, by a process that has had no other version, lets it be replaced in silence.

use rushes_ledger::limits::bound;
use rushes_ledger::{Base, FileId, Name, OpId, Place, Proof, Purpose, Seen, Spot};

use super::bases::family;
use crate::state::bases::Owner;
use crate::state::drafts::{Basis, Part};
use crate::state::loads::{HALF, Load, Share};
use crate::state::party::Party;
use crate::{BytesRead, Caller, DraftId, HandleId, Intent, Judge, LostUnread, Now, Reach, Reading};

/// What becomes of a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Replaced,
    /// Nothing older can be put in its place by that.
    Deleted,
}

/// Forgetting one can only add a conflict.
const MAX_MAKERS: usize = 1 << 14;

impl Judge {
    /// `read` is all that is known to have reached the program through one open, or its copy.
    pub fn note_delivery(&mut self, now: Now, by: &Caller, reading: &Reading, read: BytesRead) {
        let version = reading.version;
        let place = self.shown_as(reading.node).map_or(reading.place.clone(), |it| it.place);
        if !read.is_most()
            || reading.is_rewritten
            || self.intent(by, reading) != Intent::Work
            || self.is_making_backup(by, &place.name)
        {
            return;
        }
        let memory = self.bases.get(&place.spot(), &[by.process]);
        let [known, own] =
            [Owner::User(by.uid), Owner::Process(by.process)].map(|it| memory.of(it, now));
        // Half of its user's own save may be only what they have appended.
        if read.bytes < read.file_bytes
            && !reading.is_colleagues
            && memory.saved_by.map(Party::uid) == Some(by.uid)
        {
            return;
        }
        let load = Load {
            version,
            uid: by.uid,
            share: if read.bytes < read.file_bytes { Share::Half } else { Share::All },
            process: Some(by.process).filter(|_| !self.settings().is_shell(&by.program)),
            has_older: known.is_none_or(|it| it.has_older || it.base.version() != Some(version))
                || own.is_some_and(|it| it.has_older),
            held_another: own.is_some_and(|it| it.held_another || it.has_copied == Some(version)),
            allowance: None,
            is_under_lock: false,
        };
        self.loads.add(load);
        // A filter renames a file away, and reads it under its new name.
        let kept = self.queued_proof(version).filter(|it| !it.is_blind).and_then(|it| it.keeps);
        if let Some(version) = kept.filter(|_| load.share == Share::All) {
            self.loads.add(Load { version, ..load });
        }
    }

    /// As [`Self::note_delivery`], for a read-write handle.
    pub fn note_delivery_through(&mut self, now: Now, id: HandleId, read: BytesRead) {
        let Some(handle) = self.drafts().handles.get(&id) else { return };
        if let Some(reading) = self.reading_of_draft(handle.draft) {
            self.note_delivery(now, &handle.opener.clone(), &reading, read);
        }
    }

    /// Whether what the caller reads now may be going to a backup, which is no load.
    pub fn is_backing_up(&self, by: &Caller, reading: &Reading) -> bool {
        self.is_making_backup(by, &reading.place.name)
    }

    pub(crate) fn note_peek(&mut self, uid: u32, version: OpId) {
        self.loads.add(Load::peek(version, uid));
    }

    pub(crate) fn note_reach(&mut self, by: HandleId, reach: Reach) {
        let id = self.drafts().handles.get(&by).map(|it| it.draft);
        if let Some(draft) = id.and_then(|it| self.drafts_mut().all.edit_volatile(&it)) {
            draft.live.reach = draft.live.reach.max(Some(reach));
        }
    }

    /// A writer is about to replace so many more of its file's bytes unread.
    pub fn note_lost_unread(&mut self, by: HandleId, lost: LostUnread) {
        let id = self.drafts().handles.get(&by).map(|it| it.draft);
        if let Some(draft) = id.and_then(|it| self.drafts_mut().all.edit_volatile(&it)) {
            let bytes = draft.live.lost_unread.bytes.saturating_add(lost.bytes);
            draft.live.lost_unread = LostUnread { bytes, ..lost };
        }
    }

    /// The hub has made the new file `version` part of another, and programs here have moved on from it
    /// without seeing that.
    pub fn note_overtaken(&mut self, spot: &Spot, version: OpId) {
        self.bases.update(spot, &[], |memory| memory.overtaken = Some(version));
    }

    pub fn was_overtaken(&self, spot: &Spot, version: OpId) -> bool {
        self.bases.get(spot, &[]).overtaken == Some(version)
    }

    /// It is what a program had written of a new file when it was cut short.
    pub fn note_half(&mut self, version: OpId) {
        self.loads.add(Load::peek(version, HALF));
    }

    pub fn is_half(&self, version: OpId) -> bool {
        self.loads.of(version, HALF).next().is_some()
    }

    /// However little, by any of those users.
    pub fn was_read(&self, version: OpId, uids: &[u32]) -> bool {
        uids.iter().any(|uid| self.loads.of(version, *uid).next().is_some())
    }

    /// Whether one user made `version` here, and `uids` is only that user.
    pub fn is_own_work(&self, version: OpId, uids: &[u32]) -> bool {
        self.loads.makers.iter().find(|it| it.0 == version).is_some_and(|it| uids == [it.1])
    }

    pub fn has_several_users(&self, spot: &Spot) -> bool {
        let records = self.bases.get(spot, &[]).records;
        records.iter().filter(|it| matches!(it.owner, Owner::User(_))).count() > 1
    }

    pub(crate) fn has_loaded(&self, by: &Caller, version: OpId, fate: Fate) -> bool {
        let is_replaced = fate == Fate::Replaced;
        self.loads.of(version, by.uid).filter(|it| it.share > Share::Peek).any(|load| {
            match load.process.is_some_and(|it| family(by).contains(&it)) {
                // A client is many programs, and that read may have been its file browser's preview.
                true if by.process.is_client() => !(is_replaced && load.has_older),
                // A copier reads a file only to find what it need not write.
                true => !(is_replaced && self.settings().is_copier(&by.program)),
                false => load.share == Share::All && !(is_replaced && load.has_older),
            }
        })
    }

    /// Those by the caller itself, or by an ancestor.
    pub(crate) fn own_loads(
        &self,
        by: &Caller,
        version: OpId,
    ) -> impl Iterator<Item = Load> + use<> {
        let family = family(by);
        let loads = self.loads.of(version, by.uid);
        let loads = loads.filter(|it| it.share > Share::Peek);
        loads.filter(move |load| load.process.is_some_and(|it| family.contains(&it)))
    }

    fn has_loaded_only(&self, by: &Caller, version: OpId) -> bool {
        let loads = Vec::from_iter(self.own_loads(by, version));
        !self.settings().is_copier(&by.program)
            && !loads.is_empty()
            && loads.iter().all(|it| !it.held_another)
    }

    /// For the operation `op`, which `makers` have made, and by which `versions` may meet that fate.
    pub fn prove(
        &mut self,
        now: Now,
        op: OpId,
        makers: &[&Caller],
        versions: &[Option<OpId>],
        fate: Fate,
    ) -> Proof {
        let uids = distinct(makers.iter().map(|it| it.uid));
        let each_user = |has: &dyn Fn(&Caller) -> bool| {
            uids.iter().all(|uid| makers.iter().any(|it| it.uid == *uid && has(it)))
        };
        let versions = distinct(versions.iter().flatten().copied());
        let is_loaded = |version: &OpId| each_user(&|it| self.has_loaded(it, *version, fate));
        let loaded = Vec::from_iter(versions.iter().copied().filter(is_loaded));
        let is_second_hand = |version: &OpId| {
            fate == Fate::Replaced && !each_user(&|it| self.has_loaded_only(it, *version))
        };
        let second_hand = loaded.iter().copied().filter(is_second_hand).collect();
        let clients = distinct(makers.iter().filter_map(|it| it.process.client()));
        let first = makers.first().filter(|_| !versions.is_empty());
        let work = first.map(|it| self.works.join(now, it, op));
        if let (&[uid], Fate::Replaced) = (&uids[..], fate) {
            self.loads.makers.truncate(bound(MAX_MAKERS) - 1);
            self.loads.makers.push_front((op, uid));
        }
        Proof { uids, loaded, second_hand, clients, work, ..Proof::default() }
    }

    /// For the save `op` of that part of a draft. Call it before the draft has grown from that save.
    pub fn prove_save(
        &mut self,
        now: Now,
        (id, part): (DraftId, Part),
        op: OpId,
        authors: &[Caller],
    ) -> Proof {
        let draft = self.drafts_mut().all.edit_volatile(&id);
        let lost = draft.map(|it| std::mem::take(&mut it.live.lost_unread)).unwrap_or_default();
        let draft = &self.drafts().all[&id];
        let (grown_from, reach) = (draft.live.grown_from, draft.live.reach);
        let anothers = draft.live.anothers;
        let (renamer, is_shared) = (draft.live.renamer.clone(), draft.live.was_shared);
        let earlier = draft.mark.as_ref().map(|it| (it.saved.version, it.proof.clone()));
        let versions = [draft.basis.base.version(), grown_from];
        let (is_rerender, refills_own_move) =
            (is_rerender(draft.basis), draft.basis.refills_own_move);
        let forgotten = draft.other_uid.filter(|_| draft.live.authors.is_empty());
        let forgotten = forgotten.map(|uid| Caller { uid, ..Caller::default() });
        let makers = Vec::from_iter(authors.iter().chain(&renamer).chain(&forgotten));
        let mut proof = self.prove(now, op, &makers, &versions, Fate::Replaced);
        proof.loaded.retain(|_| !is_rerender && !refills_own_move);
        proof.refills_own_move = refills_own_move;
        let draft = &self.drafts().all[&id];
        proof.holds_lock = self.is_locked(draft.node);
        self.prove_turn(now, &mut proof, &makers, &draft.place, versions[0]);

        // Beside a replacement, another writer's save may still hold what the draft grew from.
        let is_whole = reach.is_none_or(|it| it == Reach::Whole) || part != Part::Whole;
        proof.keeps = grown_from.filter(|_| !is_whole || (is_shared && part != Part::Own));
        if let Some(kept) = proof.keeps.filter(|_| is_whole || reach == Some(Reach::Part)) {
            let has_looked = |uid: &u32| self.loads.of(kept, *uid).next().is_some();
            let is_unseen = is_whole || !proof.uids.iter().all(has_looked);
            // Patches add up. Once that has been told, the count begins again.
            let peeks = proof.uids.iter().flat_map(|uid| self.loads.of(kept, *uid));
            let first = (lost.bytes > 0).then_some(lost.file_bytes / 2);
            let before = peeks.filter_map(|it| it.allowance).min().or(first);
            let allowance = before.and_then(|it| it.checked_sub(lost.bytes));
            proof.is_blind = is_unseen || (before.is_some() && allowance.is_none());
            proof.overwrites = anothers == Some(kept);
            // A database goes on to its next commit without another look.
            let uids = proof.uids.iter().filter(|_| !is_unseen);
            uids.for_each(|uid| self.loads.add(Load { allowance, ..Load::peek(op, *uid) }));
        }
        earlier.into_iter().for_each(|(version, earlier)| supersede(&mut proof, version, &earlier));
        proof
    }

    /// It replaces nothing, but it is its writers' work once somebody restores it.
    pub fn prove_unfinished(&self, id: DraftId) -> Proof {
        let draft = &self.drafts().all[&id];
        Proof { uids: distinct(draft.other_uid.into_iter().chain([draft.uid])), ..Proof::default() }
    }

    /// For the rename `op` of `left`. It takes the place of the `unsent` saves that made that.
    pub fn prove_rename(
        &mut self,
        now: Now,
        (op, by): (OpId, &Caller),
        (left, to): (&Seen, &Place),
        basis: Basis,
        unsent: &[OpId],
    ) -> Proof {
        let may_be_loaded = !is_rerender(basis) && !basis.refills_own_move;
        let versions = [basis.base.version().filter(|_| may_be_loaded), Some(left.version)];
        let mut proof = self.prove(now, op, &[by], &versions, Fate::Replaced);
        (proof.keeps, proof.refills_own_move) = (Some(left.version), basis.refills_own_move);
        self.prove_turn(now, &mut proof, &[by], to, basis.base.version());
        // It had that lock file all along, or is a person's answer to a conflict.
        let is_turn = self.settings().is_lock(&left.at.name) || is_merged_copy(&left.at.name);
        proof.is_deliberate |= is_turn
            && basis.base.version().is_some_and(|it| self.own_loads(by, it).next().is_some());
        for &version in unsent.iter().rev() {
            self.queued_proof(version).inspect(|it| supersede(&mut proof, version, it));
        }
        proof
    }

    /// For the deletion `op` of `seen`, whose draft was renamed away. Its writers threw that away.
    pub fn prove_writers_deletion(
        &mut self,
        now: Now,
        id: DraftId,
        op: OpId,
        seen: &Seen,
    ) -> Option<Proof> {
        let writers =
            Some(self.drafts().all[&id].live.authors.clone()).filter(|it| !it.is_empty())?;
        // Another user may have emptied the name for them.
        let others = self
            .queued_proof(op)?
            .uids
            .iter()
            .filter(|uid| writers.iter().all(|it| it.uid != **uid));
        let others = Vec::from_iter(others.map(|&uid| Caller { uid, ..Caller::default() }));
        let writers = Vec::from_iter(writers.iter().chain(&others));
        Some(self.prove(now, op, &writers, &[Some(seen.version)], Fate::Replaced))
    }

    /// For a command `op` about `file`.
    pub fn prove_request(&mut self, now: Now, op: OpId, file: FileId, by: &Caller) -> Proof {
        let current = self.entry(file).map(|it| it.made_by);
        let proof = self.prove(now, op, &[by], &[current], Fate::Deleted);
        Proof { work: Some(self.works.join(now, by, op)), ..proof }
    }
}

/// As `rushes resolve` names the file that it is to keep.
fn is_merged_copy(name: &Name) -> bool {
    name.as_bytes().starts_with(b".rushes-resolve-")
}

/// A render is not built on the frame that it replaces, whoever has played that.
fn is_rerender(basis: Basis) -> bool {
    basis.purpose == Purpose::Render
        && matches!(basis.base, Base::Unread(_) | Base::RefilledUnread(_))
}

/// The hub will never hear of `version`, so the operation that goes in its place answers for it.
fn supersede(proof: &mut Proof, version: OpId, earlier: &Proof) {
    // A version counts as loaded only if every one of those users has loaded it.
    if earlier.uids.iter().any(|it| !proof.uids.contains(it)) {
        proof.loaded.retain(|it| *it == version || earlier.loaded.contains(it));
    }
    proof.uids = distinct(proof.uids.iter().chain(&earlier.uids).copied());
    proof.holds_lock |= earlier.holds_lock;
    proof.is_deliberate |= earlier.is_deliberate;
    proof.clients = distinct(proof.clients.iter().chain(&earlier.clients).copied());
    if proof.keeps == Some(version) {
        (proof.keeps, proof.is_blind) = (earlier.keeps, proof.is_blind || earlier.is_blind);
        proof.loaded.extend(earlier.keeps.filter(|it| earlier.loaded.contains(it)));
        proof.second_hand.extend(earlier.keeps.filter(|it| earlier.second_hand.contains(it)));
        proof.overwrites |= earlier.overwrites;
    }
}

fn distinct<T: Ord>(all: impl Iterator<Item = T>) -> Vec<T> {
    std::collections::BTreeSet::from_iter(all).into_iter().collect()
}
