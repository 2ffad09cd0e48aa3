//! The hub's replicated rules, and the vocabulary that every other part shares.
//!
//! [`apply`] turns one log entry into replies and feed events, and [`query`] answers questions.
//! Both work on ordered [`Tables`] that the caller makes durable, one log entry atomically, so a
//! crash loses nothing that replaying the log does not bring back. Nothing here does I/O, reads a
//! clock or draws a random number, and no step scans more than its own job.

pub mod limits;
mod model;
mod tables;

pub use model::*;
pub use tables::{MemoryTables, Tables, TablesMut};

/// Applies log entry `index`. Call it for every entry, with no commands for Raft's own.
///
/// `now` is the time that a majority of the replicas' clocks had reached when the entry was
/// proposed. Log time never decreases, so [`Time::ZERO`] leaves it as it is.
pub fn apply(_: &mut impl TablesMut, _index: u64, _now: Time, _commands: &[Command]) -> Applied {
    todo!()
}

/// Answers with only what `asker` may see. The answer holds at [`position`].
pub fn query(_: &impl Tables, _asker: &Actor, _query: &Query) -> Result<Answer, Refusal> {
    todo!()
}

/// The last entry applied.
pub fn position(_: &impl Tables) -> Position {
    todo!()
}

/// When log time must next advance for a reservation to be seen to end.
pub fn next_deadline(_: &impl Tables) -> Option<Time> {
    todo!()
}

/// An enrolled machine, revoked or not.
pub fn member(_: &impl Tables, _machine: rushes_format::MachineId) -> Option<Member> {
    todo!()
}

/// The rights that `actor` has now, for filtering the feed with [`User::admits`].
pub fn rights(_: &impl Tables, _actor: &Actor) -> Result<User, Refusal> {
    todo!()
}
