//! What a workstation does for a hub that has lost history, by a restore or an override.
//!
//! It remembers its own changes until a backup covers them (`commits`), and sends them again in the
//! hub's old order (`resending`). Those are never shown: the mirror has them already, or something
//! newer. So the mirror keeps all that the hub now contradicts with something older (`doubts`,
//! `awaiting`, `evicted`), and asks the hub when that is back (`recalling`). New work that was built on it
//! waits as long (`gate`, `moves`).

mod awaiting;
mod commits;
mod doubts;
mod evicted;
mod gate;
mod moves;
mod recalling;
mod resending;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use commits::Commits;
use doubts::Doubts;
use evicted::Evicted;
use gate::Unanswered;
use moves::Moves;
use recalling::Recalling;
use resending::Resending;
use rushes_ledger::{Change, DrivePath, OpId, Outcome, Patience, Position, Submission};

use crate::state::queue::Turn;
use crate::{Drive, Now, Row, StoredRows};

/// Workstations find a restored hub within seconds of each other. A wait that outlasts this is for
/// one that is away, and is shown as a hold.
const GRACE: Duration = Duration::from_secs(20);

pub(crate) struct Recovery {
    commits: Commits,
    resending: Resending,
    doubts: Doubts,
    recalling: Recalling,
    /// Queued operations that wait for something lost.
    gated: BTreeSet<Turn>,
    unanswered: Unanswered,
    evicted: Evicted,
    moves: Moves,
    /// When the wait for other workstations began. Time offline does not count.
    waiting_since: Option<Duration>,
    offline_since: Option<Duration>,
    /// When something last came back, or someone last asked for it.
    stirred_at: Duration,
    is_forgotten: bool,
}

impl Recovery {
    pub fn load(disk: &Arc<dyn StoredRows>) -> io::Result<Self> {
        let commits = Commits::load(disk)?;
        Ok(Self {
            resending: Resending::of(commits.unsent()),
            commits,
            doubts: Doubts::load(&**disk)?,
            recalling: Recalling::default(),
            gated: BTreeSet::new(),
            unanswered: Unanswered::load(&**disk)?,
            evicted: Evicted::load(disk)?,
            moves: Moves::load(&**disk)?,
            waiting_since: None,
            offline_since: None,
            stirred_at: Duration::ZERO,
            is_forgotten: false,
        })
    }

    pub fn take_rows(&mut self, out: &mut Vec<Row>) {
        self.commits.take_rows(out);
        self.doubts.take_rows(out);
        self.unanswered.take_rows(out);
        self.evicted.take_rows(out);
        self.moves.take_rows(out);
    }

    pub fn has_batch(&self) -> bool {
        self.resending.is_ready() || self.recalling.is_ready()
    }

    pub fn next_timer(&self) -> Option<Duration> {
        self.resending.next_retry().into_iter().chain(self.recalling.due()).min()
    }

    pub fn run_timers(&mut self, now: Duration) {
        self.resending.run_timer(now);
        self.recalling.run_timer(now);
    }

    pub fn note_offline(&mut self, now: Duration) {
        self.offline_since.get_or_insert(now);
    }
}

impl Drive {
    pub(crate) fn begin_recovery(&mut self, now: Now) {
        self.recovery.commits.forget_hub(|id| self.queue.turn_of(id).is_some());
        self.confirm_commands_seen();
        self.restart_resending();
        self.doubt_everything();
        (self.recovery.waiting_since, self.recovery.offline_since) = (None, None);
        let text = format!(
            "has work to get back: the hub has lost part of its history. This workstation is \
             sending its last {} changes again, and shows what it had seen until the others have \
             sent theirs; tell an administrator",
            self.recovery.commits.unsent().count()
        );
        self.tell(now, DrivePath::default(), text);
    }

    /// The hub has lost this machine's enrolment, and so all that it ever sent.
    pub fn handle_forgotten(&mut self, now: Now) {
        if !std::mem::replace(&mut self.recovery.is_forgotten, true) {
            self.handle_history_lost(now);
            let text = "cannot be sent anything: the hub was restored from before this workstation \
                        joined. Get a new invitation, and run `rushes join` in its own data folder; \
                        or write its saves out with `rushes export-queue`";
            self.tell(now, DrivePath::default(), text);
        }
    }

    pub(crate) fn resume_recovery(&mut self, now: Now) {
        self.recovery.is_forgotten = false;
        // An earlier release did not note under which id it made its changes.
        if self.recovery.commits.has_any() {
            self.recovery.commits.enrol(self.machine);
        }
        let recovery = &mut self.recovery;
        let away = recovery.offline_since.take().map(|since| now.steady.saturating_sub(since));
        let since = recovery.waiting_since.map(|since| since + away.unwrap_or_default());
        recovery.waiting_since = since.or(Some(now.steady));
        self.hurry_recovery(now);
    }

    /// Someone waits for all to be settled that can be.
    pub(crate) fn hurry_recovery(&mut self, now: Now) {
        self.recovery.stirred_at = now.steady;
        self.recovery.resending.hurry(now.steady);
        self.recall_now();
        self.reopen_gate();
    }

    pub(crate) fn recovery_batch(&mut self, now: Now) -> Vec<Submission> {
        self.list_ignored();
        let batch = match self.take_recall(now) {
            Some(recall) => vec![recall],
            None => self.take_resent(now),
        };
        self.with_former_ids(batch)
    }

    /// The hub knows a repeat by its machine, and a data folder that joins again is a new one.
    fn with_former_ids(&mut self, mut batch: Vec<Submission>) -> Vec<Submission> {
        for sent in &mut batch {
            let former = self.recovery.commits.enrol(self.machine);
            if sent.is_repeat || matches!(sent.operation.change, Change::Recall(_)) {
                sent.formerly = former;
            }
        }
        batch
    }

    /// For an operation that is not in the queue. `None` if the hub did not answer.
    pub(crate) fn handle_recovery_outcome(
        &mut self,
        now: Now,
        id: OpId,
        answer: Option<(Position, Outcome)>,
    ) {
        match self.recovery.recalling.is_asking(id) {
            true => self.recalled(now, answer),
            false => self.resent(now, id, answer),
        }
    }

    /// Those that are back get as long again, so that a chain does not break in the middle.
    fn patience(&self, now: Now) -> Patience {
        let limit = Duration::from_secs(self.settings.resend_wait_seconds);
        match now.steady.saturating_sub(self.recovery.waiting_since.unwrap_or(now.steady)) {
            waited if waited < limit => Patience::Everyone,
            waited if waited < limit.saturating_mul(2) => Patience::ThoseBack,
            _ => Patience::Nobody,
        }
    }

    fn has_waited_long(&self, now: Now) -> bool {
        now.steady >= self.recovery.stirred_at + GRACE
    }
}
