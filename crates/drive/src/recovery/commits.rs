//! This workstation's decided changes, in the order in which it heard of them.
//!
//! They stay on the disk until a backup covers them, however many there are.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rushes_format::{FileRef, MachineId};
use rushes_ledger::limits::{MAX_FOLDER_DEPTH, MAX_FORMER_IDS};
use rushes_ledger::{
    self as ledger, Change, DrivePath, FileId, Keep, OpId, Outcome, Patience, Place, Position,
    Recollection, Refusal, Resent, Spot, Submission, Time, Trace, Update, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::state::disk_table::DiskTable;
use crate::state::queue::{Op, Turn};
use crate::state::table::Table;
use crate::{Drive, QueuedChange, QueuedState, Row, StoredRows, UnsentSave};

/// Kept even when the newest backup has them, as an earlier one may be restored.
const MIN_REMEMBERED: u64 = 10_000;
/// A step holds the drive's lock, so it must be too short for playback to notice.
const PAGE_ROWS: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Commit {
    /// With no receipt.
    pub submission: Submission,
    /// `None` if the answer was lost. Earlier releases kept neither this nor the trace.
    pub verdict: Option<Verdict>,
    pub trace: Option<Trace>,
    /// A log index that includes it.
    pub index: u64,
    pub file: FileId,
    pub spots: Vec<Spot>,
    pub path: DrivePath,
    /// The folder of each name in `path`.
    pub folders: Vec<FileId>,
    /// It must not show before the earlier work in its folder, and one below.
    pub is_marker: bool,
    /// What a restore or a resolve left there.
    pub chosen: Option<ledger::Content>,
    /// The time of its first trace, once it has another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_time: Option<Time>,
}

impl Commit {
    pub fn id(&self) -> OpId {
        self.submission.operation.id
    }

    pub fn is_under(&self, under: FileId) -> bool {
        [FileId::ROOT, self.file].contains(&under) || self.folders.contains(&under)
    }

    /// What needs a receipt.
    pub fn blocks(&self) -> Option<FileRef> {
        let Change::Put(put) = &self.submission.operation.change else { return None };
        put.content.blocks()
    }

    pub fn resent(&self, waits_for: Patience) -> Option<Box<Resent>> {
        let refused_by = match &self.verdict {
            Some(Verdict::Refused(Refusal::Reserved(by))) => Some(by.clone()),
            _ => None,
        };
        let is_restore = matches!(self.submission.operation.change, Change::Restore { .. });
        let restores = self.chosen.clone().filter(|_| is_restore);
        Some(Box::new(Resent { trace: self.trace.clone()?, waits_for, refused_by, restores }))
    }

    /// Where each folder above it was.
    pub fn way(&self) -> impl Iterator<Item = (FileId, Place)> {
        let places = self.folders.iter().zip(&self.path.0);
        let places = places.map(|(&folder, name)| Place { folder, name: name.clone() });
        self.folders.iter().skip(1).copied().zip(places)
    }

    pub fn describe(&self, state: QueuedState) -> QueuedChange {
        let operation = &self.submission.operation;
        let (action, content) = match &operation.change {
            Change::Put(put) => ("save", Some(put.content.clone())),
            Change::Restore { .. } | Change::Resolve { .. } => ("save", self.chosen.clone()),
            Change::MakeFolder { .. } => ("mkdir", None),
            Change::Move { .. } | Change::MoveFolder { .. } => ("rename", None),
            Change::Clear(_) | Change::DeleteFolder { .. } => ("delete", None),
            Change::Succeed { .. } => ("replace", None),
            Change::SetAttributes { .. } | Change::SetFolderAttributes { .. } => {
                ("attributes", None)
            }
            _ => ("request", None),
        };
        QueuedChange {
            id: operation.id,
            path: self.path.clone(),
            action,
            content: content.filter(|it| *it != ledger::Content::Folder).map(Into::into),
            queued: operation.made,
            state,
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Span {
    kept: Range<u64>,
    /// Those that the hub may have lost, from the first that it has not answered since.
    unsent: Range<u64>,
    last_forgotten: Option<OpId>,
    /// The hub has not said yet whether it still has that one.
    is_forgotten_in_doubt: bool,
    /// The time of the latest notice from the hub, and of the latest before it lost history.
    last_notice: Time,
    last_lost_notice: Time,
    /// The numbers of the requests of which the hub has not said whether it has them.
    #[serde(default)]
    provisional: BTreeMap<OpId, u64>,
    /// Those of which only a lost history could have said it. They failed for their user, so they
    /// are sent again only if some workstation saw them take effect.
    #[serde(default)]
    doubtful: BTreeMap<OpId, u64>,
    /// The ids under which this data folder has been enrolled, the latest first.
    #[serde(default)]
    machines: Vec<MachineId>,
}

pub(super) struct Commits {
    all: DiskTable<b'K', (), u64, Commit>,
    span: Table<b'k', (), Span>,
}

impl Commits {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let mut commits = Self { all: DiskTable::new(disk.clone()), span: Table::default() };
        commits.span.load(&**disk)?;
        if commits.span.is_empty() {
            commits.span.insert_volatile((), Span::default());
        }
        Ok(commits)
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.all.take_rows(out);
        self.span.take_rows(out);
    }

    /// A damaged disk can leave gaps.
    pub fn among(&self, numbers: Range<u64>) -> impl Iterator<Item = (u64, Commit)> {
        let page = |after: Option<u64>| self.all.page(after.map(|it| ((), it)).as_ref(), PAGE_ROWS);
        let first = Some(page(numbers.start.checked_sub(1)));
        let pages = std::iter::successors(first, move |last| Some(page(Some(last.last()?.0.1))));
        pages
            .flatten()
            .map(|(((), number), it)| (number, it))
            .take_while(move |it| it.0 < numbers.end)
    }

    pub fn has_any(&self) -> bool {
        !self.span[&()].kept.is_empty()
    }

    pub fn oldest(&self) -> Option<Commit> {
        self.among(self.span[&()].kept.clone()).next().map(|(_, commit)| commit)
    }

    fn get(&self, number: u64) -> Option<Commit> {
        self.among(number..number + 1).next().map(|(_, commit)| commit)
    }

    pub fn set(&mut self, number: u64, commit: Commit) {
        self.all.insert(((), number), commit);
    }

    fn push(&mut self, commit: Commit) {
        let kept = &mut self.edit().kept;
        let number = kept.end;
        kept.end += 1;
        self.set(number, commit);
    }

    pub fn unsent(&self) -> Range<u64> {
        self.span[&()].unsent.clone()
    }

    pub fn note_answered_before(&mut self, number: u64) {
        self.edit().unsent.start = number;
    }

    pub fn provisional(&self) -> impl Iterator<Item = OpId> {
        self.span[&()].provisional.keys().copied()
    }

    /// `index` includes the request. Without one it is forgotten.
    pub fn settle_provisional(&mut self, id: OpId, index: Option<u64>) {
        let Some(&number) = self.span[&()].provisional.get(&id) else { return };
        self.edit().provisional.remove(&id);
        match index.and_then(|index| Some((index, self.get(number)?))) {
            Some((index, commit)) => self.set(number, Commit { index, ..commit }),
            None => drop(self.all.remove(&((), number))),
        }
    }

    pub fn question_about(&self, op: OpId) -> Recollection {
        let commit = self.span[&()].provisional.get(&op).and_then(|number| self.get(*number));
        Recollection::Dropped { op, sent_at: commit.map_or(u64::MAX, |it| it.index) }
    }

    pub fn doubt(&mut self, id: OpId) {
        let span = self.edit();
        span.doubtful.extend(span.provisional.remove_entry(&id));
        // What came before it need not be sent again with it.
        if span.unsent.is_empty() {
            span.unsent = span.kept.end..span.kept.end;
        }
    }

    pub fn doubtful(&self) -> impl Iterator<Item = OpId> {
        self.span[&()].doubtful.keys().copied()
    }

    pub fn doubtful_questions(&self) -> impl Iterator<Item = Recollection> {
        self.span[&()].doubtful.iter().map(|(&op, &number)| {
            match self.get(number).map(|it| it.submission.operation.change) {
                Some(Change::Resolve { file, keep: Keep::Side(side), .. }) => {
                    Recollection::Choice { op, file, side }
                }
                _ => Recollection::Command(op),
            }
        })
    }

    pub fn is_doubtful(&self, id: OpId) -> bool {
        self.span[&()].doubtful.contains_key(&id)
    }

    /// It counts as unsent, and so does all that came after it.
    pub fn confirm_doubtful(&mut self, id: OpId) {
        let span = self.edit();
        if let Some(number) = span.doubtful.remove(&id) {
            span.unsent = span.unsent.start.min(number)..span.unsent.end.max(number + 1);
        }
    }

    /// The next question takes it back, so that nobody goes on waiting for it.
    pub fn withdraw_doubtful(&mut self, id: OpId, index: u64) {
        let span = self.edit();
        let Some(number) = span.doubtful.remove(&id) else { return };
        span.provisional.insert(id, number);
        self.get(number).into_iter().for_each(|it| self.set(number, Commit { index, ..it }));
    }

    pub fn is_in_question(&self, id: OpId) -> bool {
        self.is_doubtful(id) || self.span[&()].provisional.contains_key(&id)
    }

    /// Only the lost history could have told of the requests that are no longer queued.
    pub fn forget_hub(&mut self, is_queued: impl Fn(OpId) -> bool) {
        let span = self.edit();
        span.doubtful.extend(span.provisional.extract_if(.., |id, _| !is_queued(*id)));
        (span.unsent, span.is_forgotten_in_doubt) = (span.kept.clone(), true);
        span.last_lost_notice = span.last_notice;
    }

    pub fn forgotten_in_doubt(&self) -> Option<OpId> {
        let span = &self.span[&()];
        span.last_forgotten.filter(|_| span.is_forgotten_in_doubt)
    }

    pub fn settle_forgotten(&mut self) {
        self.edit().is_forgotten_in_doubt = false;
    }

    /// Notes that this data folder has the id `machine`, and returns those that it had before.
    pub fn enrol(&mut self, machine: MachineId) -> Vec<MachineId> {
        if self.span[&()].machines.first() != Some(&machine) {
            let all = &mut self.edit().machines;
            all.retain(|it| *it != machine);
            all.truncate(MAX_FORMER_IDS);
            all.insert(0, machine);
        }
        self.span[&()].machines[1..].to_vec()
    }

    fn edit(&mut self) -> &mut Span {
        self.span.edit(&()).expect("it is there from the start")
    }
}

impl Drive {
    /// Call it before anything else is done with the outcome of the operation at `turn`.
    pub(crate) fn remember_decided(&mut self, turn: Turn, index: u64, outcome: &Outcome) {
        let id = self.queue.ops[&turn].id;
        // A hold does not say that a lost history lacked it.
        if matches!(outcome, Outcome::Decided { .. }) || self.recovery.doubts.is_empty() {
            self.recovery.unanswered.remove(id);
        }
        self.recovery.commits.settle_provisional(id, None);
        if let Outcome::Decided { .. } = outcome {
            let op = &self.queue.ops[&turn];
            let sealed = op.content().and_then(|content| self.queue.uploads.sealed(content));
            let commit = self.commit_of(op, sealed, index, Some(outcome));
            commit.into_iter().for_each(|commit| self.recovery.commits.push(commit));
        }
    }

    /// A request leaves the queue if its answer is lost, though the hub may have carried it out.
    pub(super) fn remember_request(&mut self, turn: Turn) {
        let op = &self.queue.ops[&turn];
        let commit = self.commit_of(op, None, self.standing.position.index, None);
        let commit = commit.filter(|it| it.submission.operation.change.lasts(&Verdict::Done));
        let commits = &mut self.recovery.commits;
        if let Some(commit) = commit.filter(|_| !commits.span[&()].provisional.contains_key(&op.id))
        {
            let last = self.mirror.entry(op.file).and_then(|entry| entry.changed);
            let trace = Trace::unanswered(Vec::from_iter(last.map(|stamp| stamp.by)));
            let span = commits.edit();
            span.provisional.insert(op.id, span.kept.end);
            commits.push(Commit { trace: Some(trace), ..commit });
        }
    }

    /// Takes the requests whose effects have been shown here to have been carried out.
    pub(super) fn confirm_commands_seen(&mut self) {
        for (id, number) in self.recovery.commits.span[&()].doubtful.clone() {
            let is_seen = |(_, it): (u64, Commit)| match it.submission.operation.change {
                Change::Release { reservation } => {
                    !self.reservations.active.contains_key(&reservation)
                }
                _ => match self.mirror.entry(it.file) {
                    Some(entry) => entry.changed.is_some_and(|stamp| stamp.by.op == id),
                    None => {
                        matches!(it.submission.operation.change, Change::Clear(_))
                            && self.recovery.doubts.departures.contains_key(&it.file)
                    }
                },
            };
            if self.recovery.commits.among(number..number + 1).any(is_seen) {
                self.recovery.commits.confirm_doubtful(id);
            }
        }
    }

    /// For an operation that an earlier release kept.
    pub(crate) fn remember_untraced(&mut self, op: &Op, sealed: Option<FileRef>) {
        let commit = self.commit_of(op, sealed, self.standing.position.index, None);
        commit.into_iter().for_each(|commit| self.recovery.commits.push(commit));
    }

    /// `sealed` is what a put's content was sent as.
    fn commit_of(
        &self,
        op: &Op,
        sealed: Option<FileRef>,
        index: u64,
        outcome: Option<&Outcome>,
    ) -> Option<Commit> {
        let (verdict, updates, trace) = match outcome {
            Some(Outcome::Decided { verdict, updates, trace }) => {
                (Some(verdict), &updates[..], trace.clone())
            }
            _ => (None, &[][..], None),
        };
        let mut submission = op.submission(sealed)?;
        if verdict.is_some_and(|it| !submission.operation.change.lasts(it)) {
            return None;
        }
        let file = verdict.and_then(Verdict::file).unwrap_or(op.file);
        let landed = updates.iter().find_map(|update| match update {
            Update::Present(entry) if entry.id == file => Some(entry),
            _ => None,
        });
        let place = op.places().last().cloned().or_else(|| landed.map(|entry| entry.place()));
        let place = place.or_else(|| self.place_on_hub(op.file));
        let above = |place: &Place| self.place_on_hub(place.folder);
        let mut way =
            Vec::from_iter(std::iter::successors(place.clone(), above).take(MAX_FOLDER_DEPTH + 1));
        way.reverse();
        let (folders, names): (Vec<_>, _) = way.into_iter().map(|it| (it.folder, it.name)).unzip();
        // Sent again, a save can come after later moves of its folder, which must not mislead it.
        let has_stayed = landed.is_none_or(|entry| folders.last() == Some(&entry.parent));
        submission.folder_path.take_if(|_| has_stayed);
        // A later change in the same log entry may have replaced it.
        let is_restore = matches!(submission.operation.change, Change::Restore { .. });
        let chosen = landed.filter(|it| op.is_request() && (!is_restore || it.made_by == op.id));
        Some(Commit {
            submission,
            verdict: verdict.cloned(),
            trace,
            index,
            file,
            spots: op
                .places()
                .chain(&place)
                .map(Place::spot)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect(),
            path: DrivePath(names),
            folders,
            is_marker: op.marker.is_some() || op.drains.is_some(),
            chosen: chosen.map(|entry| entry.content.clone()),
            first_time: None,
        })
    }

    fn place_on_hub(&self, file: FileId) -> Option<Place> {
        self.mirror.entry(file).map(|entry| entry.place()).or_else(|| self.place_of(file))
    }

    /// Whether [`Self::handle_backed_up`] could forget anything.
    pub fn remembers_much(&self) -> bool {
        self.has_many_commits()
            || self.recovery.evicted.is_large()
            || self.recovery.moves.is_large()
            || self.recovery.doubts.has_many_departures()
    }

    fn has_many_commits(&self) -> bool {
        let Span { kept, unsent, .. } = &self.recovery.commits.span[&()];
        unsent.is_empty() && kept.end - kept.start > MIN_REMEMBERED
    }

    /// A backup has the hub's history up to `covered`, and that is the history of
    /// [`Self::position`]. Call it again while it returns `true`.
    pub fn handle_backed_up(&mut self, covered: Position) -> bool {
        if self.recovery.evicted.forget_some(covered.index)
            || self.recovery.moves.forget_some(covered.index)
            || self.recovery.doubts.forget_some_departures(covered.index)
        {
            return true;
        }
        if !self.has_many_commits() {
            return false;
        }
        let commits = &mut self.recovery.commits;
        let kept = commits.span[&()].kept.clone();
        let oldest = commits.among(kept.start..kept.end - MIN_REMEMBERED).take(PAGE_ROWS);
        let spare = Vec::from_iter(oldest.take_while(|(_, it)| it.index <= covered.index));
        for (number, commit) in &spare {
            commits.all.remove(&((), *number));
            let span = commits.edit();
            (span.kept.start, span.last_forgotten) = (number + 1, Some(commit.id()));
        }
        !spare.is_empty()
    }

    /// The committed saves that are remembered here, oldest first: all, or only those that the hub
    /// may have lost.
    pub fn committed_saves(&self, all: bool) -> impl Iterator<Item = UnsentSave> {
        let commits = &self.recovery.commits;
        let numbers = if all { 0..u64::MAX } else { commits.unsent() };
        commits.among(numbers).filter_map(|(_, commit)| {
            let QueuedChange { path, content, .. } = commit.describe(QueuedState::Waiting);
            let content = content?;
            let shown =
                self.mirror.entry(commit.file).filter(|it| content == it.content.clone().into());
            Some(match shown {
                Some(entry) => {
                    UnsentSave { path: self.queued_path(&entry.place()), content, note: None }
                }
                None => UnsentSave { path, content, note: Some("earlier save") },
            })
        })
    }

    /// A hub that has lost history numbers its notices again, and what is sent again repeats them.
    pub(crate) fn is_new_notice(&mut self, time: Time) -> bool {
        let span = self.recovery.commits.edit();
        span.last_notice = span.last_notice.max(time);
        time > span.last_lost_notice
    }
}
