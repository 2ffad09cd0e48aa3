//! Guesses about programs: what they have loaded, what their saves are based on, and when they
//! have finished. A wrong one costs a notice or a conflict, as the hub is silent only on proof.
//!
//! It knows no FUSE, no `/proc`, no network and no clock, and sees a drive only through [`View`].

mod backlog;
pub mod connections;
mod intents;
mod opens;
pub mod released;
mod rules;
mod settings;
pub mod sqlite;
mod state;
pub mod terms;
mod undoing;
mod view;

pub use backlog::{forget_ended_threads, forget_needless};
pub use intents::Invocation;
pub use opens::*;
pub use rules::bases::{Target, family};
pub use rules::closing::Close;
pub use rules::fresh_starts::Beginning;
pub use rules::proof::Fate;
pub use rules::pruning::Pruning;
pub use rules::renaming::{differ_in_numbers, extends, is_backup_place, unread_basis};
pub use rules::replaced_folders::Succession;
pub use settings::Settings;
pub use state::Programs;
pub use state::bases::Emptier;
pub use state::behind::Guarded;
pub use state::drafts::*;
pub use state::parting::PartingOfPrograms;
pub use state::writers::released as release_1;
pub use state::writers::{Cut, Handle, Unsaved};
use terms::*;
pub use undoing::{Comparison, compare_blocks, undoes};
pub use view::{Judge, Queued, Shown, View, spot_of, start_of};
