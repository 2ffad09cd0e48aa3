//! The swarm's decisions, with no I/O, clock or randomness, so that a simulator can run them.

pub mod lateness;
pub mod scrambles;
pub mod search;
pub mod spread;
