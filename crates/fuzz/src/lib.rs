//! What to feed hostile bytes to, and how to make them. No input may cause a panic, a hang or a
//! large allocation.
//!
//! This crate's tests run every target on seeded mutations. `scripts/fuzz` runs the same targets
//! under libFuzzer, guided by coverage.

mod mutation;
pub mod targets;

pub use mutation::mutate;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was accepted, so that a test can tell that mutations get past
    /// the first check.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 22] = [
    targets::messages::RECORDS,
    targets::messages::FRAMES,
    targets::messages::REPLIES,
    targets::messages::TOKENS,
    targets::commands::COMMANDS,
    targets::colleagues::LISTS,
    targets::colleagues::LOCK_QUESTIONS,
    targets::colleagues::DESK_QUESTIONS,
    targets::colleagues::DESK_ANSWERS,
    targets::blocks::BLOCKS,
    targets::bars::BARS,
    targets::cache::SLABS,
    targets::cuts::CUTS,
    targets::timelines::TIMELINES,
    targets::timelines::MOVIES,
    targets::pictures::DPX,
    targets::pictures::TIFF,
    targets::pictures::EXR,
    targets::pictures::V210,
    targets::pictures::CODED,
    targets::journal::QUEUE,
    targets::journal::SNAPSHOTS,
];
