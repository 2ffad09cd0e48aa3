//! The messages between an enrolled machine and a hub replica.

use std::time::Duration;

use bytes::Bytes;
use rushes_format::{BlockId, MachineId, Receipt, codec};
use rushes_ledger::{
    Action, Answer, Entry, FileId, News, Outcome, Position, Query, Refusal, Spot, Stretch,
    Submission, Ticket, Time,
};
use rushes_wire::{Certificate, Message, Protocol};
use serde::{Deserialize, Serialize};

use crate::activity::OfficeActivity;
use crate::colleagues::Amendment;
use crate::join::{Admission, Application};
use crate::{
    HubError, MachineStatus, Milestone, Occupant, Pass, Reception, Report, Revocation, SignInCode,
    Standing,
};

/// How often an attached client hears from its replica.
pub const PULSE_INTERVAL: Duration = Duration::from_millis(400);
/// The longest for which a machine may go by one catching up, and so that a confirmation can wait.
pub const MAX_VIEW_LEASE: Duration = Duration::from_millis(400);
pub const MAX_WATCHED_FOLDERS: usize = 200_000;
/// More listings than this on their way are not for programs that are following paths.
pub const MAX_EXPLORED_AT_ONCE: usize = 4;
/// The limit on a reply before compression.
pub const MAX_REPLY_BYTES: usize = 32 << 20;
/// Shorter replies are not worth compressing.
const MIN_COMPRESSED_BYTES: usize = 4 << 10;

pub struct HubProtocol;

impl Protocol for HubProtocol {
    const NAME: &'static str = "rushes-hub/7";
    const IS_PER_RELEASE: bool = true;
    const MAX_HEAD_BYTES: usize = 8 << 20;
    const MAX_PAYLOAD_BYTES: usize = MAX_REPLY_BYTES;
    type Request = Request;
    /// The [`Reply`] itself is the payload.
    type Response = Packing;
}

/// `at_least` is the latest position that the asker has seen. `user` lets a hub, and nobody else,
/// act with one person's rights.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`Response::Pulse`] at every [`PULSE_INTERVAL`], and at any news.
    Attach {
        /// The latest that the machine has seen.
        standing: Option<Standing>,
        milestone: Option<Milestone>,
        /// From a running workstation. Commands run beside it, and have none.
        occupant: Option<(Occupant, Reception)>,
        /// The last [`Submission::token`] that the workstation's disk has.
        token: Time,
    },
    Submit {
        submissions: Vec<Submission>,
        at_least: Position,
        user: Option<String>,
        occupant: Option<Occupant>,
    },
    Query {
        query: Query,
        at_least: Position,
        user: Option<String>,
    },
    Manage {
        action: Action,
        user: Option<String>,
        /// Needed if the action has a subject.
        ticket: Option<Ticket>,
    },
    Ticket {
        id: u64,
    },
    /// Answered with a position that includes every commit made so far.
    CatchUp,
    /// As `CatchUp`. For this long, up to [`MAX_VIEW_LEASE`], every other machine's `Settle` waits.
    LeaseView(Duration),
    /// As `CatchUp`, once every other machine's lease from before this request has run out.
    Settle,
    Archived(Vec<(BlockId, Receipt)>),
    /// Answered with a stream of [`Response::Feed`].
    Follow {
        feed: FeedId,
        after: Position,
        folders: Vec<FileId>,
        /// Those of `folders` to list. They come with the request, which cannot overflow a queue.
        unlisted: Vec<FileId>,
        /// Start with a `Reset` even if nothing was missed.
        reset: bool,
    },
    /// A notification.
    Steer {
        feed: FeedId,
        order: FeedOrder,
    },
    /// A notification.
    Report(Box<Report>),
    /// For studio admins.
    Machines,
    /// Answered even by a replica that is waiting.
    Status,
    Renew,
    /// Those that the sender knows and the roster lacks. Answered with those of them that hold.
    Revocations(Vec<Revocation>),
    /// Answered with [`Response::Revocations`], for those of these machines that are revoked.
    Proofs(Vec<MachineId>),
    /// From a machine that the hub has [forgotten](HubError::Forgotten). It keeps its id.
    Rejoin(Box<Application>),
    /// A code for the console, to be used within `term`.
    SignIn {
        user: Option<String>,
        term: Duration,
    },
    /// For hubs: uses up a code. Answered with [`Response::Pass`].
    Redeem(SignInCode),
    /// What each office is pulling, of what the asker may see.
    Activity {
        user: Option<String>,
    },
    /// The machines of the asker's office that are on its projects. It has the list with this digest.
    Colleagues(Option<u64>),
}

pub type Reply = Result<Response, HubError>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Pulse(Pulse),
    Outcomes { position: Position, outcomes: Vec<Outcome> },
    Answer { position: Position, answer: Result<Answer, Refusal> },
    Position(Position),
    Ticket(Ticket),
    Feed(FeedMessage),
    Machines(Vec<MachineStatus>),
    Status(HubStatus),
    Certificate(Certificate),
    Revocations(Vec<Revocation>),
    Admission(Box<Admission>),
    SignInCode(String),
    Pass(Option<Pass>),
    Activity(Vec<OfficeActivity>),
    Colleagues(Amendment),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulse {
    pub leader: Leader,
    pub milestone: Option<Milestone>,
    /// In the first pulse, and whenever it has changed.
    pub roster: Option<Roster>,
    /// The log time that an entry would get now. A follower knows once its leader has said.
    #[serde(default)]
    pub time: Option<rushes_ledger::Time>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leader {
    Here,
    At(String),
    #[default]
    Unknown,
}

/// Whom a machine may need to reach, and whom it must refuse.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub hubs: Vec<Contact>,
    pub stores: Vec<Contact>,
    /// A few machines of the asker's office to start gossip with, running ones first. The asker
    /// may be among them.
    pub peers: Vec<Contact>,
    /// In order.
    pub revoked: Vec<MachineId>,
    /// Only in a pulse: `revoked` leaves out those that the call's earlier pulses have named.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_abridged: bool,
    #[serde(default)]
    pub standing: Option<Standing>,
    /// From a recent pulse. The machine puts it here, so that it is saved.
    #[serde(default)]
    pub milestone: Option<Milestone>,
    /// For workstations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gossip: Option<crate::gossip::Epoch>,
    /// What a receipt must carry.
    #[serde(default)]
    pub receipt_epoch: u64,
    /// For workstations: the digest that their list of colleagues should have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub colleagues: Option<u64>,
}

impl Roster {
    /// For a machine that has `earlier`. The revoked are most of an old studio's roster.
    pub fn abridged(&self, earlier: &Self) -> Self {
        let mut told = earlier.revoked.iter().peekable();
        let revoked = self.revoked.iter().filter(|it| told.next_if_eq(it).is_none());
        let abridged =
            Self { revoked: revoked.copied().collect(), is_abridged: true, ..self.clone() };
        if told.peek().is_none() { abridged } else { self.clone() }
    }

    pub fn unabridged(mut self, earlier: &Self) -> Self {
        if std::mem::take(&mut self.is_abridged) {
            self.revoked.extend(&earlier.revoked);
            self.revoked.sort();
        }
        self
    }

    /// Best first, in the same order on every machine of an office.
    pub fn store_addresses(&self) -> Vec<String> {
        self.stores.iter().map(|store| store.address.clone()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub id: MachineId,
    /// `host:port`.
    pub address: String,
}

/// One replica's account of the hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubStatus {
    /// The replica that answered.
    pub replica: String,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    pub learners: Vec<String>,
    /// Why the replica is not serving yet.
    pub waiting_for: Option<String>,
    /// What it has applied or, while it waits, the end of its log.
    pub position: u64,
    /// Of its log's last entry. A log that ends in a later term has more commits, even if shorter.
    #[serde(default)]
    pub term: u64,
    /// Only the leader's is current.
    #[serde(default)]
    pub backup: BackupStatus,
    /// Why the bucket is not taking the hub's log. It completes "waiting for …".
    #[serde(default)]
    pub commits_wait_for: Option<String>,
    /// A revocation is in force that a restore would lose.
    #[serde(default)]
    pub has_unrecorded_revocation: bool,
    /// Of the replica that answered. A voter that it is to replace may have the same name.
    #[serde(default)]
    pub is_learner: bool,
    /// Its disk has lately stalled or crawled. It serves all the same if no other replica is fitter.
    #[serde(default)]
    pub has_slow_disk: bool,
    /// It has started or stood still, and tells workstations nothing until the bucket's log has been read.
    #[serde(default)]
    pub is_unvouched: bool,
    /// The workstations that have not reported since a recovery, and that new reservations wait for.
    #[serde(default)]
    pub unreported: Vec<String>,
    /// It has not rewritten its state since the last purge that it has applied.
    #[serde(default)]
    pub has_purged_rows: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// When the newest one in the store was taken. Unknown until the store has been reached.
    pub newest: Option<Time>,
    /// The bucket has no conditional writes, so it cannot decide between two hubs that race.
    #[serde(default)]
    pub cannot_fence: bool,
    /// Why the last attempt failed, if it did.
    pub failure: Option<String>,
    /// Some may be from before the last purge.
    #[serde(default)]
    pub has_purged_rows: bool,
    /// Why the last attempt to destroy those failed, if it did.
    #[serde(default)]
    pub erasing_failure: Option<String>,
}

/// Drawn at random for each subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedOrder {
    Watch(FileId),
    Unwatch(FileId),
    /// Watch the folder, and send its listing at its place in the feed.
    List(FileId),
    /// As `List`, after an [`FeedMessage::Offer`] of the small folders below it.
    Explore(FileId),
    /// As `Explore`, but a very wide folder is answered with a [`FeedMessage::Stretch`].
    ListAround(Spot),
    /// Send a `Changes` at or after this position, even an empty one.
    Reach(Position),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    Changes {
        steps: Vec<Step>,
        position: Position,
        /// For [`crate::crowded::Crowded::complete`].
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        patches: Vec<(usize, crate::crowded::SidePatch)>,
    },
    /// The pages of one listing come together, and all hold at the position last sent.
    Pages(Vec<ListingPage>),
    /// Whole listings at the position last sent, of folders that were not watched and now are.
    Offer(Vec<(FileId, Vec<Entry>)>),
    /// At the position last sent. The folder is watched.
    Stretch(FileId, Stretch),
    Reset {
        position: Position,
        history_lost: bool,
    },
    /// The changes up to here will take several messages.
    Behind(Position),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListingPage {
    pub folder: FileId,
    pub entries: Result<Vec<Entry>, Refusal>,
    pub is_last: bool,
}

/// What one log position changed, as far as one follower may and wants to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub position: Position,
    pub news: Vec<News>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Packing {
    Plain,
    Zstd,
}

/// A reply that is over the limit becomes [`HubError::TooLarge`].
pub fn pack(reply: &Reply) -> (Packing, Bytes) {
    let plain = codec::encode(reply);
    if plain.len() > MAX_REPLY_BYTES {
        return pack(&Err(HubError::TooLarge));
    }
    if plain.len() >= MIN_COMPRESSED_BYTES
        && let Ok(compressed) = zstd::bulk::compress(&plain, 1)
        && compressed.len() < plain.len()
    {
        return (Packing::Zstd, compressed.into());
    }
    (Packing::Plain, plain.into())
}

pub fn unpack(message: Message<Packing>) -> Reply {
    let malformed =
        |cause: String| HubError::Failed(format!("the hub's reply is malformed: {cause}"));
    let plain = match message.head {
        Packing::Plain => message.payload,
        Packing::Zstd => {
            let claimed = zstd::zstd_safe::get_frame_content_size(&message.payload);
            let bytes = claimed.ok().flatten().filter(|&bytes| bytes <= MAX_REPLY_BYTES as u64);
            let bytes = bytes.ok_or_else(|| malformed("its size is absent or too large".into()))?;
            zstd::bulk::decompress(&message.payload, bytes as usize)
                .map_err(|error| malformed(error.to_string()))?
                .into()
        }
    };
    codec::decode(&plain).map_err(|error| malformed(error.to_string()))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pulse_names_only_the_newly_revoked_unless_one_is_no_longer_so() {
        let roster = |ids: &[u64]| Roster {
            revoked: ids.iter().copied().map(MachineId).collect(),
            ..Roster::default()
        };
        let earlier = roster(&[2, 5]);
        for (now, sent) in
            [(&[1, 2, 3, 5, 6][..], &[1, 3, 6][..]), (&[2, 5], &[]), (&[3, 5], &[3, 5])]
        {
            let abridged = roster(now).abridged(&earlier);
            assert_eq!(abridged.revoked, roster(sent).revoked);
            assert_eq!(abridged.unabridged(&earlier), roster(now));
        }
    }
}
