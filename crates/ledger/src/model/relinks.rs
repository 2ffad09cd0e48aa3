//! What people have said of a project's cuts, so that nothing about their media need be guessed.

use std::collections::BTreeMap;

use rushes_format::codec;
use serde::{Deserialize, Serialize};

use crate::DrivePath;
use crate::limits::MAX_RELINKS_BYTES;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relinks {
    /// The folders of the drive that other machines know by these paths.
    pub maps: BTreeMap<String, DrivePath>,
    /// The digests of the guesses that a person has accepted, oldest first.
    pub accepted: Vec<u64>,
}

impl Relinks {
    pub fn is_too_large(&self) -> bool {
        codec::encoded_bytes(self) > MAX_RELINKS_BYTES
    }
}
