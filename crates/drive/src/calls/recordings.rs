//! New files in live folders, which make checkpoints while they grow; and readers who follow those.
//!
//! The runtime says when to make one, and which run each snapshot is in. A checkpoint is a save that
//! leaves its writers' changes unsaved.

use std::time::Duration;

use rushes_format::FileRef;
use rushes_ledger::limits::CHECKPOINT_LIFE;
use rushes_ledger::{AttributePatch, FileId, InRun, Run, Seen};
use rushes_programs::{Occasion, Part};
use serde_bytes::Bytes;

use crate::state::queue::Action;
use crate::state::tracked::Tracked;
use crate::{Content, DraftId, Drive, Growing, NodeId, Now, SnapshotTicket, Stop, Task};

/// A folder that has this extended attribute is live, with all below it.
pub const LIVE_XATTR: &str = "user.rushes.live";

/// How often the hub is asked where a recording has gone, while its follower waits for more.
const SEEK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type Followed = Tracked<Growing, FollowedRun>;

#[derive(Default)]
pub(crate) struct FollowedRun {
    pub(super) followers: usize,
    /// Its longest version, and the file of that. A rename can go on as a copy, with another id.
    pub(super) newest: Option<(FileRef, FileId)>,
    sought_at: Option<Duration>,
}

impl Drive {
    /// For a new draft that is empty. Returns whether it makes checkpoints.
    pub fn begin_recording(&mut self, id: DraftId) -> bool {
        let is_live = |folder| {
            let shown = self.shown_folder(folder);
            shown.is_some_and(|it| {
                it.attributes.xattrs.contains_key(Bytes::new(LIVE_XATTR.as_bytes()))
            })
        };
        let draft = &self.drafts.all[&id];
        let begins = self.lineage(draft.place.folder).into_iter().any(is_live)
            && self.is_first_content(id)
            && self.may_be_shown_in_part(id);
        if let Some(draft) = self.drafts.all.edit_volatile(&id).filter(|_| begins) {
            draft.live.recording = Some(draft.next_save);
        }
        begins
    }

    pub fn is_recording(&self, id: DraftId) -> bool {
        self.drafts.all.get(&id).is_some_and(|it| it.live.recording.is_some())
    }

    /// One at a time, so that a slow link gets fewer, and an outage leaves no backlog.
    pub fn wants_checkpoint(&self, id: DraftId) -> bool {
        self.can_commit()
            && self.takes_checkpoint(id)
            && self.queue.last_at(&self.drafts.all[&id].place.spot()).is_none()
    }

    /// `content` is the start of the draft, in run `number`. Give it in turn with its other snapshots.
    pub fn handle_checkpoint(&mut self, now: Now, id: DraftId, content: Content, number: u64) {
        self.queue.uploads.hold(&content);
        if self.takes_checkpoint(id) {
            self.send_mark(now, id);
            let live = &self.drafts.all[&id].live;
            let (saved, closing_until) = (live.changes_saved, live.closing_until);
            self.mark(now, (id, Part::Whole), content.clone(), saved, Some((number, true)));
            closing_until.inspect(|it| self.judge_mut().keep_readers_waiting(id, *it));
            self.send_mark(now, id);
        }
        self.queue.uploads.let_go(&content);
    }

    /// Whether it is for the `fsync` of a recorder that goes on.
    pub fn is_checkpoint(&self, ticket: &SnapshotTicket) -> bool {
        (ticket.occasion, ticket.part) == (Occasion::Send, Part::Whole)
            && ticket.by.is_some_and(|it| self.drafts.handles.contains_key(&it))
            && self.takes_checkpoint(ticket.of)
    }

    fn takes_checkpoint(&self, id: DraftId) -> bool {
        self.is_recording(id)
            && self.may_be_shown_in_part(id)
            && (self.drafts.all[&id].live.handles.len() <= 1 || !self.drafts.is_being_replaced(id))
    }

    fn may_be_shown_in_part(&self, id: DraftId) -> bool {
        let draft = &self.drafts.all[&id];
        let (settings, name) = (&self.settings, &draft.place.name);
        let is_special =
            settings.is_temporary(name) || settings.is_lock(name) || settings.is_marker(name);
        !(is_special || draft.is_local || draft.is_detached() || self.is_journal(&draft.place))
    }

    /// For a save in the run of that number, and whether more will follow. With none, the recording ends.
    pub(super) fn note_growth(&mut self, id: DraftId, run: Option<(u64, bool)>) -> Option<InRun> {
        let draft = self.drafts.all.edit(&id)?;
        let growth = draft.live.recording.zip(run).map(|(recording, (number, is_growing))| InRun {
            run: Run { recording, number },
            is_growing,
        });
        draft.live.recording = growth.map(|it| it.run.recording);
        draft.is_growing = growth.is_some_and(|it| it.is_growing);
        growth
    }

    /// Its writer has gone. If its last save was a checkpoint, that is all that there will be.
    pub(super) fn end_growth(&mut self, now: Now, id: DraftId) {
        let draft = &self.drafts.all[&id];
        let Some(version) =
            draft.basis.base.version().filter(|_| draft.is_growing && !draft.is_detached())
        else {
            return;
        };
        let (file, of) = (draft.file, Seen { at: draft.place.clone(), version });
        self.drafts.relink(id, |draft| draft.is_growing = false);
        let patch = AttributePatch::ending();
        let op = self.new_op(now, file, Action::SetAttributes { of, patch });
        self.queue.push(op);
    }

    /// A save in that run has not become the version, and nor would any further checkpoint.
    pub(crate) fn stop_recording(&mut self, run: Run) {
        let mut drafts = self.drafts.all.iter();
        if let Some((&id, _)) = drafts.find(|(_, it)| it.live.recording == Some(run.recording)) {
            self.end_recording(id);
        }
    }

    /// It makes no more checkpoints, as when it replaces a file: half a take must not.
    pub(super) fn end_recording(&mut self, id: DraftId) {
        if self.is_recording(id) {
            self.drafts.relink(id, |it| (it.live.recording, it.is_growing) = (None, false));
        }
    }

    /// Call it for each open of a checkpoint, and again with `is_open` false at its release.
    pub fn follow(&mut self, growing: Growing, is_open: bool) {
        let FollowedRun { followers, .. } = self.followed.entry(growing).or_default();
        *followers = if is_open { *followers + 1 } else { *followers - 1 };
        match *followers {
            0 => _ = self.followed.remove(&growing),
            _ => self.move_followers_on(growing.file),
        }
    }

    /// The longest committed version of a run that is being followed. It begins with every other.
    pub fn newest_of_run(
        &mut self,
        now: Now,
        node: NodeId,
        growing: Growing,
    ) -> Result<Option<FileRef>, Stop> {
        let Some((newest, file)) = self.followed.get(&growing).and_then(|it| it.newest) else {
            return self.revisit(now, node).map(|()| None);
        };
        self.revisit(now, if file == growing.file { node } else { self.nodes.node(file) })?;
        if self.online
            && self.mirror.entry(file).is_none()
            && let Some(run) = self.followed.get_mut_untracked(&growing)
            && run.sought_at.is_none_or(|it| it + SEEK_INTERVAL <= now.steady)
        {
            run.sought_at = Some(now.steady);
            self.tasks.push_back(Task::Locate(file));
        }
        Ok(Some(newest))
    }

    pub(crate) fn has_followers(&self, file: FileId) -> bool {
        self.followed.values().any(|it| it.newest.is_some_and(|it| it.1 == file))
    }

    fn revisit(&mut self, now: Now, node: NodeId) -> Result<(), Stop> {
        // After an absence, a folder is listed again only when it is used.
        if let Err(need @ Stop::Need(_)) = self.revalidated(now, node) {
            return Err(need);
        }
        Ok(())
    }

    pub(crate) fn move_followers_on(&mut self, file: FileId) {
        let entry = (!self.followed.is_empty()).then(|| self.mirror.entry(file)).flatten();
        let Some(entry) = entry else { return };
        for end in entry.run_ends() {
            // Only its recorder can carry a run on in another file.
            let is_recorders = entry.made_by.incarnation == end.run.recording.incarnation;
            let behind = self.followed.iter().filter(|(of, FollowedRun { newest, .. })| {
                (of.run == end.run && (of.file == file || is_recorders))
                    && newest.is_none_or(|it| it.0.size <= end.content.size)
            });
            for of in Vec::from_iter(behind.map(|it| *it.0)) {
                self.followed.entry(of).or_default().newest = Some((end.content, file));
            }
        }
    }

    /// Why a colleague's recording may not be written to or renamed. The hub keeps no checkpoint that the
    /// next follows promptly, so nothing may be built on one. Twice its patience allows for a wrong clock.
    pub(super) fn objection_of_recorder(&self, now: Now, file: FileId) -> Option<String> {
        let entry = self.mirror.entry(file).filter(|it| it.is_growing())?;
        let has_stood = self.online && now.wall().since(entry.committed) > 2 * CHECKPOINT_LIFE;
        (entry.author.machine != self.machine && !has_stood)
            .then(|| format!("{} is still recording it; work on a copy", entry.author.workstation))
    }
}
