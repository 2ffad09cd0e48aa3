//! When a draft becomes a save.
//!
//! A flush comes with every `close` of every duplicate, so it cannot mean "finished", and the
//! release comes only after `close` has returned. So the opener's flush makes a durable mark, which
//! is shown here and which recovery sends. The mark goes out at `fsync` or the last release.

use std::time::Duration;

use rushes_ledger::{Attributes, FileId, OpId, SaveKind};

use super::joining::delay;
use crate::state::Slot;
use crate::state::bases::Base;
use crate::state::drafts::{Attachment, Mark, Purpose};
use crate::state::queue::{Action, Save};
use crate::{
    Content, DraftId, Drive, Flush, HandleId, Now, ProcessId, Saved, SnapshotTicket, Task,
};

/// How long readers wait for a release that may follow a flush.
const RELEASE_WAIT: Duration = Duration::from_millis(25);

impl Drive {
    pub fn flush(&mut self, now: Now, handle: HandleId, flush: Flush) -> Option<SnapshotTicket> {
        let handle = self.drafts.handles.get_mut(&handle)?;
        let id = handle.draft;
        let is_opener = flush.process == handle.opener.process;
        let is_for_children = self.settings.is_shell(&handle.opener.program);
        let has_written = handle.writers.contains(&Some(flush.process));
        let may_have_written = has_written || handle.writers.contains(&None);
        // An opener that is no shell, and has closed its own copy, has handed the file over.
        let is_heir = handle.flushed && !is_for_children && may_have_written;
        handle.flushed |= is_opener;
        let is_closed_by_opener = handle.flushed;
        // The death of a child that merely inherited the descriptor means nothing.
        if flush.killed && (is_opener || has_written || (is_for_children && may_have_written)) {
            self.note_killed(now, id, flush.process);
        }
        let draft = self.drafts.all.edit_volatile(&id)?;
        if !draft.dirty || draft.is_abandoned() || draft.attachment == Attachment::Detached {
            return None;
        }
        if draft.live.written && (is_opener || is_heir) {
            return self.ticket(id, Purpose::Mark);
        }
        if is_closed_by_opener {
            draft.live.closing_until = Some(now.steady + RELEASE_WAIT);
        }
        None
    }

    /// For `fsync`, and before `unlock` through a writing handle.
    pub fn sync(&mut self, now: Now, handle: HandleId) -> Option<SnapshotTicket> {
        let id = self.drafts.handles.get(&handle)?.draft;
        let draft = &self.drafts.all[&id];
        if draft.dirty && !draft.is_abandoned() && draft.attachment != Attachment::Detached {
            return self.ticket(id, Purpose::Send);
        }
        self.send_mark(now, id);
        None
    }

    pub fn release(&mut self, now: Now, handle: HandleId) -> Option<SnapshotTicket> {
        let id = self.drafts.handles.remove(&handle)?.draft;
        let draft = self.drafts.all.edit_volatile(&id)?;
        draft.live.handles.remove(&handle);
        if !draft.live.handles.is_empty() {
            return None;
        }
        let purpose = if draft.is_abandoned() || draft.attachment == Attachment::Detached {
            let is_on_the_hub = draft.base.is_some() || draft.mark.is_some();
            (draft.live.written && is_on_the_hub).then_some(Purpose::Unfinished)
        } else {
            Some(Purpose::Send)
        };
        match purpose.filter(|_| draft.dirty) {
            Some(purpose) => self.ticket(id, purpose),
            None => {
                self.finish_draft(now, id);
                None
            }
        }
    }

    /// Every ticket must come back, with `None` if there is no snapshot to be had. Take one draft's
    /// snapshots one at a time.
    pub fn handle_snapshot(&mut self, now: Now, ticket: SnapshotTicket, content: Option<Content>) {
        let SnapshotTicket { draft: id, purpose, changes } = ticket;
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return };
        draft.live.tickets -= 1;
        let is_new = changes > draft.live.changes_saved;
        let is_detached = draft.attachment == Attachment::Detached;
        // A new file of which nothing reached the disk still exists.
        let is_blank = draft.attachment == Attachment::Introduces && draft.mark.is_none();
        let is_last = draft.live.handles.is_empty();
        let is_cut_short = draft.live.killed.is_some();
        match content.or((is_blank && is_last).then_some(Content::Empty)) {
            Some(snapshot) => {
                self.queue.uploads.hold(&snapshot);
                let content = if snapshot.size() == 0 { Content::Empty } else { snapshot.clone() };
                if is_new && (purpose == Purpose::Unfinished || is_detached) {
                    self.keep_unfinished(now, id, content, changes);
                } else if is_new {
                    if is_cut_short {
                        self.keep_for_original(now, id, content.clone());
                    }
                    self.mark(id, content, changes);
                }
                self.queue.uploads.let_go(&snapshot);
            }
            None if is_last => {
                let path = self.path_to(&self.drafts.all[&id].place);
                self.tell(now, path, "stays at its last save: later writes did not reach the disk");
            }
            None => {}
        }
        if purpose == Purpose::Send {
            self.send_mark(now, id);
        }
        if is_last {
            self.finish_draft(now, id);
        }
    }

    /// Takes up the saves that the last run was in the middle of: waits again for names to be
    /// refilled, sends the marks, and asks for whatever else the drafts hold.
    ///
    /// After a crash, any of a draft's unsynced bytes may be missing. So they never replace
    /// content; they are kept as unfinished.
    pub fn recover_drafts(&mut self, now: Now) -> Vec<SnapshotTicket> {
        self.resume_waits(now);
        let mut tickets = Vec::new();
        for id in self.drafts.all.keys().copied().collect::<Vec<_>>() {
            self.send_mark(now, id);
            let draft = &self.drafts.all[&id];
            let is_detached = draft.attachment == Attachment::Detached;
            if !draft.dirty || (is_detached && draft.base.is_none()) {
                self.finish_draft(now, id);
                continue;
            }
            let is_blank = self.is_first_content(id);
            if is_blank {
                self.tell_cut_short(now, id, "this workstation stopped");
            }
            if let Some(draft) = self.drafts.all.edit_volatile(&id) {
                (draft.live.changes, draft.live.killed) = (1, Some(ProcessId::default()));
            }
            tickets.extend(
                self.ticket(id, if is_blank { Purpose::Send } else { Purpose::Unfinished }),
            );
        }
        tickets
    }

    fn ticket(&mut self, id: DraftId, purpose: Purpose) -> Option<SnapshotTicket> {
        let live = &mut self.drafts.all.edit_volatile(&id)?.live;
        live.tickets += 1;
        Some(SnapshotTicket { draft: id, purpose, changes: live.changes })
    }

    fn mark(&mut self, id: DraftId, content: Content, changes: u64) {
        let Some(version) = self.take_save_id(id, changes) else { return };
        self.queue.uploads.hold(&content);
        let Some(draft) = self.drafts.all.edit(&id) else { return };
        // Only now has the name gone to another file: one that is never saved leaves no trace.
        if draft.attachment == Attachment::Introduces && draft.mark.is_none() {
            self.bases.retire(&Slot::of(&draft.place), draft.live.authors.first());
        }
        let (saved, modified_ns) = (Saved { version, content }, draft.attributes.modified_ns);
        if let Some(superseded) = draft.mark.replace(Mark { saved, modified_ns }) {
            self.queue.uploads.let_go(&superseded.saved.content);
        }
        draft.live.grown_from = Some(version);
        draft.live.closing_until = None;
        let authors = match draft.dirty {
            true => draft.live.authors.clone(),
            false => std::mem::take(&mut draft.live.authors),
        };
        let (file, uid, opened_at) = (draft.file, draft.uid, draft.place.clone());
        // If a colleague has moved the file meanwhile, the program still knows it by its old name.
        let moved_to = self.place_of(file).filter(|place| *place != opened_at);
        for place in moved_to.into_iter().chain([opened_at]) {
            self.note_save(&authors, uid, &place, Base { file, version });
        }
    }

    /// Notes that a save holds the draft's first `changes` changes, and returns that save's id.
    pub(super) fn take_save_id(&mut self, id: DraftId, changes: u64) -> Option<OpId> {
        let next = self.new_op_id();
        let draft = self.drafts.all.edit(&id)?;
        draft.live.changes_saved = changes;
        draft.dirty = changes < draft.live.changes;
        draft.live.written &= draft.dirty;
        Some(std::mem::replace(&mut draft.next_save, next))
    }

    fn keep_unfinished(&mut self, now: Now, id: DraftId, content: Content, changes: u64) {
        self.send_mark(now, id);
        let draft = &self.drafts.all[&id];
        if content == Content::Empty || self.is_local_file(draft.file) || draft.base.is_none() {
            return;
        }
        let modified_ns = draft.attributes.modified_ns;
        if let Some(version) = self.take_save_id(id, changes) {
            let mark = Mark { saved: Saved { version, content }, modified_ns };
            self.queue_draft(now, id, mark, SaveKind::Unfinished);
        }
    }

    /// Whatever else is queued for a file must come after the saves that programs here can see.
    pub(crate) fn send_marks(&mut self, now: Now, file: FileId) {
        for id in self.drafts.ids_of(file) {
            self.send_mark(now, id);
        }
    }

    pub(crate) fn send_mark(&mut self, now: Now, id: DraftId) {
        let Some(mark) = self.drafts.all.edit_volatile(&id).and_then(|it| it.mark.take()) else {
            return;
        };
        let Saved { version, content } = mark.saved.clone();
        self.queue_draft(now, id, mark, SaveKind::Ordinary);
        self.queue.uploads.let_go(&content);
        self.attach(id, version);
    }

    /// A save of the draft's file has been queued, and the draft's next one follows it.
    pub(super) fn attach(&mut self, id: DraftId, version: OpId) {
        self.drafts.relink(id, |draft| {
            (draft.base, draft.predecessor) = (Some(version), None);
            if draft.attachment == Attachment::Introduces {
                draft.attachment = Attachment::Attached;
            }
        });
    }

    pub(super) fn queue_draft(&mut self, now: Now, id: DraftId, mark: Mark, kind: SaveKind) {
        let draft = &self.drafts.all[&id];
        let (file, reservation) = (draft.file, draft.reservation);
        let place = self.place_of(file).unwrap_or_else(|| draft.place.clone());
        let save = Save {
            base: draft.base,
            opened_at: (draft.place != place).then(|| draft.place.clone()),
            place,
            content: mark.saved.content,
            attributes: Attributes { modified_ns: mark.modified_ns, ..draft.attributes.clone() },
            kind: (!self.is_local_file(file)).then_some(kind),
            predecessor: draft.predecessor,
        };
        // The file's ctime stays that of the program's last change, unless a restart has lost it.
        let changed_ns = Some(draft.live.changed_ns).filter(|time| *time != 0);
        let now = Now { wall_ns: changed_ns.unwrap_or(now.wall_ns), ..now };
        self.queue_save(now, file, mark.saved.version, save, reservation);
    }

    /// Queues new content under the id that programs here already know it by.
    pub(super) fn queue_save(
        &mut self,
        now: Now,
        file: FileId,
        id: OpId,
        mut save: Save,
        reservation: Option<rushes_ledger::ReservationId>,
    ) {
        // A file that stays here has no history: each save takes the place of the last.
        if save.kind.is_none() {
            save.base = None;
            if let Some((turn, _)) = self.queue.last_of(file) {
                self.queue.remove(turn);
            }
        }
        let is_temporary = save.kind == Some(SaveKind::Ordinary)
            && self.settings.is_temporary(&save.place.name)
            && !self.mirror.entries.contains_key(&file);
        let mut op = self.new_op(now, file, Action::Save(save));
        op.id = id;
        op.reservation = reservation.or(op.reservation);
        if is_temporary {
            delay(&mut op, now);
        }
        self.queue.push_save(op);
    }

    fn finish_draft(&mut self, now: Now, id: DraftId) {
        if self.drafts.all.get(&id).is_some_and(|draft| draft.live.tickets == 0) {
            self.send_mark(now, id);
            let file = self.drafts.all[&id].file;
            self.queue.stop_awaiting_save(file);
            self.drafts.remove(id);
            self.tasks.push_back(Task::DropDraft(id));
        }
    }

    /// Its name is going. Its handles keep working, and what they write later goes to history.
    pub(super) fn detach_drafts(&mut self, now: Now, file: FileId) {
        self.send_marks(now, file);
        let is_local = self.is_local_file(file);
        for id in self.drafts.ids_of(file) {
            self.drafts.relink(id, |draft| {
                draft.attachment = Attachment::Detached;
                draft.base = draft.base.filter(|_| !is_local);
            });
        }
    }
}
