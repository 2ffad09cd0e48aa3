//! What the hub keeps of history, who holds it, and the collector's rounds.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use rushes_format::{BlockId, MachineId};
use serde::{Deserialize, Serialize};

use crate::limits::{FAILED_ROUND_REST, MIN_RETENTION, RECOVERY_REST, ROUND_INTERVAL};
use crate::tree::Tree;
use crate::{Cursor, FileId, Name, OpId, Refusal, Tables, Time};

/// How long a project keeps a version once it has been replaced or deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub versions: Duration,
    /// For those that were current at a midnight, by UTC, if it is longer.
    pub daily: Duration,
    /// For the one that a file had when it was deleted.
    pub trash: Duration,
}

impl Retention {
    pub const EVERYTHING: Self =
        Self { versions: Duration::MAX, daily: Duration::MAX, trash: Duration::MAX };

    /// A `daily` that equals `versions` means that none was chosen. One that was chosen to be equal
    /// is stored this much shorter, which keeps the same versions.
    const CHOSEN: Duration = Duration::from_nanos(1);

    pub fn new(versions: Duration, daily: Option<Duration>, trash: Duration) -> Self {
        let daily = match daily {
            Some(daily) if daily == versions => daily.saturating_sub(Self::CHOSEN),
            daily => daily.unwrap_or(versions),
        };
        Self { versions, daily, trash }
    }

    /// As it was given to [`Self::new`].
    pub fn chosen_daily(&self) -> Option<Duration> {
        match self.versions.checked_sub(self.daily) {
            Some(Duration::ZERO) => None,
            Some(Self::CHOSEN) => Some(self.versions),
            _ => Some(self.daily),
        }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        let refusal =
            || Refusal::Invalid("versions and the trash are kept for a week at least".into());
        (self.versions.min(self.trash) >= MIN_RETENTION).then_some(()).ok_or_else(refusal)
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let term = |term: Duration| match term {
            Duration::MAX => "for ever".to_owned(),
            _ => format!("for {} days", term.as_secs() / (24 * 3600)),
        };
        write!(f, "every version {}, ", term(self.versions))?;
        if self.daily > self.versions {
            write!(f, "one a day {}, ", term(self.daily))?;
        }
        write!(f, "and the trash {}", term(self.trash))
    }
}

/// A project's chosen retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub rule: Retention,
    /// Until then, whatever `earlier` keeps is kept too.
    pub starts: Time,
    pub earlier: Retention,
}

impl Policy {
    pub fn in_force(&self, now: Time) -> Retention {
        let (rule, other) = (self.rule, if now < self.starts { self.earlier } else { self.rule });
        Retention {
            versions: rule.versions.max(other.versions),
            daily: rule.daily.max(other.daily),
            trash: rule.trash.max(other.trash),
        }
    }
}

/// A workstation holds every version that was current at any time from `since` to `until`, since
/// it may have built a save on one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub machine: MachineId,
    pub since: Time,
    /// [`Time::NEVER`] while it is open. A machine whose span is not open must be shown nothing.
    pub until: Time,
    pub renewed: Time,
    /// By an administrator. It holds nothing until it comes back.
    pub is_given_up: bool,
}

impl Span {
    pub fn is_open(&self) -> bool {
        self.until == Time::NEVER
    }
}

/// One item of a file's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId(pub FileId, pub u64);

/// A version that has blocks, as the collector and a preview see it. It has no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appraisal {
    pub id: VersionId,
    pub root: BlockId,
    pub size: u64,
    pub is_archived: bool,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tenure {
    /// Current, a side, unarchived, in a snapshot, or within its retention.
    Kept,
    /// Past its retention, but held by this workstation, and perhaps by others.
    Held(MachineId),
    /// The next round expires it.
    Due,
    /// Its blocks may still be in the bucket.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeping {
    /// For the project's admins.
    Retain {
        project: FileId,
        rule: Retention,
    },
    /// A workstation knows no version that was replaced before `since`, other than `roots`.
    Renew {
        since: Time,
        roots: Vec<BlockId>,
    },
    /// Adds to its roots, until its next renewal.
    HoldRoots(Vec<BlockId>),
    /// A workstation has come back, and its span is open again.
    Return,
    /// Adds to what a workstation holds under a number of its own choosing. Once this has committed,
    /// whichever of them a store confirms stays in the bucket.
    HoldBlocks {
        draft: u64,
        /// The operation that will save them. A purge of the file that it goes to waits for the hold.
        save: OpId,
        blocks: Vec<BlockId>,
    },
    ReleaseBlocks {
        draft: u64,
    },
    /// Only in logs of the seventh edition: the projects whose blocks a workstation's unsent copies
    /// in other projects refer to. The top of the drive stands for all.
    Borrow(Vec<FileId>),
    /// For studio admins: ends all that a workstation holds.
    GiveUp(MachineId),
    /// For studio admins: expires versions whose blocks are lost, whatever holds them.
    Abandon(Vec<VersionId>),
    Snapshot(u64, crate::SnapshotStep),
    /// For studio admins: destroys a deleted project, in a week or in the next round.
    Purge {
        project: FileId,
        is_now: bool,
    },
    /// As a `Purge` in the next round, where a full bucket keeps its saves from being archived.
    PurgeUnarchived(FileId),
    CancelPurge(FileId),
    /// For the hub's leader: removes some of a purged project's rows.
    Erase(FileId),
    /// For the hub's leader.
    Forget(crate::SweepStep),
    /// For the hub's leader: counts some files of an earlier release.
    TakeCensus,
    /// For the hub's leader, with the setback that the step is for.
    TakeStock(u64, crate::StockStep),
    /// For studio admins: see [`crate::Quota`].
    Quota {
        project: FileId,
        bytes: Option<u64>,
    },
    /// For studio admins.
    AskForRound,
    /// For stores. Every step but `Open` is refused as stale unless the round is the one under way.
    Collect {
        round: RoundId,
        step: RoundStep,
    },
    /// A workstation that has joined again has the queue of these former ids, and so their holds.
    TakeOverLoans(Vec<MachineId>),
    /// As `Borrow`: narrows a workstation's loan to these contents. A purge spares their blocks.
    BorrowOnly(Vec<BlockId>),
    /// As `Borrow`: adds to those contents, and ends no loan.
    BorrowMore(Vec<BlockId>),
    /// For studio admins: one pending purge no longer waits for this workstation.
    GiveUpForPurge {
        machine: MachineId,
        project: FileId,
    },
}

/// A purge that has begun, and whose blocks have not all left the bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingPurge {
    pub project: FileId,
    pub name: Name,
    /// If there are none, the next round ends it.
    pub awaited: Vec<(MachineId, Awaited)>,
}

/// What a purge has left among the hub's rows, for its report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unerased {
    /// Lines of the audit that have a path, and are too old to say which project that was in.
    pub audit_lines: u64,
    /// Other projects' snapshots that have versions of its files, from before those were moved.
    pub snapshots: BTreeSet<u64>,
}

/// Why a purge waits for a workstation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// It has not renewed since the purge began.
    Unheard,
    /// Its open files or unsent saves have some of the blocks.
    InUse,
}

/// Why the blocks of a purged content are still in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sparing {
    Held,
    /// It is held too, and its index may be only in an office.
    Unarchived,
    Ended,
}

/// Numbers rise. The nonce tells apart two collectors that try for one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    pub number: u64,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundStep {
    /// Ends the round numbered `after`. Refused if there has been another, or another epoch.
    Open {
        after: u64,
        epoch: u64,
    },
    /// Expires those that are still due. Only before `Bar`, so that what is live can only grow
    /// while it is counted.
    Expire(Vec<VersionId>),
    /// Voids every receipt given so far.
    Bar,
    /// Asks leave to delete, by a count that began after `Bar`.
    Sweep,
    /// Shows that the collector is alive.
    Report(RoundReport),
    End(RoundReport),
    /// Forgets those of [`crate::Query::SparedRoots`] that are not held.
    StopSparing(Vec<BlockId>),
}

/// What a round has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundReport {
    pub live_blocks: u64,
    pub indexes_read: u64,
    pub objects_listed: u64,
    pub deleted_objects: u64,
    pub deleted_bytes: u64,
    /// Blocks of expired versions that stay, since live ones have them too.
    pub shared_blocks: u64,
    /// Those that stay only since a workstation holds them.
    pub held_blocks: u64,
    /// Live blocks that the bucket was found to lack.
    pub lost_blocks: u64,
    /// Live versions whose index cannot be read. Nothing is deleted while there are any.
    pub unreadable: Vec<VersionId>,
    /// Why it ended with work left.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub id: RoundId,
    pub store: MachineId,
    pub opened: Time,
    pub heard: Time,
    /// The receipts', as the round found or left it. Any other ends the round.
    pub epoch: u64,
    /// If it purges any projects, or what their purges had to leave, when the last was written to.
    pub purges_until: Option<Time>,
    pub has_barred: bool,
    pub expired_versions: u64,
    pub report: RoundReport,
}

impl Round {
    pub fn new(id: RoundId, store: MachineId, opened: Time, epoch: u64) -> Self {
        let (purges_until, has_barred, expired_versions, report) = Default::default();
        Self {
            id,
            store,
            opened,
            heard: opened,
            epoch,
            purges_until,
            has_barred,
            expired_versions,
            report,
        }
    }
}

/// There is none, and so no round, until someone has chosen a retention or a purge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    pub began: Time,
    pub is_asked_for: bool,
    pub running: Option<Round>,
    pub last: Option<Round>,
    /// The blocks of versions that expired in this round, or before it, have been deleted.
    pub collected_round: u64,
    /// When the hub was last restored. It is filled in when it is asked for.
    pub recovered: Time,
}

impl Collection {
    pub fn latest_number(&self) -> u64 {
        self.running.as_ref().or(self.last.as_ref()).map_or(0, |it| it.id.number)
    }

    /// Whether the latest round was for a purge, and may have left some of its blocks.
    pub fn has_remains_of_purge(&self) -> bool {
        let has_left = |it: &&Round| it.report.held_blocks > 0 || it.report.problem.is_some();
        let latest = self.running.as_ref().or(self.last.as_ref().filter(has_left));
        latest.is_some_and(|it| it.purges_until.is_some())
    }

    pub(crate) fn stop_running(&mut self, why: &str) {
        if let Some(mut round) = self.running.take() {
            round.report.problem = Some(why.into());
            self.last = Some(round);
        }
    }

    /// Once no round is running.
    pub fn next_due(&self) -> Time {
        let after = |last: &Round| match last.report.problem {
            Some(_) => last.heard + FAILED_ROUND_REST,
            None => last.opened + ROUND_INTERVAL,
        };
        let usual = self.last.as_ref().map_or(self.began + ROUND_INTERVAL, after);
        if self.is_asked_for { Time::ZERO } else { usual.max(self.recovered + RECOVERY_REST) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub project: FileId,
    pub name: Name,
    /// The order is suspended if this is undone.
    pub deletion: OpId,
    pub deleted: Time,
    /// [`Time::NEVER`] while it is suspended.
    pub due: Time,
    pub stage: PurgeStage,
    /// It does not wait for its saves to be archived.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeStage {
    Waiting,
    Collecting,
    Erasing(Cursor),
    Done(Time),
}

impl Purge {
    /// It is carried out only if it is ordered again.
    pub fn is_suspended(&self) -> bool {
        self.due == Time::NEVER
    }

    /// Whether its project has been back since the order.
    pub(crate) fn is_overtaken(&self, tables: &impl Tables) -> bool {
        tables
            .stored(self.project)
            .and_then(|it| it.deleted)
            .is_none_or(|it| it.op != self.deletion)
    }

    /// Nothing can then be put in its project, or brought back from it.
    pub fn has_begun(&self) -> bool {
        self.stage != PurgeStage::Waiting
    }
}
