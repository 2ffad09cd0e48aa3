//! Lets another process carry on with this mount's connection. It needs Linux 6.9.
//!
//! The launcher keeps the device and the [`Record`], which says what the kernel holds. A successor
//! folds that into [`Held`], restores what it can (`inodes::inheriting` and `volume::inheriting`), and
//! has the kernel send again each request that was left unanswered.
//!
//! A crash loses no part of the record that a reply has relied on.

pub(crate) mod apart;
pub(crate) mod connection;
mod held;
mod record;
mod released;

pub(crate) use self::held::{
    Entry, Held, KnownInode, OpenFile, OpenVersion, Page, Patch, Terms, Writing,
};
pub(crate) use self::record::Record;

/// Reading this attribute of any file restarts its mount. It is empty once the new process serves, or
/// else says why there will be none.
pub const RESTART_XATTR: &str = "user.rushes.restart";

/// In the id of a request that an earlier process had taken.
pub(crate) const RESENT: u64 = 1 << 63;
