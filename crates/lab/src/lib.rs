//! A whole studio on one machine, and the tools that break it and measure it.
//!
//! The lab drives the `rushes` binary as an administrator would: every node is a separate
//! process, and every read and save goes through a real mount.
//!
//! - [`studio`] starts nodes, wires them together and injects faults.
//! - [`load`] plays the programs that use the drive.
//! - `fleet` runs a whole morning on separate machines.
//! - `pictures` turns real pictures into footage for them.
//! - `bench` measures, `chaos` checks the promises under faults, and `demo` shows the main job.

pub mod bench;
mod chaos;
mod command;
mod demo;
mod fleet;
pub mod load;
pub mod parallel;
mod pictures;
pub mod studio;
pub mod units;

pub use command::{Command, run};
pub use studio::{Lab, Links, Node, Role, Spec, TemporaryLab, Traffic, Wiring};
