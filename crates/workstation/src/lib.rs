//! A workstation's runtime: it gives the drive's pure rules a disk, a clock and a network.
#![allow(dead_code)]

mod handle;
mod journal;
mod local;
mod staged;

pub use handle::{Space, Workstation};
pub use local::Invalidations;

pub(crate) struct Parts {
    local: local::Local,
    readers: rushes_reader::Readers,
    data: std::path::PathBuf,
    control_socket: std::path::PathBuf,
}
