//! Asks for the snapshots that a `close`, an `fsync` or a release calls for, and takes them in.

use std::time::Duration;

use rushes_ledger::OpId;
use rushes_programs::{Close, Cut, Occasion, Part};

use crate::{Content, DraftId, Drive, Ending, Flush, HandleId, NodeId, Now, SnapshotTicket, Task};

/// How long they wait for the snapshot that a release has asked for.
const SNAPSHOT_WAIT: Duration = Duration::from_secs(60);

impl Drive {
    pub fn flush(&mut self, now: Now, by: HandleId, flush: Flush) -> Option<SnapshotTicket> {
        if flush.ending == Ending::Disconnected {
            self.put_back_if_sent_unanswered(now, by);
        }
        if flush.ending != Ending::None {
            self.take_back_doubtful_close(now, by, Some(flush.process));
            // An emptying that was answered stays, though its client may have meant to go on.
            let id = self.drafts.handles.get(&by)?.draft;
            if self.judge().emptying_client(id) == Some(by) {
                self.tell_cut_short(now, id, "its client's connection was lost");
            }
        }
        if let Some(handle) = self.drafts.handles.get(&by).filter(|it| it.unsaved.has_failed_read) {
            self.note_unsaved(handle.draft);
        }
        let close = self.judge_mut().note_close(now, by, flush);
        let handle = self.drafts.handles.get(&by)?;
        let draft = &self.drafts.all[&handle.draft];
        let has_saved_last = draft.live.marked_by == Some(by) && handle.unsaved.change.is_none();
        if handle.is_closed && (has_saved_last || (draft.live.handles.len() == 1 && !draft.dirty)) {
            self.end_growth(now, handle.draft);
        }
        let Close { draft, cut_short_by, is_save } = close?;
        cut_short_by.inspect(|cause| self.note_cut_short(now, draft, flush.process, cause));
        is_save.then(|| self.save(now, by, Occasion::Mark))?
    }

    /// The handle's last `close` counts as a save, and its user is told that it may be half of one.
    pub fn doubt_close(&mut self, now: Now, by: HandleId, cause: &str) {
        if let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft) {
            self.tell_cut_short(now, id, cause);
        }
    }

    /// It will never be known whether the handle's last `close` was meant as a save.
    pub fn give_up_on_close(&mut self, now: Now, by: HandleId) {
        let Some(id) = self.drafts.handles.get(&by).map(|it| it.draft) else { return };
        self.tell_cut_short(now, id, "its client's connection may have been lost");
        let draft = &self.drafts.all[&id];
        if draft.mark.is_some() && draft.live.marked_by == Some(by) {
            self.leave_to_a_person(id);
        }
        self.put_back_if_sent_unanswered(now, by);
    }

    /// A machine that waits for the hub sends a client's replacement before Samba can answer for it.
    fn put_back_if_sent_unanswered(&mut self, now: Now, by: HandleId) {
        let Some(handle) = self.drafts.handles.get(&by) else { return };
        let draft = &self.drafts.all[&handle.draft];
        if handle.doubted_until.is_some()
            && draft.mark.is_none()
            && draft.live.marked_by == Some(by)
        {
            self.put_back_replaced(now, handle.draft);
        }
    }

    /// For `fsync`, and before `unlock` through a writing handle.
    pub fn sync(&mut self, now: Now, by: HandleId) -> Option<SnapshotTicket> {
        let handle = self.drafts.handles.get_mut(&by)?;
        let id = handle.draft;
        handle.doubtful_close = None;
        if handle.unsaved.cut.take_if(|it| *it != Cut::Opener && *it != Cut::Child).is_some() {
            self.drafts.all.edit_volatile(&id)?.live.killed = None;
        }
        if self.judge().is_replacing(by) {
            let saved = self.shown_as(self.drafts.all[&id].node).and_then(|it| it.saved);
            self.keep_replaced(id, saved.map(|it| it.content));
        }
        let ticket = self.save(now, by, Occasion::Send);
        if ticket.is_none() {
            self.send_mark(now, id);
        }
        ticket
    }

    /// If the handle's database has been written with no journal since its last save, the id of its
    /// next. Only its connection knows when that is a whole transaction.
    pub fn awaited_transaction(&self, by: HandleId) -> Option<OpId> {
        let draft = &self.drafts.all[&self.drafts.handles.get(&by)?.draft];
        draft.may_hold_commits.then_some(draft.next_save)
    }

    pub fn release(&mut self, now: Now, by: HandleId) -> Option<SnapshotTicket> {
        let handle = self.drafts.handles.get(&by)?;
        let (id, draft) = (handle.draft, &self.drafts.all[&handle.draft]);
        let is_last = draft.live.handles.len() == 1;
        let is_cut_short = handle.unsaved.is_cut_short();
        let mut others = self.drafts.replacers(id).filter(|it| *it != by);
        // An edit in place cannot be taken out of the draft, and others' changes must still be saved.
        let has_changed =
            |it: &HandleId| *it != by && self.drafts.handles[it].unsaved.change.is_some();
        let spoils = is_cut_short
            && (handle.unsaved.is_replacing || !draft.live.handles.iter().any(has_changed))
            && !handle.unsaved.is_withdrawn
            && others.all(|it| self.drafts.handles[&it].aside.is_some());
        drop(others);
        let is_due = handle.unsaved.change.is_some() || is_last;
        let ticket = is_due.then(|| self.save(now, by, Occasion::Send)).flatten();
        if ticket.is_none() {
            self.judge_mut().drop_aside(by);
        }
        self.drafts.handles.remove(&by);
        let live = &mut self.drafts.all.edit_volatile(&id)?.live;
        live.handles.remove(&by);
        live.is_spoilt |= spoils;
        live.closing_until.take_if(|_| live.tickets == 0 || is_cut_short);
        if live.marked_by == Some(by) && ticket.is_none() {
            self.send_mark(now, id);
        }
        match &ticket {
            Some(_) if is_cut_short => {}
            Some(_) => self.judge_mut().keep_readers_waiting(id, now.steady + SNAPSHOT_WAIT),
            None if is_last => self.finish_draft(now, id),
            None => {}
        }
        self.close_version_if_left(now, id);
        ticket
    }

    /// Whether emptying the file would throw away content that colleagues have, or will have.
    pub fn has_shared_content(&self, node: NodeId) -> bool {
        self.shown_as(node).is_some_and(|it| it.has_content() && !it.is_local)
    }

    /// Every ticket must come back, with `None` if there is no snapshot to be had. Take one draft's
    /// snapshots one at a time, and let nobody empty it meanwhile.
    pub fn handle_snapshot(&mut self, now: Now, ticket: SnapshotTicket, content: Option<Content>) {
        let SnapshotTicket { of: id, occasion, changes, part, by, run, is_only_start, .. } = ticket;
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return };
        draft.live.tickets -= 1;
        draft.live.closing_until.take_if(|_| draft.live.tickets == 0);
        // Only a snapshot of the draft itself saves all of its changes.
        let (is_new, saved) = match part {
            Part::Whole if !is_only_start => (changes > draft.live.changes_saved, changes),
            _ => (true, draft.live.changes_saved),
        };
        let is_kept = occasion == Occasion::Unfinished || draft.is_detached();
        // A new file of which nothing reached the disk still exists.
        let is_blank = draft.is_new() && draft.mark.is_none() && part == Part::Whole;
        let is_last = draft.live.handles.is_empty();
        let is_cut_short = draft.live.killed.is_some();
        let has_gone = by.is_none_or(|it| !self.drafts.handles.contains_key(&it));
        let mut is_sent = occasion == Occasion::Send || has_gone;
        match content.or((is_blank && is_last).then_some(Content::Empty)) {
            Some(snapshot) => {
                self.queue.uploads.hold(&snapshot);
                let content = if snapshot.size() == 0 { Content::Empty } else { snapshot.clone() };
                if is_new && is_kept {
                    self.keep_unfinished(now, id, content, saved);
                } else if is_new {
                    if is_cut_short {
                        self.keep_for_original(now, id, content.clone());
                    }
                    let emptied = self.judge().emptied_by(by).filter(|_| content == Content::Empty);
                    if self.drafts.all[&id].live.marked_by != by {
                        self.send_mark(now, id);
                    }
                    if part == Part::Whole {
                        self.check_for_lost_stores(id, by);
                    }
                    self.forget_log_unless_database(id);
                    let is_growing =
                        occasion == Occasion::Send && !has_gone && content != Content::Empty;
                    self.mark(now, (id, part), content, saved, run.map(|it| (it, is_growing)));
                    let live = &mut self.drafts.all.edit_volatile(&id).expect("it is marked").live;
                    (live.marked_by, live.emptied, live.killed) = (by, emptied, None);
                    live.opened_by = by.filter(|_| occasion == Occasion::Send && !has_gone);
                }
                if occasion != Occasion::Unfinished && !is_only_start {
                    // It is another writer's save too, so this one may not supersede it.
                    is_sent |= self.judge_mut().settle(id, part, by, changes);
                } else if let Some(handle) = by.and_then(|it| self.drafts.handles.get_mut(&it)) {
                    match is_only_start {
                        true => handle.unsaved.synced = Some(changes),
                        false => handle.unsaved.kept = Some(changes),
                    }
                }
                self.queue.uploads.let_go(&snapshot);
            }
            None if has_gone => {
                self.note_unsaved(id);
                let path = self.path_to(&self.drafts.all[&id].place);
                self.tell(now, path, "stays at its last save: later writes did not reach the disk");
            }
            None => self.note_unsaved(id),
        }
        if part == Part::Own && has_gone && ticket.draft != id {
            self.tasks.push_back(Task::DropDraft(ticket.draft));
        }
        if is_sent {
            self.send_mark(now, id);
        }
        self.close_version_if_left(now, id);
        if is_last {
            self.finish_draft(now, id);
        }
    }

    /// In place of [`Self::handle_snapshot`], for a draft that equals the save just made of it.
    /// Returns that version, unless it was only kept in history.
    pub fn handle_repeat(&mut self, now: Now, ticket: SnapshotTicket) -> Option<OpId> {
        let draft = self.drafts.all.get(&ticket.of).filter(|it| !it.is_detached());
        let version = draft.and_then(|it| it.live.grown_from);
        self.take_save_id(ticket.of, ticket.changes);
        if let Some(draft) = self.drafts.all.edit_volatile(&ticket.of).filter(|it| !it.dirty) {
            draft.live.authors.clear();
            draft.live.writers.clear();
        }
        // Its changes count as saved now, so this only settles their writers.
        self.handle_snapshot(now, ticket, Some(Content::Empty));
        version
    }

    fn save(&mut self, now: Now, by: HandleId, occasion: Occasion) -> Option<SnapshotTicket> {
        let handle = &self.drafts.handles[&by];
        let (id, unsaved) = (handle.draft, &handle.unsaved);
        let is_own = handle.aside.is_some();
        let (occasion, parts) = self.judge().parts_to_save(by, occasion);
        if occasion != Occasion::Unfinished && parts.iter().any(Option::is_some) {
            if unsaved.was_refused() {
                self.note_cut_short(now, id, handle.opener.process, "a write was refused");
            }
            // The draft may have been saved already, but it will differ from the last of these.
            if is_own || !self.drafts.all[&id].dirty {
                let (opener, draft) =
                    (&self.drafts.handles[&by].opener, self.drafts.all.edit(&id)?);
                let is_author = draft.live.authors.iter().any(|it| it.process == opener.process);
                draft.live.authors.extend((!is_author).then(|| opener.clone()));
                (draft.dirty, draft.live.changes) = (true, draft.live.changes + 1);
            }
        }
        parts.into_iter().flatten().rev().fold(None, |next, (part, bytes)| {
            let is_ground = part == Part::Ground;
            let ticket = self.ticket(id, if is_ground { Occasion::Send } else { occasion })?;
            let (by, next) = (Some(by), next.map(Box::new));
            Some(SnapshotTicket { draft: bytes, part, by, next, ..ticket })
        })
    }

    pub(super) fn ticket(&mut self, id: DraftId, occasion: Occasion) -> Option<SnapshotTicket> {
        let live = &mut self.drafts.all.edit_volatile(&id)?.live;
        live.tickets += 1;
        let (changes, part) = (live.changes, Part::Whole);
        Some(SnapshotTicket {
            draft: id,
            of: id,
            occasion,
            changes,
            part,
            by: None,
            next: None,
            run: None,
            is_only_start: false,
        })
    }

    pub(super) fn finish_draft(&mut self, now: Now, id: DraftId) {
        if self.drafts.all.get(&id).is_some_and(|draft| draft.live.tickets == 0) {
            self.send_mark(now, id);
            self.end_growth(now, id);
            self.close_version_if_left(now, id);
            self.queue.stop_awaiting_save(&self.drafts.all[&id].place.spot());
            self.judge_mut().drop_ground(id);
            self.drop_prepared(id);
            self.keep_replaced(id, None);
            let place = self.drafts.all[&id].place.clone();
            self.drafts.remove(id);
            self.tasks.push_back(Task::DropDraft(id));
            if !self.drafts.at(&place.spot()).any(|it| self.drafts.is_being_replaced(it.0)) {
                self.take_back_fork(now, &place);
            }
        }
    }
}
