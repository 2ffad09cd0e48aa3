//! The pure core of a workstation: its view of the tree, its queue and its locks.
//!
//! One [`Drive`] sits behind one mutex. It knows no FUSE, no bytes, no network and no clock, so the
//! simulator runs exactly what ships. Its state leaves as [`Writes`], and a crash loses only what
//! the runtime has not synced.
//!
//! | Module | Holds |
//! |---|---|
//! | `state` | The hub's entries, the queue and reservations, each with its indexes |
//! | `view` | Those layers as one tree |
//! | `judging` | All that `programs` may see of it, to say what each call means |
//! | `calls` | Checking those calls, and queueing what they come to |
//! | `hub` | What the hub says: listings, the feed and outcomes |
//! | `desks` | Colleagues' saved work, and what they are shown of this desk's |
//! | `commands`, `unsent`, `notices` | What people ask, and what they are told |
//! | `changes` | What has happened to names, for those who watch them |
//! | `salvage` | Getting saves back after the hub has lost history |
//! | `released` | Converting what earlier releases stored |

mod api;
mod calls;
mod changes;
mod commands;
mod desks;
mod drive;
mod hub;
mod judging;
mod notices;
mod origins;
mod released;
mod salvage;
mod state;
mod unsent;
mod view;

pub use api::*;
pub use calls::awaiting::{Delivery, Subject};
pub use calls::databases::logs::InterruptedLog;
pub use calls::markers::holds_manifests;
pub use calls::recordings::LIVE_XATTR;
pub use changes::{Backlog, Change, CommittedChange, Line, ShownChange, What};
pub use desks::OFFICE_NAME;
pub use drive::Drive;
pub use hub::ahead::Extent;
pub use hub::frozen::SNAPSHOTS_NAME;
pub use notices::REFUSAL;
pub use rushes_programs::sqlite;
pub use state::read_only::side_name;
pub use unsent::UnsentSave;
