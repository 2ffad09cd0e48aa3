//! Several writers of one draft, while one of them is replacing its content.
//!
//! They all see one set of bytes, as on a local disk. But nobody's `close` may publish another's
//! half, or lose what it confirms. So bytes are also kept **aside**, by reference:
//!
//! - The **ground** is the file as if no replacement had begun. Writers that replace nothing write
//!   there too, and their saves are of that.
//! - A replacement that another crosses gets bytes of its own. So does a writer that is filling the
//!   file from nothing, if another writes over it.
//!
//! When the last replacement is saved, so is the draft. One that is cut short is withdrawn from it.

use super::bases::family;
use crate::state::drafts::Ground;
use crate::state::writers::Handle;
use crate::{Content, DraftId, HandleId, Judge, Routing, Start, Touch, Withdrawal};

impl Judge {
    /// Call it before each change to a draft that has had several writers, and let no other change
    /// come between.
    pub fn route_change(&mut self, by: HandleId, touch: Touch) -> Routing {
        let mut routing = Routing::default();
        let Some(id) = self.drafts().handles.get(&by).map(|it| it.draft) else { return routing };
        if self.drafts().all[&id].is_local || self.drafts().all[&id].is_detached() {
            return routing;
        }
        self.take_over_emptying(by);
        if touch == Touch::Overwriting {
            self.spare_unsaved(id, by, &mut routing);
        }
        // Its writes would go to the ground, over whatever others have there.
        let Handle { is_filling, ref unsaved, aside, .. } = self.drafts().handles[&by];
        if is_filling
            && (!unsaved.has_data || aside.is_some())
            && touch != Touch::Emptying
            && self.drafts().is_being_replaced(id)
        {
            self.begin_replacing(by, &mut routing);
        }
        let others: Vec<_> = self.drafts().replacers(id).filter(|it| *it != by).collect();
        if touch == Touch::Emptying {
            self.keep_ground(id, by, &mut routing);
            self.drop_aside(by);
        } else if !self.drafts().handles[&by].unsaved.is_replacing {
            if touch == Touch::Overwriting {
                self.spare_fillers(id, by, &mut routing);
            }
            routing.also = match others.is_empty() {
                true => self.drafts().handles[&by].aside,
                false => Some(self.change_ground(id, &mut routing)),
            };
            return routing;
        }
        for other in others {
            self.set_aside(other, &mut routing.copies);
        }
        routing.also = self.drafts().handles[&by].aside;
        routing
    }

    /// Call it before the release of a handle whose draft has had several writers, as
    /// [`Self::route_change`]. If its replacement was cut short, the others go on without it.
    pub fn withdraw_replacement(&mut self, by: HandleId) -> Option<Withdrawal> {
        let handle = self
            .drafts()
            .handles
            .get(&by)
            .filter(|it| it.unsaved.is_replacing && it.unsaved.is_cut_short())?;
        let (id, draft) = (handle.draft, &self.drafts().all[&handle.draft]);
        let others = self.drafts().replacers(id).filter(|it| *it != by);
        // One that has no bytes of its own has not been crossed: the draft is still its own.
        let next = others.max_by_key(|it| {
            let other = &self.drafts().handles[it];
            (other.aside.is_none(), other.unsaved.change)
        });
        let back_to = match (next, &draft.live.ground) {
            _ if draft.live.handles.len() == 1 || draft.is_detached() => return None,
            (Some(next), _) => Start::Draft(self.drafts().handles[&next].aside?),
            (None, Some(ground)) => Start::Draft(ground.bytes),
            (None, None) => Start::Saved(self.last_save_of(id)?),
        };
        let mut copies = Vec::new();
        self.set_aside(by, &mut copies);
        let unsaved = &mut self.drafts_mut().handles.get_mut(&by)?.unsaved;
        unsaved.is_withdrawn = true;
        let draft = self.drafts_mut().all.edit(&id)?;
        draft.live.killed = None;
        match (next, &mut draft.live.ground) {
            (Some(next), ground) => {
                ground.iter_mut().for_each(|it| it.is_wiped = true);
                self.drop_aside(next);
            }
            (None, ground) => {
                draft.dirty = ground.as_ref().is_some_and(|it| it.change.is_some());
                if !draft.dirty {
                    (draft.live.changes_saved, draft.live.written) = (draft.live.changes, false);
                    draft.live.authors.clear();
                    draft.live.writers.clear();
                }
                self.drop_ground(id);
            }
        }
        Some(Withdrawal { copies, back_to })
    }

    /// Whether it is writing the file from nothing, and so over whatever others have put there since.
    pub fn is_filling(&self, handle: HandleId) -> bool {
        self.drafts()
            .handles
            .get(&handle)
            .is_some_and(|it| it.is_filling || it.unsaved.is_replacing)
    }

    /// The bytes to go back to could not be read, so the draft still holds the half.
    pub fn fail_withdrawal(&mut self, by: HandleId) {
        self.drafts_mut().handles.entry(by).and_modify(|it| it.unsaved.is_withdrawn = false);
    }

    /// A program that has only emptied the file may fill it through another open, or have a child do
    /// so, as in `(flock 9; echo $$ >> file) 9> file`. That is one replacement.
    fn take_over_emptying(&mut self, by: HandleId) {
        let handle = &self.drafts().handles[&by];
        let family = family(&handle.opener);
        let begun = self.drafts().replacers(handle.draft).find(|it| {
            let other = &self.drafts().handles[it];
            let is_idle = other.unsaved.has_only_emptied() && other.aside.is_none();
            *it != by && is_idle && family.contains(&other.opener.process)
        });
        let Some(begun) = begun.and_then(|it| self.drafts_mut().handles.get_mut(&it)) else {
            return;
        };
        begun.unsaved = Default::default();
        self.drafts_mut().handles.get_mut(&by).expect("it was found").unsaved.is_replacing = true;
    }

    /// `by` is about to write over part of the draft. If it is filling the file from nothing, it has
    /// not seen what others have put there since. So it replaces that, and they keep their saves.
    fn spare_unsaved(&mut self, id: DraftId, by: HandleId, routing: &mut Routing) {
        let handles = &self.drafts().handles;
        let Handle { is_filling, ref unsaved, .. } = handles[&by];
        let is_replacing = unsaved.is_replacing;
        let others = self.drafts().all[&id].live.handles.iter().copied();
        let others = others.filter(|it| *it != by && self.has_unsaved_edits(*it));
        let (fillers, editors): (Vec<_>, Vec<_>) = others.partition(|it| handles[it].is_filling);
        if !(is_filling || is_replacing) || (fillers.is_empty() && editors.is_empty()) {
            return;
        }
        let is_first = !self.drafts().is_being_replaced(id);
        if !(is_first && editors.is_empty()) {
            self.keep_ground(id, by, routing);
        }
        for filler in fillers.into_iter().filter(|_| is_first) {
            self.drafts_mut().handles.entry(filler).and_modify(|it| it.unsaved.is_replacing = true);
        }
        self.begin_replacing(by, routing);
    }

    /// `by` is about to write in place over content that others mean to be the whole file. A program
    /// that patches its own output, or its script's, is only finishing that.
    fn spare_fillers(&mut self, id: DraftId, by: HandleId, routing: &mut Routing) {
        let (handles, is_replaced) = (&self.drafts().handles, self.drafts().is_being_replaced(id));
        let family = family(&handles[&by].opener);
        let fillers = self.drafts().all[&id].live.handles.iter().copied().filter(|it| {
            let Handle { is_filling, unsaved, opener, .. } = &handles[it];
            // Beside a replacement, the ground has what the rest have written.
            let is_whole = unsaved.is_replacing || (*is_filling && !is_replaced);
            is_whole && unsaved.has_data && !family.contains(&opener.process)
        });
        for filler in Vec::from_iter(fillers) {
            self.set_aside(filler, &mut routing.copies);
        }
    }

    /// For a writer that was filling an empty file, in which others have since written.
    fn begin_replacing(&mut self, by: HandleId, routing: &mut Routing) {
        let unsaved = &mut self.drafts_mut().handles.get_mut(&by).expect("it is writing").unsaved;
        if !std::mem::replace(&mut unsaved.is_replacing, true) && !unsaved.has_data {
            self.set_aside_as(by, Start::Saved(Content::Empty), &mut routing.copies);
        }
    }

    /// `by` is about to empty the draft, and with it whatever others have not saved.
    fn keep_ground(&mut self, id: DraftId, by: HandleId, routing: &mut Routing) {
        let live = &self.drafts().all[&id].live;
        let others =
            live.handles.iter().filter(|it| **it != by).map(|it| &self.drafts().handles[it]);
        let change = others.filter(|it| it.unsaved.is_written).map(|it| it.unsaved.change).max();
        if live.ground.is_none() && change.is_some() && !self.drafts().is_being_replaced(id) {
            self.add_ground(id, Start::Draft(id), routing).change = change.flatten();
        }
        if let Some(ground) = self.drafts_mut().ground_mut(id) {
            ground.is_wiped = ground.change.is_some();
        }
    }

    fn change_ground(&mut self, id: DraftId, routing: &mut Routing) -> DraftId {
        if self.drafts().all[&id].live.ground.is_none() {
            // Without its last save the draft is outdated, and can only become a side of a conflict.
            let origin = self.last_save_of(id).map_or(Start::Draft(id), Start::Saved);
            self.add_ground(id, origin, routing);
        }
        let change = self.drafts().all[&id].live.changes + 1;
        let ground = self.drafts_mut().ground_mut(id).expect("it has just been made");
        ground.change = Some(change);
        ground.bytes
    }

    fn add_ground(&mut self, id: DraftId, origin: Start, routing: &mut Routing) -> &mut Ground {
        let bytes = self.new_draft_id();
        routing.copies.push((bytes, origin));
        let live = &mut self.drafts_mut().all.edit_volatile(&id).expect("it has a handle").live;
        live.ground.insert(Ground { bytes, change: None, is_wiped: false })
    }

    pub fn drop_ground(&mut self, id: DraftId) {
        let ground = self.drafts_mut().all.edit_volatile(&id).and_then(|it| it.live.ground.take());
        ground.into_iter().for_each(|it| self.drop_bytes(it.bytes));
    }

    fn set_aside(&mut self, handle: HandleId, copies: &mut Vec<(DraftId, Start)>) {
        self.set_aside_as(handle, Start::Draft(self.drafts().handles[&handle].draft), copies);
    }

    fn set_aside_as(&mut self, handle: HandleId, start: Start, copies: &mut Vec<(DraftId, Start)>) {
        if self.drafts().handles[&handle].aside.is_none() {
            let bytes = self.new_draft_id();
            let handle = self.drafts_mut().handles.get_mut(&handle).expect("it was found");
            handle.aside = Some(bytes);
            copies.push((bytes, start));
        }
    }

    pub fn drop_aside(&mut self, handle: HandleId) {
        let aside = self.drafts_mut().handles.get_mut(&handle).and_then(|it| it.aside.take());
        aside.into_iter().for_each(|it| self.drop_bytes(it));
    }

    /// What the draft grew from, if its file still shows that.
    fn last_save_of(&self, id: DraftId) -> Option<Content> {
        let draft = &self.drafts().all[&id];
        let saved = self.shown_as(draft.node)?.saved?;
        (Some(saved.version) == draft.live.grown_from).then_some(saved.content)
    }
}
