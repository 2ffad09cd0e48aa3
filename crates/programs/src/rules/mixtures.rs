//! No save is a mixture. A change in place keeps the other bytes of the version that it opened, so
//! a process that holds an older one must load that first.

use super::bases::family;
use crate::state::bases::{Extent, Owner, Record};
use crate::state::party::Party;
use crate::{BytesRead, Caller, DraftId, HandleId, Judge, Now, Reach};

impl Judge {
    /// Whether a change in place through the handle would put work on one version among the bytes
    /// of a colleague's later one. Once the answer has been no, it stays so.
    pub fn would_mix(&mut self, now: Now, id: HandleId) -> bool {
        let is_new = self.drafts().handles.get(&id).is_some_and(|it| !it.may_patch);
        let would_mix = is_new && self.holds_other_than_opened(now, id) == Some(true);
        self.drafts_mut().handles.entry(id).and_modify(|it| it.may_patch = !would_mix);
        would_mix
    }

    /// A program that locks the file, and then reads through the handle, goes by what it finds there.
    pub(crate) fn note_read_by_patcher(&mut self, id: HandleId, read: BytesRead) {
        let handle = &self.drafts().handles[&id];
        let (draft, family) = (&self.drafts().all[&handle.draft], family(&handle.opener));
        if read.bytes > 0 && self.is_locked_by(draft.file, &family) {
            self.drafts_mut().handles.entry(id).and_modify(|it| it.may_patch = true);
        }
    }

    fn holds_other_than_opened(&self, now: Now, id: HandleId) -> Option<bool> {
        let handle = &self.drafts().handles[&id];
        let (writer, draft) = (&handle.opener, &self.drafts().all[&handle.draft]);
        // Samba replaces a resource fork by writing after a header of its own.
        let is_fork = writer.process.is_client() && draft.place.name.is_fork();
        let keeps_bytes = draft.live.grew_from_content
            && !is_fork
            && handle.guarded.reach < Reach::Whole
            && !self.drafts().is_being_replaced(handle.draft);
        if !keeps_bytes {
            return None;
        }
        let present = draft.live.grown_from?;
        let known = self.knowledge(now, writer, &draft.place)?;
        // A render replaces a frame, and is not built on the one that its program wrote before.
        let is_render = self.settings().is_render(&writer.program, &draft.place.name);
        let behind = known.behind.filter(|it| !it.is_local && (known.is_reader() || !is_render))?;
        let has_present = known.record.filter(|it| it.base.version() == Some(present));
        let is_current = [Some(present), handle.guarded.opened].contains(&Some(behind.knew))
            || has_present.is_some_and(|it| {
                it.has_reread
                    || self.is_own_side(
                        Party::of(writer),
                        &draft.place.spot(),
                        present,
                        behind.knew,
                    )
            });
        let holds_any = known.record.map_or(behind.is_reader, |it| it.held() > Extent::NOTHING);
        Some(matches!(known.owner, Owner::Process(_)) && holds_any && !is_current)
    }

    /// What the author and its ancestors hold of the file, if the draft's save will leave that as it is.
    pub(crate) fn patchers(&self, now: Now, id: DraftId, author: &Caller) -> Vec<Patcher> {
        let crate::Draft { live, place, .. } = &self.drafts().all[&id];
        let is_first_content =
            !live.grew_from_content && !live.is_log && live.reach > Some(Reach::Nothing);
        if is_first_content || live.reach.is_none_or(|it| it == Reach::Whole) {
            return Vec::new();
        }
        let memory = self.bases.get(&place.spot(), &family(author));
        Vec::from_iter(family(author).into_iter().map(Owner::Process).map(|owner| {
            let record = memory.of(owner, now);
            let has_reread = |it: Record| it.has_reread && it.base.version() == live.grown_from;
            let held = record.map_or(Extent::NOTHING, |it| it.held());
            Patcher { owner, held, has_reread: record.is_some_and(has_reread) }
        }))
    }

    pub(crate) fn note_patchers(&mut self, id: DraftId, author: &Caller, patchers: &[Patcher]) {
        let spot = self.drafts().all[&id].place.spot();
        for patcher in patchers {
            self.bases.update(&spot, &family(author), |memory| {
                let own = memory.records.iter_mut().filter(|it| it.owner == patcher.owner);
                own.for_each(|it| {
                    (it.most_held, it.has_reread) = (patcher.held, patcher.has_reread)
                });
            });
        }
    }
}

/// As in [`Record`].
pub(crate) struct Patcher {
    owner: Owner,
    held: Extent,
    has_reread: bool,
}
