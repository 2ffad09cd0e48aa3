//! Telling apart two computers that run from copies of one data folder, and so are one machine to
//! the ledger. The hub's leader serves one of them at a time.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rushes_format::codec;
use serde::{Deserialize, Serialize};

/// One data folder in one boot of one computer, so that a restart is no newcomer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant(pub u64);

impl Occupant {
    /// Random if the system will not tell, which only makes a restart wait for its last run.
    pub fn of(folder: &Path) -> Self {
        let identify = || {
            let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            let folder = folder.metadata().ok()?;
            let hash = blake3::hash(&codec::encode(&(boot, folder.dev(), folder.ino())));
            Some(u64::from_le_bytes(*hash.as_bytes().first_chunk()?))
        };
        Self(identify().unwrap_or_else(rand::random))
    }
}

/// What the hub last did with a running workstation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reception {
    NoneYet,
    Served,
    TurnedAway,
}
