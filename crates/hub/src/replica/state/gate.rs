//! What has been applied, and how much of that may be shown.
//!
//! Raft never waits for the bucket: an entry is applied as soon as it is committed. But views never
//! change, so the one at the end of the bucket's last segment can go on answering for the hub, and
//! the entries after it keep their events here until the bucket has them too.

use std::collections::vec_deque::{Iter, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rushes_ledger::{Change, Command, Event, News, Position, Submission};

use super::view::{Point, Progress, View};
use super::{Applied, StateFile};
use crate::witness::Bookmark;

/// So that a restored hub knows of locks that are held for long, and brief ones cost few segments.
const LEASE_DELAY: Duration = Duration::from_secs(1);
/// Renewals earn a segment only by piling up.
const MAX_IDLE_BYTES: usize = 1 << 20;

/// What an entry does, by how soon the bucket must have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// It only renews leases.
    Renewal,
    /// It only grants, renews or ends them. That is answered without the bucket.
    Lease,
    /// It is Raft's own, or is there to find out whether the bucket takes it.
    Bare,
    Change,
}

impl Kind {
    pub fn of(commands: &[Command]) -> Self {
        let of_submission = |it: &Submission| match it.operation.change {
            Change::RenewLocks { .. } => Self::Renewal,
            ref change if change.is_lease() => Self::Lease,
            _ => Self::Change,
        };
        let of_command = |command: &Command| match command {
            Command::Submit { submissions, .. } => submissions.iter().map(of_submission).max(),
            _ => Some(Self::Change),
        };
        commands.iter().map(|it| of_command(it).unwrap_or(Self::Bare)).max().unwrap_or(Self::Bare)
    }
}

/// What has been applied and is not shown yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub shown: Bookmark,
    /// The index of the last entry that an earlier leader is known to have shown.
    seen: u64,
    /// Roughly what it takes in memory.
    pub bytes: usize,
    /// When the next segment should be written.
    pub due: Option<Instant>,
    /// The same for a full bucket, where leases earn one only by piling up.
    pub due_if_full: Option<Instant>,
    pub has_revocation: bool,
}

pub(super) struct Gate {
    pub latest: View,
    /// What entries of leases alone have taken in the log, shown or not.
    pub lease_bytes: usize,
    shown: Point,
    waiting: VecDeque<Waiting>,
    backlog: Backlog,
    /// The last that this replica has heard of. It may not have applied that far.
    told: Bookmark,
}

struct Waiting {
    point: Point,
    applied: Arc<Applied>,
    kind: Kind,
    bytes: usize,
    since: Instant,
}

impl Gate {
    pub fn at(file: StateFile) -> anyhow::Result<Self> {
        let latest = View::of(file)?;
        let (shown, told) = (latest.point(), latest.bookmark());
        let backlog = Backlog { shown: told, ..Backlog::default() };
        Ok(Self { latest, lease_bytes: 0, shown, waiting: VecDeque::new(), backlog, told })
    }

    pub fn shown(&self) -> View {
        self.latest.back_at(self.shown.clone())
    }

    /// Unlike [`Self::shown`], it need not be at the end of a segment.
    pub fn visible(&self) -> View {
        let seen = self.waiting_up_to(self.backlog.seen).next_back();
        self.latest.back_at(seen.map_or(&self.shown, |it| &it.point).clone())
    }

    fn waiting_up_to(&self, index: u64) -> Iter<'_, Waiting> {
        self.waiting.range(..self.waiting.partition_point(|it| it.point.position.index <= index))
    }

    fn unannounced_up_to(&self, index: u64) -> Vec<Arc<Applied>> {
        let entries = self.waiting_up_to(index).map(|it| it.applied.clone());
        entries.filter(|it| it.position.index > self.backlog.seen).collect()
    }

    /// A client knows `position`. If that is of an earlier term, its leader showed it, so the bucket
    /// has it. Returns what may be announced now.
    pub fn hear_seen(&mut self, position: Position) -> Vec<Arc<Applied>> {
        let term = |it: &Progress| it.applied.map(|it| it.leader_id.term);
        let point = self.waiting_up_to(position.index).next_back().map(|it| &it.point);
        let point = point.filter(|it| it.position == position);
        if point.is_none_or(|it| term(&it.progress) == term(&self.latest.progress)) {
            return Vec::new();
        }
        let released = self.unannounced_up_to(position.index);
        self.backlog.seen = self.backlog.seen.max(position.index);
        released
    }

    pub fn backlog(&self) -> Backlog {
        self.backlog
    }

    /// The index of the last waiting entry of `kind` or a more pressing one, from before `term`.
    pub fn last_waiting(&self, kind: Kind, term: u64) -> Option<u64> {
        let pressing = self.waiting.iter().rev().filter(|it| it.kind >= kind);
        let mut ids = pressing.filter_map(|it| it.point.progress.applied);
        ids.find(|it| it.leader_id.term < term).map(|it| it.index)
    }

    /// For the entry that has just made `latest`. Returns what may be announced now.
    pub fn admit(&mut self, applied: Applied, kind: Kind, bytes: usize) -> Vec<Arc<Applied>> {
        let (point, applied) = (self.latest.point(), Arc::new(applied));
        if !point.progress.is_gated {
            (self.shown, self.backlog.shown) = (point, self.latest.bookmark());
            return vec![applied];
        }
        let waiting = Waiting { point, applied, kind, bytes, since: Instant::now() };
        self.backlog = self.backlog.with(&waiting);
        self.waiting.push_back(waiting);
        self.record(self.told)
    }

    /// The bucket has everything up to `end`. Returns what may be announced now.
    pub fn record(&mut self, end: Bookmark) -> Vec<Arc<Applied>> {
        self.told = self.told.max(end);
        let count = self.waiting_up_to(end.position.index).len();
        let last = count.checked_sub(1).map_or(&self.shown, |at| &self.waiting[at].point);
        if last.position != end.position || end <= self.backlog.shown {
            return Vec::new();
        }
        self.shown = last.clone();
        for progress in [&mut self.shown.progress, &mut self.latest.progress] {
            (progress.segment, progress.is_gated) = (end.segment, true);
        }
        let released = self.unannounced_up_to(end.position.index);
        self.waiting.drain(..count);
        let empty = Backlog { shown: end, seen: self.backlog.seen, ..Backlog::default() };
        self.backlog = self.waiting.iter().fold(empty, Backlog::with);
        released
    }
}

impl Backlog {
    pub fn shows(&self, index: u64) -> bool {
        self.shown.position.index.max(self.seen) >= index
    }

    fn with(self, entry: &Waiting) -> Self {
        let bytes = self.bytes + entry.bytes;
        let due = match entry.kind {
            _ if bytes > MAX_IDLE_BYTES => Some(entry.since),
            Kind::Renewal => None,
            Kind::Lease => Some(entry.since + LEASE_DELAY),
            Kind::Bare | Kind::Change => Some(entry.since),
        };
        let revokes = |it: &Event| matches!(&it.news, News::Member(it) if it.revoked.is_some());
        let has_revocation = self.has_revocation || entry.applied.events.iter().any(revokes);
        let pressing = due.filter(|it| *it == entry.since);
        let due_if_full = self.due_if_full.into_iter().chain(pressing).min();
        Self {
            bytes,
            due: self.due.into_iter().chain(due).min(),
            due_if_full,
            has_revocation,
            ..self
        }
    }
}
