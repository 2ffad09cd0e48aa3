//! Sending the remembered changes again. The hub answers those that it still has as repeats, and
//! holds each of the rest until what it followed is back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rushes_format::codec;
use rushes_ledger::limits::MAX_SUBMISSIONS;
use rushes_ledger::{
    Change, FileId, Hold, OpId, Outcome, Patience, Position, SaveKind, Spot, Submission, Time,
    Trace, Verdict,
};

use super::commits::Commit;
use crate::state::queue::{Action, Filling, Put, Turn};
use crate::{Content, Drive, Now, QueuedChange, QueuedState, Source, Task};

/// How many are in memory. Later ones wait for these, so a wait can hold up no earlier change.
const WINDOW: usize = 4 * MAX_SUBMISSIONS;
/// Leaves room under the hub's message limit for one more operation of the largest size.
const MAX_BATCH_BYTES: usize = 2 * 1024 * 1024;
const MIN_RETRY: Duration = Duration::from_millis(50);
/// For a wait on another workstation, whose end need not be announced here.
const MAX_AWAITING_RETRY: Duration = Duration::from_secs(2);
/// For a hold that only a person can end.
const MAX_RETRY: Duration = Duration::from_secs(60);

struct Pending {
    commit: Commit,
    hold: Option<Hold>,
    not_before: Duration,
    retry_after: Duration,
}

#[derive(Default)]
pub(super) struct Resending {
    window: BTreeMap<u64, Pending>,
    numbers: BTreeMap<OpId, u64>,
    spots: BTreeSet<(Spot, u64)>,
    unloaded: Range<u64>,
    /// One batch at a time.
    in_flight: BTreeSet<OpId>,
    may_send: bool,
    next_retry: Option<Duration>,
    /// From then, the held ones are tried whatever their own times.
    retry_all_at: Option<Duration>,
    /// A repeat needs no receipt, and so no store. This is the first that was not one.
    first_lost: Option<u64>,
    is_stalled: bool,
    /// For each folder, the first save in it, or one below, whose blocks were lost.
    first_set_aside: BTreeMap<FileId, u64>,
}

impl Resending {
    pub fn of(unloaded: Range<u64>) -> Self {
        Self { may_send: !unloaded.is_empty(), unloaded, ..Self::default() }
    }

    pub fn is_over(&self) -> bool {
        self.window.is_empty() && self.unloaded.is_empty()
    }

    pub fn is_ready(&self) -> bool {
        self.may_send && self.in_flight.is_empty()
    }

    pub fn is_moving(&self) -> bool {
        !self.is_over() && (self.may_send || !self.in_flight.is_empty())
    }

    pub fn has_work_at(&self, spot: &Spot) -> bool {
        self.spots.range((spot.clone(), 0)..=(spot.clone(), u64::MAX)).next().is_some()
    }

    pub fn has_work_in(&self, folder: FileId, made_by: Time) -> bool {
        let commits = self.window.values().map(|it| &it.commit);
        let mut earlier = commits.filter(|it| it.submission.operation.made <= made_by);
        earlier.any(|it| it.folders.iter().rev().take(2).any(|it| *it == folder))
    }

    pub fn next_retry(&self) -> Option<Duration> {
        self.next_retry
    }

    pub fn run_timer(&mut self, now: Duration) {
        self.may_send |= self.next_retry.take_if(|time| *time <= now).is_some();
    }

    pub fn hurry(&mut self, now: Duration) {
        self.is_stalled = false;
        self.retry_all(now);
    }

    fn retry_all(&mut self, time: Duration) {
        if !self.is_over() {
            self.retry_all_at = Some(self.retry_all_at.map_or(time, |it| it.min(time)));
            self.wake_at(time);
        }
    }

    fn wake_at(&mut self, time: Duration) {
        self.next_retry = Some(self.next_retry.map_or(time, |it| it.min(time)));
    }
}

/// What a batch has, and what it has passed over.
#[derive(Default)]
struct Pass {
    /// Those that later ones may go behind. One that was held will probably be held again.
    leaders: BTreeSet<OpId>,
    /// For each folder, what a marker there must go behind, each with its first time at the hub.
    marked: BTreeMap<FileId, Vec<(OpId, Option<Time>)>>,
    /// Those that were answered before one that they followed, which may be a marker.
    early: BTreeSet<OpId>,
    /// An earlier release kept no order but its own.
    last_untraced: Option<OpId>,
}

impl Drive {
    pub(super) fn restart_resending(&mut self) {
        let new = Resending::of(self.recovery.commits.unsent());
        for pending in std::mem::replace(&mut self.recovery.resending, new).window.into_values() {
            pending
                .commit
                .blocks()
                .iter()
                .for_each(|it| self.queue.uploads.let_go(&Content::Blocks(*it)));
        }
    }

    /// Something has happened that may end a hold, or a receipt has come.
    pub(crate) fn retry_resending(&mut self, now: Now) {
        self.recovery.resending.retry_all(now.steady + MIN_RETRY);
    }

    fn fill_window(&mut self) {
        let resending = &mut self.recovery.resending;
        let room = WINDOW - resending.window.len();
        if room == 0 || resending.unloaded.is_empty() {
            return;
        }
        let loaded =
            Vec::from_iter(self.recovery.commits.among(resending.unloaded.clone()).take(room));
        let last = loaded.last().filter(|_| loaded.len() == room);
        resending.unloaded.start = last.map_or(resending.unloaded.end, |(number, _)| number + 1);
        for (number, commit) in loaded {
            if self.queue.turn_of(commit.id()).is_some()
                || self.recovery.commits.is_in_question(commit.id())
            {
                continue;
            }
            commit.blocks().iter().for_each(|it| self.queue.uploads.hold(&Content::Blocks(*it)));
            if let Change::Release { reservation } = commit.submission.operation.change {
                self.reservations.releasing.insert(reservation);
            }
            resending.numbers.insert(commit.id(), number);
            resending.spots.extend(commit.spots.iter().map(|spot| (spot.clone(), number)));
            let (not_before, retry_after) = (Duration::ZERO, MIN_RETRY);
            resending
                .window
                .insert(number, Pending { commit, hold: None, not_before, retry_after });
        }
        self.note_first_unanswered();
    }

    fn note_first_unanswered(&mut self) {
        let Resending { window, unloaded, .. } = &self.recovery.resending;
        let first = window.keys().next().copied().unwrap_or(unloaded.start);
        self.recovery.commits.note_answered_before(first);
    }

    pub(super) fn take_resent(&mut self, now: Now) -> Vec<Submission> {
        if !self.recovery.resending.is_ready() {
            return Vec::new();
        }
        self.fill_window();
        self.set_aside_untrue_markers(now);
        let (waits_for, resending) = (self.patience(now), &mut self.recovery.resending);
        if resending.retry_all_at.take_if(|time| *time <= now.steady).is_some() {
            resending.window.values_mut().for_each(|it| it.not_before = Duration::ZERO);
        }
        let (mut batch, mut bytes, mut pass) = (Vec::new(), 0, Pass::default());
        for (&number, Pending { commit, hold, not_before, .. }) in &resending.window {
            if batch.len() == MAX_SUBMISSIONS || bytes >= MAX_BATCH_BYTES {
                break;
            }
            let follows = commit.trace.iter().flat_map(|trace| &trace.follows);
            // A change whose answer was lost has no trace, so what it followed must be found here.
            let own = follows.map(|it| it.op).chain(bases(&commit.submission.operation.change));
            let own = own.filter(|it| *it != commit.id() && resending.numbers.contains_key(it));
            let mut after = BTreeSet::from_iter(own);
            // Traces from two lost histories can follow each other, so this wait must end too.
            after.retain(|it| waits_for == Patience::Everyone || resending.numbers[it] < number);
            after.extend(pass.last_untraced);
            if after.iter().any(|it| resending.numbers[it] > number || pass.early.contains(it)) {
                pass.early.insert(commit.id());
            }
            after.extend(pass.add(commit));
            let is_lost = resending.first_lost.is_some_and(|first| first <= number);
            let content = commit.blocks().filter(|_| is_lost).map(Content::Blocks);
            content.iter().for_each(|content| self.queue.uploads.start(content));
            if *not_before > now.steady || !after.is_subset(&pass.leaders) {
                continue;
            }
            let evidence =
                content.map(|it| self.queue.uploads.evidence(&it, Turn::MAX, now.steady));
            let Some(evidence) = evidence.unwrap_or(Some(None)) else { continue };
            let submission = Submission {
                receipt: evidence.map(|(_, receipt)| receipt),
                after: after.into_iter().collect(),
                resent: commit.resent(waits_for),
                is_repeat: true,
                awaits_versions: commit.trace.is_none() && waits_for == Patience::Everyone,
                is_untraced: commit.trace.is_none(),
                ..commit.submission.clone()
            };
            bytes += codec::encode(&submission).len();
            batch.push(submission);
            pass.leaders.extend(hold.is_none().then(|| commit.id()));
        }
        let later = resending.window.values().map(|it| it.not_before).filter(|it| *it > now.steady);
        let is_stuck = batch.is_empty() && !pass.early.is_empty();
        let again = is_stuck.then_some(now.steady + MAX_AWAITING_RETRY);
        resending.next_retry = later.chain(resending.retry_all_at).chain(again).min();
        resending.in_flight = batch.iter().map(|it| it.operation.id).collect();
        // Setting markers aside can have made room for more.
        resending.may_send =
            batch.is_empty() && resending.window.len() < WINDOW && !resending.unloaded.is_empty();
        if batch.is_empty() {
            self.reopen_gate();
        }
        batch
    }

    pub(super) fn resent(&mut self, now: Now, id: OpId, answer: Option<(Position, Outcome)>) {
        let resending = &mut self.recovery.resending;
        if !resending.in_flight.remove(&id) {
            return;
        }
        resending.may_send = true;
        let number = resending.numbers[&id];
        match answer {
            None => self.resend_later(now, number, None, MIN_RETRY),
            Some((_, Outcome::Held(hold))) => self.hold_resent(now, number, hold),
            Some((at, Outcome::Decided { verdict, updates, trace })) => {
                let commit = &resending.window[&number].commit;
                let change = &commit.submission.operation.change;
                // The hub has it under an earlier enrolment, where it ended as it is remembered.
                let is_former = verdict == Verdict::Done && trace.is_none();
                let verdict = commit.verdict.clone().filter(|_| is_former).unwrap_or(verdict);
                let unmade = commit.verdict.as_ref().and_then(Verdict::file).filter(|file| {
                    matches!(change, Change::Put(put) if put.new_file == *file)
                        && verdict.file() != Some(*file)
                });
                if let (&Change::MakeFolder { folder, .. }, Some(into)) = (change, verdict.file()) {
                    self.merge_resent_folder(now, at, folder, into);
                }
                self.show_updates(now, at.index, updates);
                unmade.into_iter().for_each(|file| self.note_unmade(file));
                self.settle_resent(now, number, at, verdict, trace);
            }
        }
    }

    /// A colleague may have made the folder first this time, and programs stand in the one made here.
    fn merge_resent_folder(&mut self, now: Now, at: Position, folder: FileId, into: FileId) {
        let known = self.mirror.entry(folder).filter(|_| into != folder);
        let Some(place) = known.map(|it| it.place()) else { return };
        self.stop_awaiting(folder);
        self.observing(now.wall_ns, vec![place.clone()], |drive| {
            drive.mirror.absent(place.folder, folder, at.index);
            drive.merge_folder(folder, into);
        });
    }

    fn hold_resent(&mut self, now: Now, number: u64, hold: Hold) {
        let is_patient = self.patience(now) == Patience::Everyone;
        let resending = &mut self.recovery.resending;
        let commit = &resending.window[&number].commit;
        match hold {
            Hold::Behind(_) => self.resend_later(now, number, None, MIN_RETRY),
            Hold::NoReceipt => {
                commit
                    .blocks()
                    .iter()
                    .for_each(|it| self.queue.uploads.void(&Content::Blocks(*it)));
                resending.first_lost =
                    Some(resending.first_lost.map_or(number, |it| it.min(number)));
                self.resend_later(now, number, None, MAX_AWAITING_RETRY);
            }
            Hold::UnknownFolder(folder) if commit.trace.is_some() || !is_patient => {
                let way = Vec::from_iter(commit.way());
                self.remake_lost_folder(now, folder, way);
                self.resend_later(now, number, None, MAX_AWAITING_RETRY);
            }
            Hold::Awaits(_) | Hold::UnknownFolder(_) => {
                if self.recovery.commits.doubtful().next().is_some() {
                    self.recall_soon(now);
                }
                self.resend_later(now, number, Some(hold), MAX_AWAITING_RETRY)
            }
            _ => self.resend_later(now, number, Some(hold), MAX_RETRY),
        }
    }

    fn resend_later(&mut self, now: Now, number: u64, hold: Option<Hold>, longest: Duration) {
        let is_stalled = hold.is_some() && self.has_waited_long(now);
        let resending = &mut self.recovery.resending;
        resending.is_stalled |= is_stalled;
        let pending = resending.window.get_mut(&number).expect("it was in flight");
        let wait = pending.retry_after.min(longest);
        (pending.hold, pending.not_before, pending.retry_after) =
            (hold, now.steady + wait, wait * 2);
    }

    pub(crate) fn resent_saves_of(&self, source: Source) -> Vec<u64> {
        let Source::Blocks(file) = source else { return Vec::new() };
        let is_of_it = |it: &Pending| it.commit.blocks().is_some_and(|it| it.root == file.root);
        self.recovery.resending.window.iter().filter(|it| is_of_it(it.1)).map(|it| *it.0).collect()
    }

    /// Nobody has the blocks of `source`. Its saves wait for them as long as for a colleague, and
    /// then stay on this workstation, as the blocks may yet turn up.
    pub(crate) fn set_aside_resent(&mut self, now: Now, source: Source) {
        let why = "was lost with the hub's history, and cannot be sent again: its blocks are neither \
                   in the store nor in this office";
        for number in self.resent_saves_of(source) {
            let resending = &self.recovery.resending;
            if self.patience(now) == Patience::Everyone
                || resending.in_flight.contains(&resending.window[&number].commit.id())
            {
                continue;
            }
            let commit = self.take_pending(number).commit;
            for folder in commit.folders.iter().rev().take(2) {
                let first =
                    self.recovery.resending.first_set_aside.entry(*folder).or_insert(number);
                *first = number.min(*first);
            }
            self.keep_resent_here(now, commit, Some(SaveKind::Ordinary), why);
        }
        self.retry_resending(now);
        self.reopen_gate();
    }

    /// A marker must not vouch for a save that was set aside. Holding it could fill the window.
    fn set_aside_untrue_markers(&mut self, now: Now) {
        let Resending { window, first_set_aside, .. } = &self.recovery.resending;
        let is_untrue = |(number, Pending { commit, .. }): &(&u64, &Pending)| {
            let first = commit.folders.last().and_then(|it| first_set_aside.get(it));
            commit.is_marker
                && first.is_some_and(|first| first < number)
                && matches!(
                    commit.submission.operation.change,
                    Change::Put(_) | Change::Move { .. }
                )
        };
        let why = "was lost with the hub's history, and is not sent again: it would vouch for an \
                   earlier save whose blocks are lost";
        for number in Vec::from_iter(window.iter().filter(is_untrue).map(|it| *it.0)) {
            let commit = self.take_pending(number).commit;
            self.keep_resent_here(now, commit, None, why);
        }
    }

    fn keep_resent_here(&mut self, now: Now, commit: Commit, kind: Option<SaveKind>, why: &str) {
        commit.blocks().iter().for_each(|it| self.queue.uploads.let_go(&Content::Blocks(*it)));
        let Change::Put(put) = commit.submission.operation.change else {
            return self.tell(now, commit.path, why);
        };
        let (file, content) = (self.new_file_id(), Content::from(put.content));
        let (attributes, purpose) = (put.attributes, put.purpose);
        let filling = Filling { node: file.into(), content, attributes, purpose };
        let op = self.new_op(now, file, Action::Put(Put::creation(put.at, filling, kind)));
        self.keep_here(now, 0, op, "damaged", why);
    }

    fn take_pending(&mut self, number: u64) -> Pending {
        let resending = &mut self.recovery.resending;
        let pending = resending.window.remove(&number).expect("it is in the window");
        resending.numbers.remove(&pending.commit.id());
        for spot in &pending.commit.spots {
            resending.spots.remove(&(spot.clone(), number));
        }
        resending.is_stalled = false;
        self.note_first_unanswered();
        pending
    }

    fn settle_resent(
        &mut self,
        now: Now,
        number: u64,
        at: Position,
        verdict: Verdict,
        trace: Option<Trace>,
    ) {
        let is_patient = self.patience(now) == Patience::Everyone;
        let Pending { mut commit, hold, .. } = self.take_pending(number);
        if let Some(content) = commit.blocks() {
            let blocks = Content::Blocks(content);
            let file = verdict.file().filter(|_| self.queue.uploads.sealed(&blocks).is_some());
            self.tasks.extend(file.map(|file| Task::Committed { file, content }));
            self.queue.uploads.let_go(&blocks);
        }
        if let Change::Release { reservation } = commit.submission.operation.change {
            self.end_reservation(now, reservation, at);
        }
        let is_out_of_order = match commit.trace {
            None => !is_patient && matches!(hold, Some(Hold::Awaits(_))),
            _ => trace != commit.trace && trace.as_ref().is_some_and(|it| it.is_out_of_order),
        };
        let is_refused = matches!(verdict, Verdict::Refused(_));
        if is_out_of_order || commit.verdict.as_ref().map_or(is_refused, |first| *first != verdict)
        {
            let action = commit.describe(QueuedState::Waiting).action;
            let text = match &verdict {
                Verdict::Refused(why) => format!(
                    "lost a change ({action}) with the hub's history, and the hub did not take it again: {why}"
                ),
                _ => format!(
                    "had a change ({action}) sent again, in another order than the hub first had it in. Check the result; see `rushes history`"
                ),
            };
            self.tell(now, commit.path.clone(), text);
        } else if is_patient {
            self.recovery.waiting_since = Some(now.steady);
        }
        let old_time = commit.trace.as_ref().map(|it| it.time).filter(|it| *it != Time::NEVER);
        commit.first_time = commit.first_time.or(old_time);
        (commit.index, commit.verdict, commit.trace) =
            (at.index, Some(verdict), trace.or(commit.trace));
        self.recovery.commits.set(number, commit);
        self.recovery.stirred_at = now.steady;
        self.recall_soon(now);
    }

    /// How many changes under a file or folder are still to be sent again, and those in hand.
    pub(crate) fn unsent(&self, under: FileId) -> (u64, impl Iterator<Item = QueuedChange>) {
        let resending = &self.recovery.resending;
        let pending = || resending.window.values().filter(move |it| it.commit.is_under(under));
        let count = pending().count() + resending.unloaded.clone().count();
        let describe = |it: &Pending| {
            let hold = it.hold.as_ref().filter(|_| resending.is_stalled);
            it.commit
                .describe(hold.map_or(QueuedState::Waiting, |it| QueuedState::Held(it.to_string())))
        };
        (count as u64, pending().map(describe))
    }

    /// As [`Self::progress`], for what the hub has lost.
    pub(crate) fn recovery_progress(&self, under: FileId) -> Result<bool, String> {
        let resending = &self.recovery.resending;
        if self.is_recalling() {
            return Ok(false);
        }
        if resending.unloaded.is_empty()
            && !resending.window.values().any(|it| it.commit.is_under(under))
        {
            return Ok(true);
        }
        let mut held = resending.window.values().filter_map(|it| Some((it, it.hold.as_ref()?)));
        match resending.is_stalled.then(|| held.next()).flatten() {
            Some((pending, hold)) => Err(format!("{} is held: {hold}", pending.commit.path)),
            None => Ok(false),
        }
    }
}

/// The versions that a change is built on.
fn bases(change: &Change) -> impl Iterator<Item = OpId> {
    let versions = match change {
        Change::Put(put) => [put.base.version(), put.from.as_ref().map(|it| it.version)],
        Change::Clear(seen)
        | Change::Move { from: seen, .. }
        | Change::SetAttributes { of: seen, .. } => [Some(seen.version), None],
        _ => [None, None],
    };
    versions.into_iter().flatten()
}

impl Pass {
    /// Returns what it must go behind as a marker.
    fn add(&mut self, commit: &Commit) -> Vec<OpId> {
        if commit.trace.is_none() {
            self.last_untraced = Some(commit.id());
        }
        // One that was answered early may have followed a marker, even of its own millisecond.
        let is_early = self.early.contains(&commit.id());
        // Any other that has been overtaken since is still one that its marker was made after.
        let time = commit
            .first_time
            .filter(|_| !is_early)
            .or(commit.trace.as_ref().map(|trace| trace.time));
        let own = commit.folders.last().filter(|_| commit.is_marker);
        let own = own.and_then(|folder| self.marked.get_mut(folder));
        // What the hub decided later may be waiting for it, behind a colleague's change.
        let is_earlier = |it: &(OpId, Option<Time>)| time.is_none() || it.1 <= time;
        let earlier =
            Vec::from_iter(own.iter().flat_map(|it| it.iter().copied().filter(is_earlier)));
        let counts_from = time.map(|it| Time(it.0.saturating_add(is_early.into())));
        own.into_iter().filter(|_| !is_early).for_each(|all| all.retain(|it| !is_earlier(it)));
        for folder in commit.folders.iter().rev().take(2).filter(|_| !is_early || time.is_some()) {
            self.marked.entry(*folder).or_default().push((commit.id(), counts_from));
        }
        earlier.into_iter().map(|(id, _)| id).collect()
    }
}
