//! Opening to write: which draft an opener gets, and what its saves are based on.

use std::collections::BTreeSet;

use rushes_ledger::{AttributePatch, Attributes, FileId, Name, OpId, Place, Predecessor, SaveKind};

use super::joining::Target;
use super::names::{exists, new_attributes};
use super::reading::not_found;
use crate::state::Slot;
use crate::state::bases::Base;
use crate::state::drafts::{Attachment, Draft, Handle, Live};
use crate::state::queue::{Action, Save};
use crate::{
    Caller, Content, DraftId, Drive, Errno, HandleId, Need, NodeId, Now, OpenFlags, Opened,
    ProcessId, Stop,
};

/// Enough for the children of a script that share one redirection.
const MAX_WRITERS_PER_HANDLE: usize = 64;

impl Drive {
    /// What `open_write` would say, without opening: the draft that it would share, if any.
    pub fn check_write(&mut self, now: Now, node: NodeId) -> Result<Option<DraftId>, Stop> {
        let (file, _) = self.writable(now, node)?;
        Ok(self.shared_draft(file))
    }

    pub fn open_write(
        &mut self,
        now: Now,
        caller: &Caller,
        node: NodeId,
        flags: OpenFlags,
    ) -> Result<Opened, Stop> {
        let (file, place) = self.writable(now, node)?;
        // The last writer's release may still be on its way. Its save is a version of its own.
        self.send_marks(now, file);
        let current = self.current(file);
        let present = current.as_ref().map(|it| Base { file, version: it.saved.version });
        let (draft, starts_as) = match self.shared_draft(file) {
            Some(shared) => {
                // It may have been opened outside the scope, as a temporary file, or before the grant.
                if self.drafts.all[&shared].reservation.is_none()
                    && let Some(held) = self.reservation_at(file, &place)
                {
                    self.drafts.relink(shared, |draft| draft.reservation = Some(held));
                }
                (shared, None)
            }
            None => {
                let current = current.ok_or_else(not_found)?;
                let version = Some(current.saved.version);
                let draft = self.new_draft(now, caller, file, &place, version, current.attributes);
                let content = if flags.truncate { Content::Empty } else { current.saved.content };
                (self.add_draft(draft), Some(content))
            }
        };
        let target = present.map(|present| self.target(now, caller, &place, present));
        let is_appending = flags.append && !flags.truncate;
        let outdated = target.filter(|it| it.base != it.present && !is_appending);
        let outdated = outdated.map(|it| (it.base, it.predecessor));
        let handle = self.add_handle(caller, draft, outdated);
        if flags.truncate {
            self.truncate_at_open(now, handle);
        }
        Ok(Opened { node, handle, draft, starts_as })
    }

    /// The `O_TRUNC` of an open that was begun without it. The caller empties the draft.
    pub fn truncate_at_open(&mut self, now: Now, handle: HandleId) {
        self.note_resize(now, handle, 0);
    }

    /// `Exists` if the name is taken, in any spelling.
    pub fn create(
        &mut self,
        now: Now,
        caller: &Caller,
        folder: NodeId,
        name: &Name,
        mode: u32,
    ) -> Result<Opened, Stop> {
        let place = Place { folder: self.enter(now, folder)?, name: name.clone() };
        if let Some(opened) = self.finish_claim(now, caller, &place)? {
            return Ok(opened);
        }
        if let Some(occupant) = self.changeable_occupant(&place)? {
            // A conflict holds its name even if it has no version to show there.
            if self.stat_of(occupant).is_none() {
                self.check(now, &place, Some(occupant))?;
            }
            return Err(exists());
        }
        let attributes = new_attributes(now, mode);
        let draft = if let Some(target) = self.rejoin(now, caller, &place) {
            self.replacing_draft(now, caller, &place, target, attributes)
        } else {
            self.check(now, &place, None)?;
            let target = self.vanished(caller, &place);
            let predecessor = self.predecessor_at(now, caller, &place);
            let file = target.map_or_else(|| self.new_file_id(), |it| it.file);
            let is_contested = self.online && self.reservation_at(file, &place).is_none();
            if self.settings.is_lock(name) && is_contested {
                return Err(self.claim(now, caller, file, place, attributes));
            }
            let mut draft = self.new_draft(now, caller, file, &place, None, attributes);
            draft.attachment = Attachment::Introduces;
            draft.live.replacing = target.is_some();
            (draft.base, draft.predecessor) = (target.map(|it| it.base), predecessor);
            draft
        };
        let node = self.nodes.node(draft.file);
        let draft = self.add_draft(draft);
        let handle = self.add_handle(caller, draft, None);
        self.note_change(now, handle);
        self.touch(place.folder, now.wall_ns);
        Ok(Opened { node, handle, draft, starts_as: Some(Content::Empty) })
    }

    /// The program has read through a read-write handle, so it knows the version that it opened.
    /// The open alone does not count, nor does the kernel filling a page in order to write to it.
    pub fn read_through(&mut self, handle: HandleId) {
        let Some(handle) = self.drafts.handles.get_mut(&handle) else { return };
        handle.outdated_base.take_if(|_| !self.settings.is_copier(&handle.opener.program));
        let (opener, draft) = (handle.opener.clone(), &self.drafts.all[&handle.draft]);
        if let Some(version) = draft.live.grown_from
            && !draft.dirty
            && draft.attachment != Attachment::Detached
        {
            self.note_read(&opener, Base { file: draft.file, version });
        }
    }

    /// Call it after the bytes are in the draft. `by` is `None` for writeback and mapped pages.
    pub fn wrote(&mut self, now: Now, handle: HandleId, by: Option<ProcessId>) {
        if let Some(handle) = self.drafts.handles.get_mut(&handle)
            && handle.writers.len() < MAX_WRITERS_PER_HANDLE
        {
            handle.writers.insert(by);
        }
        if let Some(draft) = self.note_change(now, handle) {
            draft.live.written = true;
        }
    }

    /// Call it after the draft has been cut or grown to `size`.
    pub fn truncated(&mut self, now: Now, handle: HandleId, size: u64) {
        if let Some(draft) = self.note_resize(now, handle, size) {
            draft.live.written = true;
        }
    }

    fn note_resize(&mut self, now: Now, handle: HandleId, size: u64) -> Option<&mut Draft> {
        let id = self.drafts.handles.get(&handle)?.draft;
        if size == 0 && self.only_touch_if_empty(now, id) {
            return None;
        }
        let current = self.current(self.drafts.all[&id].file);
        let had_content = current.is_some_and(|it| it.saved.content.size() > 0);
        let draft = self.note_change(now, handle)?;
        draft.live.replacing |= size == 0 && had_content;
        Some(draft)
    }

    /// Emptying an empty file changes only its time. If it made a version, two machines running
    /// `flock 9 9>file` would conflict over the very file that keeps them apart.
    fn only_touch_if_empty(&mut self, now: Now, id: DraftId) -> bool {
        let draft = &self.drafts.all[&id];
        let is_empty = self.current(draft.file).is_some_and(|current| {
            current.saved.content == Content::Empty
                && draft.live.grown_from == Some(current.saved.version)
        });
        let (node, is_clean) = (self.nodes.node(draft.file), !draft.dirty);
        let patch = AttributePatch { modified_ns: Some(now.wall_ns), ..AttributePatch::default() };
        is_empty && is_clean && self.set_attributes(now, node, Some(id), &patch).is_ok()
    }

    fn note_change(&mut self, now: Now, handle: HandleId) -> Option<&mut Draft> {
        let handle = self.drafts.handles.get_mut(&handle)?;
        let outdated_base = handle.outdated_base.take();
        let draft = if outdated_base.is_none() && self.drafts.all.get(&handle.draft)?.dirty {
            self.drafts.all.edit_volatile(&handle.draft)?
        } else {
            self.drafts.all.edit(&handle.draft)?
        };
        if let Some((base, predecessor)) = outdated_base {
            (draft.base, draft.predecessor) = (Some(base), predecessor);
        }
        draft.dirty = true;
        draft.attributes.modified_ns = now.wall_ns;
        let live = &mut draft.live;
        live.changes += 1;
        live.changed_ns = now.wall_ns;
        live.closing_until = None;
        // A script that goes on writing after one of its commands was killed means to keep it all.
        live.killed = live.killed.filter(|killed| *killed == handle.opener.process);
        if live.authors.iter().all(|author| author.process != handle.opener.process) {
            live.authors.push(handle.opener.clone());
        }
        Some(draft)
    }

    fn writable(&mut self, now: Now, node: NodeId) -> Result<(FileId, Place), Stop> {
        self.check_not_read_only(node)?;
        let file = self.revalidated(now, node)?;
        if self.is_folder(file) {
            return Err(Errno::IsFolder.because("it is a folder"));
        }
        let place = self.place_of(file).ok_or_else(not_found)?;
        self.check(now, &place, Some(file))?;
        Ok((file, place))
    }

    /// Writers share a draft for as long as it grew from the newest version known.
    fn shared_draft(&self, file: FileId) -> Option<DraftId> {
        let newest = self.version_of(file);
        let mut drafts = self.drafts.of(file);
        drafts.find(|(_, it)| it.live.grown_from == newest && !it.is_abandoned()).map(|(id, _)| id)
    }

    /// For a name that was emptied a moment ago. Others read the old file until this one is saved.
    fn replacing_draft(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
        target: Target,
        attributes: Attributes,
    ) -> Draft {
        let node = self.new_file_id().into();
        self.nodes.bind(node, target.file);
        let current = self.current(target.file);
        let version = current.as_ref().map(|it| it.saved.version);
        let mut draft = self.new_draft(now, caller, target.file, place, version, attributes);
        (draft.base, draft.predecessor) = (Some(target.base), target.predecessor);
        draft.live.replacing = current.is_some_and(|it| it.saved.content.size() > 0);
        draft
    }

    fn new_draft(
        &mut self,
        now: Now,
        caller: &Caller,
        file: FileId,
        place: &Place,
        version: Option<OpId>,
        attributes: Attributes,
    ) -> Draft {
        Draft {
            file,
            place: place.clone(),
            attachment: Attachment::Attached,
            base: version,
            predecessor: None,
            next_save: self.new_op_id(),
            attributes,
            uid: caller.uid,
            reservation: self.reservation_at(file, place),
            mark: None,
            dirty: false,
            live: Live { grown_from: version, changed_ns: now.wall_ns, ..Live::default() },
        }
    }

    fn add_draft(&mut self, draft: Draft) -> DraftId {
        let id = DraftId(self.new_local_id());
        self.drafts.insert(id, draft);
        id
    }

    fn add_handle(
        &mut self,
        caller: &Caller,
        draft: DraftId,
        outdated_base: Option<(OpId, Option<Predecessor>)>,
    ) -> HandleId {
        let id = HandleId(self.new_local_id());
        if let Some(draft) = self.drafts.all.edit_volatile(&draft) {
            draft.live.handles.insert(id);
        }
        let (opener, writers) = (caller.clone(), BTreeSet::new());
        let handle = Handle { draft, opener, outdated_base, flushed: false, writers };
        self.drafts.handles.insert(id, handle);
        id
    }

    /// Asks the hub for a lock file's name, by creating it empty.
    fn claim(
        &mut self,
        now: Now,
        caller: &Caller,
        file: FileId,
        place: Place,
        attributes: Attributes,
    ) -> Stop {
        let slot = Slot::of(&place);
        let kind = Some(SaveKind::Exclusive);
        let save = Save::new(None, place, Content::Empty, attributes, kind);
        let op = self.new_op(now, file, Action::Save(save));
        self.locks.add_claim(slot, caller.process, Base { file, version: op.id });
        let need = Need::Decision(op.id);
        self.queue.push(op);
        need.into()
    }

    /// Opens the lock file that the caller asked for, if it got it. Offline, it gets it.
    fn finish_claim(
        &mut self,
        now: Now,
        caller: &Caller,
        place: &Place,
    ) -> Result<Option<Opened>, Stop> {
        let slot = Slot::of(place);
        let Some(Base { file, version }) = self.locks.claim_of(&slot, caller.process) else {
            return Ok(None);
        };
        if self.awaits_decision(version) {
            return Err(Need::Decision(version).into());
        }
        self.locks.claims.remove(&slot);
        if self.online && self.queue.turn_of(version).is_some() {
            self.remove_file(now, file, place);
            return Err(
                Errno::Busy.because("the hub is holding changes there; see `rushes status`")
            );
        }
        let current = self.current(file).filter(|_| self.occupant(&slot) == Some(file));
        let attributes = current.ok_or_else(exists)?.attributes;
        let draft = self.new_draft(now, caller, file, place, Some(version), attributes);
        let draft = self.add_draft(draft);
        let handle = self.add_handle(caller, draft, None);
        self.touch(place.folder, now.wall_ns);
        let node = self.nodes.node(file);
        Ok(Some(Opened { node, handle, draft, starts_as: Some(Content::Empty) }))
    }
}
