//! When a writer's changes become a save.
//!
//! A flush comes with every `close` of every duplicate, and the release only after the last `close`
//! has returned. So a process's last flush makes a durable mark, which is shown here and which
//! recovery sends. The mark goes out at `fsync`, at its writer's release, or as soon as another
//! writer changes the draft.

use std::time::Duration;

use rushes_ledger::OpId;

use crate::state::drafts::{Draft, Emptied, Occasion, Part};
use crate::state::writers::{Cut, DoubtfulClose};
use crate::{
    Content, DraftId, Drive, Ending, Flush, HandleId, Hold, NodeId, Now, SnapshotTicket, Task,
};

/// How long readers wait for a release that may follow a flush.
const RELEASE_WAIT: Duration = Duration::from_millis(25);
/// And for one that may follow stores through a mapping, which only `munmap` and `msync` hurry.
const UNMAP_WAIT: Duration = Duration::from_millis(500);
/// Stores that go on for longer than this are not those of a `munmap`.
const MAX_UNMAP_TIME: Duration = Duration::from_secs(20);
/// How long they wait for the snapshot that a release has asked for.
const SNAPSHOT_WAIT: Duration = Duration::from_secs(60);

impl Drive {
    pub fn flush(&mut self, now: Now, by: HandleId, flush: Flush) -> Option<SnapshotTicket> {
        if flush.ending != Ending::None {
            self.take_back_doubtful_close(now, by, Some(flush.process));
        }
        let handle = self.drafts.handles.get_mut(&by)?;
        let (id, is_shell) = (handle.draft, self.settings.is_shell(&handle.opener.program));
        let is_opener = flush.process == handle.opener.process;
        // An opener that is no shell, and has closed its own copy, has handed the file over.
        let is_heir = handle.is_closed && !is_shell && handle.may_have_changes_of(flush.process);
        let is_alive = flush.ending == Ending::None;
        match flush.hold {
            _ if !is_alive => {
                if handle.note_death(&flush, is_shell) {
                    let cause = match flush.ending {
                        Ending::Disconnected => "its client's connection was lost",
                        _ => "its program was killed",
                    };
                    self.note_cut_short(now, id, flush.process, cause);
                }
            }
            Hold::Descriptor => return None,
            Hold::Mapping => {
                handle.is_mapped = true;
                // Its stores are still to come.
                if !handle.unsaved.has_data {
                    return None;
                }
            }
            Hold::Parent(parent) => {
                handle.note_left(flush.process);
                handle.note_script(parent);
                return None;
            }
            Hold::Nothing | Hold::Child | Hold::Provisional | Hold::Doubtful | Hold::Unknown => {
                let doubted = handle
                    .doubtful_close
                    .take_if(|it| it.process == flush.process && flush.hold != Hold::Doubtful);
                handle.note_left(flush.process);
                if doubted.is_some()
                    && flush.hold == Hold::Nothing
                    && let Some(mark) = self.drafts.all.edit(&id).and_then(|it| it.mark.as_mut())
                {
                    mark.is_doubtful = false;
                }
            }
        }
        let handle = &self.drafts.handles[&by];
        let (unsaved, draft) = (&handle.unsaved, &self.drafts.all[&id]);
        unsaved.change?;
        // A descriptor that may have a duplicate proves nothing by being closed unwritten.
        let has_emptied = unsaved.has_only_emptied()
            && matches!(flush.hold, Hold::Nothing | Hold::Child | Hold::Provisional);
        let is_save = match unsaved.is_cut_short() || draft.is_detached() {
            true => is_opener && is_alive,
            false => {
                (unsaved.is_written || (has_emptied && !draft.live.claims_frame))
                    && (is_opener || is_heir)
            }
        };
        if is_save {
            let is_alone =
                draft.mark.is_none() && draft.live.ground.is_none() && handle.aside.is_none();
            let is_doubtful = matches!(flush.hold, Hold::Doubtful | Hold::Provisional)
                && unsaved.is_replacing
                && is_alone;
            let doubtful_close = (is_doubtful && !unsaved.is_cut_short()).then(|| DoubtfulClose {
                process: flush.process,
                unsaved: unsaved.clone(),
                grown_from: draft.live.grown_from,
            });
            let handle = self.drafts.handles.get_mut(&by)?;
            handle.doubtful_close = doubtful_close;
            handle.is_left_to_child = has_emptied && flush.hold == Hold::Child;
            return self.save(now, by, Occasion::Mark);
        }
        // Those who share a draft must not be shown a half that is about to be withdrawn.
        let is_awaited = !unsaved.is_cut_short() || draft.live.handles.len() > 1;
        if handle.is_closed && is_awaited {
            self.keep_readers_waiting(id, now.steady + RELEASE_WAIT);
        }
        None
    }

    /// For `fsync`, and before `unlock` through a writing handle.
    pub fn sync(&mut self, now: Now, by: HandleId) -> Option<SnapshotTicket> {
        let handle = self.drafts.handles.get_mut(&by)?;
        let id = handle.draft;
        handle.doubtful_close = None;
        if handle.unsaved.cut.take_if(|it| *it != Cut::Opener && *it != Cut::Child).is_some() {
            self.drafts.all.edit_volatile(&id)?.live.killed = None;
        }
        let ticket = self.save(now, by, Occasion::Send);
        if ticket.is_none() {
            self.send_mark(now, id);
        }
        ticket
    }

    pub fn release(&mut self, now: Now, by: HandleId) -> Option<SnapshotTicket> {
        let handle = self.drafts.handles.get(&by)?;
        let (id, draft) = (handle.draft, &self.drafts.all[&handle.draft]);
        let is_last = draft.live.handles.len() == 1;
        let is_cut_short = handle.unsaved.is_cut_short();
        let mut others = self.drafts.replacers(id).filter(|it| *it != by);
        let spoils = is_cut_short
            && !handle.unsaved.is_withdrawn
            && others.all(|it| self.drafts.handles[&it].aside.is_some());
        drop(others);
        let is_due = handle.unsaved.change.is_some() || is_last;
        let ticket = is_due.then(|| self.save(now, by, Occasion::Send)).flatten();
        if ticket.is_none() {
            self.drop_aside(by);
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
            Some(_) => self.keep_readers_waiting(id, now.steady + SNAPSHOT_WAIT),
            None if is_last => self.finish_draft(now, id),
            None => {}
        }
        ticket
    }

    /// Its client may prove to have gone within `wait`, so readers wait for its release.
    pub fn doubt_ending(&mut self, now: Now, handle: HandleId, wait: Duration) {
        if let Some(id) = self.drafts.handles.get(&handle).map(|it| it.draft) {
            self.keep_readers_waiting(id, now.steady + wait);
        }
    }

    /// Whether emptying the file would throw away content that colleagues have, or will have.
    pub fn has_shared_content(&self, node: NodeId) -> bool {
        self.shown_as(node).is_some_and(|it| it.has_content() && !it.is_local)
    }

    /// Whether the handle has changes that no `fsync` can save.
    pub fn is_cut_short(&self, handle: HandleId) -> bool {
        self.drafts.handles.get(&handle).is_some_and(|it| it.unsaved.is_cut_short())
    }

    /// Whether the handle has emptied its file, and not saved since.
    pub fn is_replacing(&self, handle: HandleId) -> bool {
        self.drafts.handles.get(&handle).is_some_and(|it| it.unsaved.is_replacing)
    }

    /// Whether it has appended or written in place since its last save.
    pub fn has_unsaved_edits(&self, handle: HandleId) -> bool {
        let unsaved = self.drafts.handles.get(&handle).map(|it| &it.unsaved);
        unsaved.is_some_and(|it| it.has_data && !it.is_replacing)
    }

    /// Whether it has emptied its file, and done nothing else.
    pub fn has_only_emptied(&self, handle: HandleId) -> bool {
        self.drafts.handles.get(&handle).is_some_and(|it| it.unsaved.has_only_emptied())
    }

    /// Whether the draft's mark is an emptying that a child of its program is about to fill.
    pub(crate) fn awaits_child(&self, draft: &Draft) -> bool {
        let marker = draft.live.marked_by.and_then(|it| self.drafts.handles.get(&it));
        draft.live.emptied.is_some() && marker.is_some_and(|it| it.is_left_to_child)
    }

    /// Every ticket must come back, with `None` if there is no snapshot to be had. Take one draft's
    /// snapshots one at a time, and let nobody empty it meanwhile.
    pub fn handle_snapshot(&mut self, now: Now, ticket: SnapshotTicket, content: Option<Content>) {
        let SnapshotTicket { of: id, occasion, changes, part, by, .. } = ticket;
        let Some(draft) = self.drafts.all.edit_volatile(&id) else { return };
        draft.live.tickets -= 1;
        draft.live.closing_until.take_if(|_| draft.live.tickets == 0);
        // Only a snapshot of the draft itself saves all of its changes.
        let (is_new, saved) = match part {
            Part::Whole => (changes > draft.live.changes_saved, changes),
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
                    let emptied = self.emptied_by(by).filter(|_| content == Content::Empty);
                    if self.drafts.all[&id].live.marked_by != by {
                        self.send_mark(now, id);
                    }
                    self.mark(now, (id, part), content, saved);
                    let live = &mut self.drafts.all.edit_volatile(&id).expect("it is marked").live;
                    (live.marked_by, live.emptied, live.killed) = (by, emptied, None);
                }
                if occasion != Occasion::Unfinished {
                    // It is another writer's save too, so this one may not supersede it.
                    is_sent |= self.settle(id, part, by, changes);
                } else if let Some(handle) = by.and_then(|it| self.drafts.handles.get_mut(&it)) {
                    handle.unsaved.kept = Some(changes);
                }
                self.queue.uploads.let_go(&snapshot);
            }
            None if has_gone => {
                let path = self.path_to(&self.drafts.all[&id].place);
                self.tell(now, path, "stays at its last save: later writes did not reach the disk");
            }
            None => {}
        }
        if part == Part::Own && has_gone && ticket.draft != id {
            self.tasks.push_back(Task::DropDraft(ticket.draft));
        }
        if is_sent {
            self.send_mark(now, id);
        }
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

    /// Asks for the snapshots that save what a writer has done, and nobody's unfinished replacement.
    fn save(&mut self, now: Now, by: HandleId, occasion: Occasion) -> Option<SnapshotTicket> {
        let handle = &self.drafts.handles[&by];
        let (id, unsaved, draft) = (handle.draft, &handle.unsaved, &self.drafts.all[&handle.draft]);
        let is_crossed = self.drafts.replacers(id).any(|it| it != by);
        let ground = draft.live.ground.as_ref();
        let of_ground = ground.filter(|it| it.change.is_some()).map(|it| (Part::Ground, it.bytes));
        let is_own = handle.aside.is_some();
        let whole = Some((Part::Whole, id));
        let (occasion, parts) = if unsaved.is_cut_short() {
            let is_news = unsaved.is_written && unsaved.kept < unsaved.change;
            let is_alone = draft.live.handles.len() == 1 && handle.aside.is_none();
            let own = if is_alone { whole } else { Some((Part::Own, handle.aside.unwrap_or(id))) };
            (Occasion::Unfinished, [own.filter(|_| is_news && draft.has_history()), None, None])
        } else if draft.is_detached() || draft.live.is_spoilt {
            let is_news = draft.dirty && draft.live.written && !draft.live.is_spoilt;
            (Occasion::Unfinished, [whole.filter(|_| is_news && draft.has_history()), None, None])
        } else if let Some(aside) = handle.aside {
            (Occasion::Send, [of_ground, Some((Part::Own, aside)), whole.filter(|_| !is_crossed)])
        } else if is_crossed
            && !unsaved.is_replacing
            && (ground.is_some() || unsaved.change.is_none())
        {
            (Occasion::Send, [of_ground, None, None])
        } else {
            let wiped = of_ground.filter(|_| ground.is_some_and(|it| it.is_wiped));
            (occasion, [wiped, whole.filter(|_| draft.dirty || unsaved.kept.is_some()), None])
        };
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
        Some(SnapshotTicket { draft: id, of: id, occasion, changes, part, by: None, next: None })
    }

    /// Settles the writers whose changes a save holds. Returns whether any but `by` had some.
    pub(super) fn settle(
        &mut self,
        id: DraftId,
        part: Part,
        by: Option<HandleId>,
        changes: u64,
    ) -> bool {
        let mut is_shared = false;
        for other in self.drafts.all[&id].live.handles.clone() {
            let handle = self.drafts.handles.get_mut(&other).expect("its draft lists it");
            let is_held = match part {
                Part::Whole => handle.aside.is_none() || handle.unsaved.has_only_emptied(),
                Part::Ground => !handle.unsaved.is_replacing && handle.aside.is_none(),
                Part::Own => Some(other) == by,
            };
            if is_held {
                is_shared |= Some(other) != by && handle.unsaved.change.is_some();
                handle.unsaved.settle(changes);
                handle.is_filling &= Some(other) != by;
                self.drop_aside(other);
            }
        }
        let is_being_replaced = self.drafts.is_being_replaced(id);
        match self.drafts.ground_mut(id) {
            Some(ground) if part == Part::Ground => {
                ground.change.take_if(|it| *it <= changes);
                ground.is_wiped = false;
            }
            // That change came while the snapshot was being taken, and a replacer may yet write over it.
            Some(ground) if is_being_replaced && ground.change > Some(changes) => {}
            _ => self.drop_ground(id),
        }
        is_shared
    }

    /// What the file was, if this writer has emptied it and done no more.
    fn emptied_by(&self, by: Option<HandleId>) -> Option<Emptied> {
        let handle = self.drafts.handles.get(&by?).filter(|it| it.unsaved.has_only_emptied())?;
        let draft = &self.drafts.all[&handle.draft];
        let is_first = draft.mark.is_none() && !draft.live.claims_frame;
        is_first.then_some(Emptied { version: draft.live.grown_from })
    }

    /// Pages have been written back. If only a mapping holds the file, it may be going.
    pub(super) fn note_stores(&mut self, now: Now, by: HandleId) {
        let handle = self.drafts.handles.get_mut(&by).expect("it has just made a change");
        if handle.is_mapped || handle.is_closed {
            let (first, last) = handle.stores.get_or_insert((now.steady, now.steady));
            *first = if now.steady > *last + UNMAP_WAIT { now.steady } else { *first };
            *last = now.steady;
            if now.steady < *first + MAX_UNMAP_TIME {
                let id = handle.draft;
                self.keep_readers_waiting(id, now.steady + UNMAP_WAIT);
            }
        }
    }

    fn keep_readers_waiting(&mut self, id: DraftId, until: Duration) {
        if let Some(draft) = self.drafts.all.edit_volatile(&id) {
            draft.live.closing_until = draft.live.closing_until.max(Some(until));
        }
    }

    pub(super) fn finish_draft(&mut self, now: Now, id: DraftId) {
        if self.drafts.all.get(&id).is_some_and(|draft| draft.live.tickets == 0) {
            self.send_mark(now, id);
            self.queue.stop_awaiting_save(&self.drafts.all[&id].place.spot());
            self.drop_ground(id);
            self.drop_prepared(id);
            self.drafts.remove(id);
            self.tasks.push_back(Task::DropDraft(id));
        }
    }
}
