//! What `rushes status`, `sync`, `reserve` and the other commands ask of the drive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rushes_ledger::{
    self as ledger, Change, DrivePath, Entry, FileId, Hold, Name, OpId, Place, Reservation, Time,
};
use rushes_programs::Draft;

use crate::state::queue::{Action, Op, Turn};
use crate::state::read_only::VERSIONS_NAME;
use crate::{Caller, Drive, Errno, NodeId, Now, QueuedChange, QueuedState, Stat, Status, Stop};

const MAX_CHANGES_SHOWN: usize = 100;

impl Drive {
    pub fn locate(&mut self, now: Now, path: &DrivePath) -> Result<Stat, Stop> {
        let root = self.stat(now, NodeId::ROOT)?;
        path.0.iter().try_fold(root, |folder, name| self.lookup(now, folder.node, name))
    }

    /// The hub's id for a node. A conflict's side leads to the conflicted file.
    pub fn file_id(&self, node: NodeId) -> Option<FileId> {
        match self.mirror.read_only.by_node.get(&node) {
            Some(file) => file.side_of,
            None => self.shown_as(node).map(|it| it.file).or_else(|| self.nodes.file(node)),
        }
    }

    /// False for what is in a snapshot or in history.
    pub fn are_in_one_project(&self, one: NodeId, other: NodeId) -> bool {
        let start = |node| {
            let new = self.drafts.all.values().find(|it| it.node == node && it.is_new());
            new.map(|it| it.place.folder).or_else(|| self.file_id(node))
        };
        let project = |node| match self.lineage(start(node)?)[..] {
            [.., project, FileId::ROOT] => Some(project),
            _ => None,
        };
        project(one).is_some_and(|it| Some(it) == project(other))
    }

    /// The others of a conflicted file and its sides, given any one.
    pub fn rivals_of(&self, node: NodeId) -> Vec<Stat> {
        let Some(entry) = self.file_id(node).and_then(|it| self.mirror.entry(it)) else {
            return Vec::new();
        };
        let sides = entry.sides.iter().map(|side| self.name_of_side(entry, side));
        let names = sides.chain(entry.is_conflicted().then(|| entry.name.clone()));
        let stats = names.filter_map(|it| self.stat_at(&crate::state::spot_of(entry.parent, &it)));
        stats.filter(|it| it.node != node).collect()
    }

    /// Whether `file` is `top`, or lies under it, as this workstation shows them now.
    pub fn is_under(&self, file: FileId, top: FileId) -> bool {
        self.lineage(file).contains(&top)
    }

    pub fn status(&self, under: FileId) -> Status {
        let stuck = self.queue.behind_holds();
        let mut status = Status { online: self.online, ..Status::default() };
        let (mut held, mut moving) = (Vec::new(), Vec::new());
        // A lock that cannot pass on keeps colleagues waiting.
        let releases = self.queue.requests.iter().copied().filter(|turn| {
            let op = &self.queue.ops[turn];
            op.drains.is_some() && stuck.contains_key(turn) && self.is_under(op.file, under)
        });
        for turn in self.queue.index.under.all(&under).chain(releases) {
            let op = &self.queue.ops[&turn];
            status.queued += 1;
            status.queued_bytes += op.put().map_or(0, |put| put.filling.content.size());
            status.oldest_queued.get_or_insert(wall_time(op.queued_ns));
            if stuck.contains_key(&turn) { &mut held } else { &mut moving }.push(turn);
        }
        status.held = held.len() as u64;
        let shown = held.into_iter().chain(moving).take(MAX_CHANGES_SHOWN);
        status.changes = shown.map(|turn| self.describe(turn, &stuck)).collect();
        status.queued += self.salvage.doubted_saves();
        for draft in self.drafts.all.values().filter(|it| self.is_draft_under(it, under)) {
            status.queued += u64::from(draft.mark.is_some());
            status.open_drafts +=
                u64::from(draft.dirty || self.drafts.doubted_until(draft).is_some());
        }
        let path = self.path_of(under);
        let notices = self.notices.recent.values().filter(|it| !self.may_be_last_users(&it.path));
        let relevant =
            notices.filter(|it| it.path.0.starts_with(&path.0) || path.0.starts_with(&it.path.0));
        status.notices = relevant.cloned().collect();
        status
    }

    /// Every save that is waiting for the hub, oldest first.
    pub fn queued_saves(&self) -> Vec<QueuedChange> {
        let stuck = self.queue.behind_holds();
        let saves = self.queue.ops.iter().filter(|(_, op)| op.put().is_some() && !op.is_local());
        saves.map(|(turn, _)| self.describe(*turn, &stuck)).collect()
    }

    /// The open conflicts in the folders that this workstation has visited.
    pub fn conflicts(&self, under: FileId) -> Vec<(DrivePath, Entry)> {
        let files = self.mirror.conflicted.iter().filter(|it| self.lineage(**it).contains(&under));
        files.filter_map(|it| Some((self.path_of(*it), self.mirror.entry(*it)?.clone()))).collect()
    }

    fn describe(&self, turn: Turn, stuck: &BTreeMap<Turn, Turn>) -> QueuedChange {
        let op = &self.queue.ops[&turn];
        let content = op.put().map(|put| put.filling.content.clone());
        let hold = stuck.get(&turn).map(|cause| &self.queue.ops[cause]).and_then(|cause| {
            let kept = || Some(Hold::AfterUnsent(self.queued_path(&cause.put()?.at)));
            cause.progress.hold.clone().or_else(kept)
        });
        QueuedChange {
            id: op.id,
            path: op
                .places()
                .last()
                .map_or_else(|| self.path_of(op.file), |it| self.queued_path(it)),
            action: match op.action {
                Action::Put(_) => "save",
                Action::MakeFolder { .. } => "mkdir",
                Action::SetAttributes { .. } | Action::SetFolderAttributes(_) => "attributes",
                Action::Move { .. } | Action::MoveFolder { .. } => "rename",
                Action::Clear(_) | Action::DeleteFolder { .. } | Action::Abandon(_) => "delete",
                Action::Succeed { .. } => "replace",
                Action::Request(_) if op.drains.is_some() => "unlock",
                Action::Request(_) => "request",
            },
            queued: wall_time(op.queued_ns),
            state: match (hold, &content) {
                (Some(hold), _) => QueuedState::Held(hold.to_string()),
                (_, Some(content)) if self.queue.uploads.is_running(content) => {
                    QueuedState::Uploading
                }
                _ => QueuedState::Waiting,
            },
            content,
        }
    }

    /// Gets every save under a file or folder moving, and returns a mark for `progress`.
    pub fn hurry(&mut self, now: Now, under: FileId) -> u64 {
        self.send_marks_under(now, under);
        self.note_moved_under(under);
        self.programs.end_scripts();
        self.give_back_lingering_locks(now, Duration::MAX);
        // A step that awaits a refill may be half of another program's save.
        let is_under = |op: &Op| op.file == under || op.ancestors.contains(&under);
        self.queue.hurry(|op| is_under(op) && !op.awaits_refill);
        self.queue.next_turn
    }

    /// An operation knows the folders that it was under when it was queued. This adds one that a
    /// colleague has since moved its folder or its file into, for `progress`.
    pub fn note_moved_under(&mut self, under: FileId) {
        if under == FileId::ROOT {
            return;
        }
        let mut known = BTreeMap::new();
        let mut is_under = |folder: FileId| {
            *known.entry(folder).or_insert_with(|| {
                // Work in a folder that has given its name up lands in the one that has that now.
                let is_succeeded = |it: &FileId| {
                    let heir = self
                        .mirror
                        .kept
                        .all
                        .get(it)
                        .and_then(|it| self.mirror.at(&it.place.spot()));
                    heir.is_some_and(|it| self.lineage(under).contains(&it))
                };
                self.lineage(folder).iter().any(|it| *it == under || is_succeeded(it))
            })
        };
        let mut moved = Vec::new();
        for (turn, op) in self.queue.ops.iter().filter(|(_, op)| !op.is_local() && !op.is_request())
        {
            let own = self.position_of(op.file).map(|(folder, _)| folder);
            let mut folders = op.places().map(|place| place.folder).chain(own);
            if op.file != under && !op.ancestors.contains(&under) && folders.any(&mut is_under) {
                moved.push(*turn);
            }
        }
        for turn in moved {
            self.queue.rewrite(turn, |op| {
                op.ancestors.push(under);
                op.moved_under.push(under);
            });
        }
    }

    /// The files and folders that queued changes have put at a name, or taken from it.
    pub fn queued_at(&self, place: &Place) -> BTreeSet<FileId> {
        let turns = self.queue.index.names.all(&place.spot());
        turns.map(|turn| self.queue.ops[&turn].file).collect()
    }

    pub fn has_queued_under(&self, file: FileId) -> bool {
        self.queue.index.under.last(&file).is_some()
    }

    /// The names that may show another file or version since the last call.
    pub fn take_changed_names(&mut self) -> BTreeSet<ledger::Spot> {
        std::mem::take(&mut self.queue.index.changed_names)
    }

    /// The path at which queued changes leave a file or folder, if any concerns it. If they have
    /// deleted it, something else may have that path.
    pub fn path_in_queue(&self, file: FileId) -> Option<DrivePath> {
        let ops = self.queue.index.files.all(&file).map(|turn| &self.queue.ops[&turn]);
        match ops.rev().find_map(|op| op.places().last().filter(|_| op.is_shown())) {
            Some(place) => Some(self.path_to(place)),
            None => {
                let is_moved = |it: &FileId| self.queue.index.placements.last(it).is_some();
                self.lineage(file).iter().any(is_moved).then(|| self.path_of(file))
            }
        }
    }

    /// How many changes wait for the hub, or stay here.
    pub fn queue_len(&self) -> usize {
        self.queue.ops.len()
    }

    /// `true` once everything queued before `mark` is decided. The error says why one is held.
    pub fn progress(&self, under: FileId, mark: u64) -> Result<bool, String> {
        let under = self.nodes.merged_into(under);
        if self.salvage.past().is_in_doubt {
            return Ok(false);
        }
        let mark = mark.max(self.salvage.queued_until);
        self.progress_of(self.queue.index.under.before(&under, mark))
    }

    /// As [`Self::progress`], with the changes that give `under` its path: those that make or move
    /// a folder above it.
    pub fn progress_at_path(&self, under: FileId, mark: u64) -> Result<bool, String> {
        let way = self.lineage(self.nodes.merged_into(under));
        let placements = way.iter().flat_map(|it| self.queue.index.placements.before(it, mark));
        let placements = placements.filter(|turn| !self.queue.ops[turn].is_local());
        Ok(self.progress(under, mark)? && self.progress_of(placements)?)
    }

    fn progress_of(&self, waiting: impl Iterator<Item = Turn>) -> Result<bool, String> {
        let mut waiting = waiting.peekable();
        if waiting.peek().is_none() || self.queue.first_obstacle().is_none() {
            return Ok(waiting.peek().is_none());
        }
        let stuck = self.queue.behind_holds();
        let mut reason = Ok(false);
        for turn in waiting {
            if !stuck.contains_key(&turn) {
                return Ok(false);
            }
            if reason.is_ok()
                && let QueuedChange { path, state: QueuedState::Held(why), .. } =
                    self.describe(turn, &stuck)
            {
                reason = Err(format!("{path} is held: {why}"));
            }
        }
        reason
    }

    pub(crate) fn send_marks_under(&mut self, now: Now, under: FileId) {
        let marked = self.drafts.all.iter().filter(|(_, draft)| draft.mark.is_some());
        let marked = marked.filter(|(_, draft)| self.is_draft_under(draft, under));
        let marked = marked.filter(|(_, draft)| !self.judge().awaits_child(draft));
        for id in marked.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.send_mark(now, id);
        }
    }

    /// The saves that [`Self::hurry`] leaves: emptyings that a running program may yet fill.
    pub fn emptyings_left(&self, under: FileId) -> Vec<DrivePath> {
        let left = self
            .drafts
            .all
            .values()
            .filter(|it| it.mark.is_some() && self.judge().awaits_child(it));
        let left = left.filter(|it| self.is_draft_under(it, under));
        left.map(|it| self.path_to(&it.place)).collect()
    }

    pub(crate) fn is_draft_under(&self, draft: &Draft, under: FileId) -> bool {
        let is_under = [FileId::ROOT, draft.file].contains(&under)
            || self.lineage(draft.place.folder).contains(&under);
        is_under && !draft.is_local
    }

    /// Queues a `Resolve`, `Restore`, `Clear`, `Reserve` or `Release` behind this machine's earlier
    /// changes to its file. [`crate::Task::Answer`] brings the outcome; going offline forgets it.
    pub fn request(&mut self, now: Now, change: Change) -> Result<OpId, Stop> {
        if !self.online {
            return Err(
                Errno::Offline.because("the hub cannot be reached; try again when it is back")
            );
        } else if self.is_stalled {
            return Err(Errno::Offline.because("the hub can commit nothing; see `rushes status`"));
        }
        let file = match change {
            Change::Resolve { file, .. }
            | Change::Restore { file, .. }
            | Change::MakeFolder { folder: file, .. }
            | Change::MoveFolder { folder: file, .. }
            | Change::DeleteFolder { folder: file, .. }
            | Change::SetFolderAttributes { folder: file, .. }
            | Change::Reserve { scope: file, .. } => file,
            Change::Put(ref put) if put.frozen.is_some() => {
                self.mirror.at(&put.at.spot()).unwrap_or(put.new_file)
            }
            // A restore to an earlier time deletes what is newer.
            Change::Clear(ref seen)
            | Change::Move { from: ref seen, .. }
            | Change::SetAttributes { of: ref seen, .. } => {
                self.mirror.at(&seen.at.spot()).unwrap_or_else(|| self.new_file_id())
            }
            Change::Release { reservation } => {
                let known = self.reservations.active.get(&reservation);
                known.ok_or_else(|| Errno::NotFound.because("that reservation has ended"))?.scope
            }
            _ => return Err(Errno::Invalid.because("only programs make that kind of change")),
        };
        // Delays are waited out: cutting one short could split a slow program's save in two.
        self.send_marks_under(now, file);
        // Behind an upload, it could come too late for that very save.
        let is_extension = matches!(change, Change::Reserve { .. })
            && self.own_reservation_over(&[file]).is_some();
        if let Some((turn, _)) = self.queue.last_of(file).filter(|_| !is_extension)
            && let stuck = self.queue.behind_holds()
            && let QueuedState::Held(why) = self.describe(turn, &stuck).state
        {
            return Err(Errno::Busy.because(format!("an earlier change to it is held: {why}")));
        }
        if let Change::Release { reservation } = change {
            // Files that are still open go on as ordinary saves.
            self.reservations.releasing.insert(reservation);
            let drafts =
                self.drafts.all.iter().filter(|(_, it)| it.reservation == Some(reservation));
            for id in drafts.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.drafts.relink(id, |draft| draft.reservation = None);
            }
        }
        let mut op = self.new_op(now, file, Action::Request(change));
        if let Action::Request(Change::Resolve { .. } | Change::Restore { .. } | Change::Clear(_)) =
            op.action
        {
            op.reservation = self.own_reservation_over(&self.lineage(file));
        }
        let id = op.id;
        self.queue.push(Op { goes_first: is_extension, ..op });
        Ok(id)
    }

    /// The hub's id for this workstation's scope, if that is `file`. One that has been deleted and
    /// made again has another id here, until the hub has decided that.
    pub fn own_scope_at(&self, file: FileId) -> Option<FileId> {
        let spot = self.place_of(file)?.spot();
        let named = self.reservations.named(&spot).map(|it| it.scope);
        let named = named.filter(|it| self.place_of(*it).is_none_or(|at| at.spot() == spot));
        [file].into_iter().chain(named).find(|it| self.own_reservation_over(&[*it]).is_some())
    }

    pub fn reservations(&self) -> impl Iterator<Item = &Reservation> {
        self.reservations.active.values()
    }

    /// Makes any content openable, read-only, at the returned path: for a day at least, unless the workstation stops.
    pub fn show_version(
        &mut self,
        now: Now,
        name: &Name,
        version: (ledger::VersionId, OpId),
        content: ledger::Content,
        modified_ns: i64,
    ) -> DrivePath {
        let name =
            self.mirror.read_only.add_version(now.steady, name, version, content, modified_ns);
        DrivePath(vec![Name::new(VERSIONS_NAME).expect("a valid name"), name])
    }

    /// Says who has asked for the request `op`, which has yet to be sent.
    pub fn sign_request(&mut self, now: Now, op: OpId, by: &Caller) {
        let Some(turn) = self.queue.turn_of(op) else { return };
        let file = self.queue.ops[&turn].file;
        let proof = self.judge_mut().prove_request(now, op, file, by);
        self.queue.rewrite(turn, |op| op.proof = proof);
    }
}

fn wall_time(wall_ns: i64) -> Time {
    Now { wall_ns, ..Now::default() }.wall()
}
