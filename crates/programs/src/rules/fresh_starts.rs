//! Saves that are built on nothing, though their user has missed a version at that name. Each goes
//! on the version that is or was there, unread, so its owners are told if it is lost.

use rushes_ledger::{Base, Name, Place};

use super::guard::Knowledge;
use crate::state::bases::{Origin, Owner, Record};
use crate::{Basis, Caller, DraftId, Judge, Now, Reach, family, spot_of};

/// How a file that has just been created begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Beginning {
    Appended,
    Empty,
}

impl Judge {
    /// Such a file is the next log, and no save of the one that has been taken from its name.
    pub fn note_beginning(&mut self, now: Now, id: DraftId, by: &Caller, how: Beginning) {
        if let Some(draft) = self.drafts_mut().all.edit_volatile(&id) {
            draft.live.is_log |= how == Beginning::Appended;
        }
        let draft = &self.drafts().all[&id];
        let is_created = (draft.is_new() || draft.live.is_refill) && !draft.live.was_renamed;
        if !is_created || draft.is_local || draft.live.was_shared || draft.live.changes_saved > 0 {
            return;
        }
        let place = draft.place.clone();
        let Some(known) = self.knowledge(now, by, &place) else { return };
        let Some(behind) = known.behind else { return };
        let is_rotated = behind.moved.is_some() && matches!(known.owner, Owner::User(_));
        let holds_nothing = !known.is_reader() && known.record.is_none_or(holds_no_version);
        let base = match draft.live.grown_from {
            Some(joined) => Some(Base::Unread(joined)),
            None => self.last_taken_from(&place.spot()).map(Base::RefilledUnread),
        };
        if let Some(base) = base.filter(|_| !draft.basis.knows_no_file())
            && draft.basis.replaced.is_none()
            && (is_rotated || (how == Beginning::Appended && holds_nothing))
        {
            self.drafts_mut()
                .relink(id, |it| it.basis = Basis { base, starts_afresh: true, ..it.basis });
        }
    }

    /// Those of the author, its ancestors and its user that will have only appended, once the draft is saved.
    pub(crate) fn mere_appenders(&self, now: Now, id: DraftId, author: &Caller) -> Vec<Owner> {
        let crate::Draft { live, place, .. } = &self.drafts().all[&id];
        if (!live.is_log || live.was_shared) && live.reach > Some(Reach::Nothing) {
            return Vec::new();
        }
        let memory = self.bases.get(&place.spot(), &family(author));
        Vec::from_iter(self.deciders(author).filter(|owner| {
            matches!(owner, Owner::User(_)) || memory.of(*owner, now).is_none_or(holds_no_version)
        }))
    }

    pub(crate) fn note_appenders(&mut self, at: &Place, author: &Caller, appenders: &[Owner]) {
        for owner in appenders {
            self.bases.update(&at.spot(), &family(author), |memory| {
                let own = memory.records.iter_mut().filter(|it| it.owner == *owner);
                own.for_each(|it| it.has_only_appended = true);
            });
        }
    }

    /// Programs write over whatever a failed save has left at their file's scratch name.
    pub(crate) fn is_over_leftover(&self, known: &Knowledge, place: &Place) -> bool {
        let name = place.name.as_bytes();
        let is_its_file = |stem: Name| {
            !place.name.is_backup_of(&stem)
                && self.shown_at(&spot_of(place.folder, &stem)).is_some_and(|it| !it.is_folder())
        };
        let ends = (1..name.len()).filter(|end| name[*end].is_ascii_punctuation());
        let stems = ends.flat_map(|end| [&name[..end], &name[usize::from(name[0] == b'.')..end]]);
        known.behind.is_some()
            && !known.is_reader()
            && self.settings().is_temporary(&place.name)
            && stems.filter_map(|it| Name::new(it).ok()).any(is_its_file)
    }
}

fn holds_no_version(record: Record) -> bool {
    record.origin == Origin::Missing || record.has_only_appended
}
