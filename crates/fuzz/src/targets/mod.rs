//! The targets, by where their bytes come from.

pub mod bars;
pub mod blocks;
pub mod cache;
pub mod colleagues;
pub mod commands;
pub mod cuts;
pub mod journal;
pub mod messages;
pub mod pictures;
pub mod timelines;
