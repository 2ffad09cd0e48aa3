//! How the rest of a studio talks to the hub: the protocol, a client that follows the leader, and
//! what joining leaves on a machine's disk.
//!
//! This crate knows nothing of Raft or of the hub's database.

pub mod activity;
mod client;
pub mod colleagues;
pub mod crowded;
mod enrolment;
mod error;
pub mod fate;
pub mod gossip;
pub mod join;
mod milestone;
mod occupant;
pub mod pasteable;
pub mod protocol;
mod purge_change;
pub mod release;
mod report;
mod revocation;
mod sign_in;
pub mod standing;
mod token;

pub use client::{Answered, Feed, FeedItem, HubClient, Paged, Undeleting, Watcher};
pub use enrolment::{
    ADDRESS_CHECK_INTERVAL, Enrolment, EnrolmentError, GossipKey, Secrets, default_data_folder,
    default_port,
};
pub use error::HubError;
pub use milestone::Milestone;
pub use occupant::{Occupant, Reception, identity_of_file};
pub use protocol::{BackupStatus, Contact, HubStatus, MAX_VIEW_LEASE, Roster, Step};
pub use purge_change::PurgeChange;
pub use report::{
    BucketSize, Carried, MAX_SILENCE, MachineStatus, REPORT_INTERVAL, Report, UplinkTotals,
};
pub use revocation::Revocation;
pub use sign_in::{Pass, SignInCode};
pub use standing::Standing;
pub use token::{InvitationSecret, Token, TokenError};
