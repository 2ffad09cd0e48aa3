//! What the replicated log holds, and what applying it gives back.

use rushes_format::{BlockId, MachineId};
use serde::{Deserialize, Serialize};

use crate::{
    Access, Actor, Applicant, Event, FileId, Invitation, InvitationId, Member, Outcome, Position,
    Refusal, ReservationId, Submission, Time,
};

/// The edition of the rules that a log entry was proposed under. A replica may apply an entry
/// again after an upgrade, and it must do then exactly what it did the first time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Those of an entry that names none.
    #[default]
    First,
    Second,
    Third,
    Fourth,
    Fifth,
    Sixth,
    Seventh,
    Eighth,
    Ninth,
}

impl Rules {
    pub const LATEST: Self = Self::Ninth;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Judged in order. Replied to with [`Reply::Outcomes`], one for each.
    Submit { actor: Actor, submissions: Vec<Submission> },
    /// Replied to with [`Reply::Done`].
    Manage { actor: Actor, action: Action },
    /// As `Manage`, for one that may have been late or repeated on its way to the hub.
    ManageOnce { actor: Actor, action: Action, ticket: crate::Ticket },
    /// Enrols the first hub of an empty studio. Replied to with [`Reply::Joined`].
    Found(Applicant),
    /// Replied to with [`Reply::Joined`].
    Join { invitation: InvitationId, applicant: Applicant },
    /// The service has checked a store receipt of `epoch` for each of these roots.
    Archived {
        roots: Vec<BlockId>,
        #[serde(default)]
        epoch: u64,
    },
    /// A clock that was ahead has been corrected. Nothing else makes log time decrease.
    TurnTimeBack(crate::Time),
}

/// For a studio admin, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Invite(Invitation),
    /// For a hub: an invitation made in a browser that was signed in from that machine.
    InviteFrom {
        invitation: Invitation,
        signed_in_from: MachineId,
    },
    CancelInvitation(InvitationId),
    /// For good. It also ends the machine's reservations, and the invitations that it knows.
    Revoke(MachineId),
    /// Any machine, for itself.
    SetAddress(String),
    /// Any machine, for itself. Forbidden while it holds anything from another home.
    MoveIn(crate::Home),
    /// A workstation, for all its reservations. See [`crate::Submission::token`].
    RaiseToken(Time),
    /// Creates the user if need be. `None` leaves a right as it is.
    SetUser {
        user: String,
        admin: Option<bool>,
        all_projects: Option<bool>,
    },
    /// Says that a user whose name a machine chose is who the name says.
    ConfirmUser(String),
    /// Also for the project's admins. `None` takes the access away.
    Grant {
        user: String,
        project: FileId,
        access: Option<Access>,
    },
    /// Also for the project's admins. It makes the project if need be.
    SetProject(crate::ProjectChange),
    /// Also for the project's admins, and for the holder's user from any machine.
    BreakReservation(ReservationId),
    /// Also for stores. The first bucket claimed is the studio's, and another is refused unless
    /// `replace` is set, so a store pointed at the wrong bucket never gives a receipt.
    ClaimBucket {
        id: String,
        replace: bool,
    },
    /// Anyone who may read the scope. With no office, the actor's own.
    Warm {
        office: Option<String>,
        scope: FileId,
        at: Option<Time>,
        /// Set if the scope is a timeline, and the frames that it uses are wanted too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cut: Option<crate::Handles>,
        /// With none, a cut keeps those of the order that this replaces.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        relinks: Option<Box<crate::Relinks>>,
    },
    Unwarm {
        office: Option<String>,
        scope: FileId,
    },
    /// For hubs: the first thing that a restored or overridden one does.
    BeginRecovery,
    /// For hubs: a machine has proved that the hub once got as far as this time, and has lost that.
    NoteLoss(Time),
    /// Of the fifth edition only.
    GiveUpRecovery,
    /// Also for stores. Says that bucket `id` has `stamp`, and had the hub's, `after`, before it.
    StampBucket {
        id: String,
        after: Option<[u8; 16]>,
        stamp: [u8; 16],
        /// It lacks `after`, and an operator has accepted it all the same.
        is_copy: bool,
    },
    /// For hubs: takes away again what a lost history had taken away.
    Heed(crate::Register),
    /// Every register in the bucket has been heeded.
    StopAwaitingRegisters,
    Keep(crate::Keeping),
    /// Any workstation, for itself: it runs on this one's computer, and is to be revoked with it.
    Lodge(MachineId),
    /// Any machine, for itself: ends its sign-in codes, and the console's sessions that they began.
    SignOut,
    /// For the project's editors: frees the name of a lock file that an absent workstation has not sent.
    BreakClaim(crate::DrivePath),
    /// For hubs: since a recovery, these workstations have followed the hub this far.
    NoteReports(Vec<(MachineId, crate::Position)>),
    /// Stops waiting for the workstations that have not reported since a recovery.
    AllowReservations,
    /// An ephemeral workstation, for itself: it has stopped, with nothing left to send.
    Leave,
    /// For hubs: these ephemeral workstations have been silent for their time.
    Expire(Vec<MachineId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Outcomes(Vec<Outcome>),
    Joined(Member),
    Done,
    /// The whole command was turned down, and nothing was recorded.
    Refused(Refusal),
}

/// The result of one log entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub position: Position,
    pub time: Time,
    /// One for each command. Their updates hold at `position`.
    pub replies: Vec<Reply>,
    pub events: Vec<Event>,
}
