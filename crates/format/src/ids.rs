//! Names and keys of blocks.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a block's sealed bytes. Knowing it grants nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// Opens one sealed block.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// Makes block keys from content, so that equal content seals to equal blocks within a studio.
#[derive(Clone, Serialize, Deserialize)]
pub struct StudioSecret(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// One whole, immutable content of a file: enough to read every byte of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRef {
    pub root: BlockId,
    pub key: BlockKey,
    pub size: u64,
}

impl BlockId {
    pub fn of(sealed_bytes: &[u8]) -> Self {
        Self(blake3::hash(sealed_bytes).into())
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl std::str::FromStr for BlockId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Keys must never reach a log.
impl fmt::Debug for BlockKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BlockKey(..)")
    }
}

impl fmt::Debug for StudioSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StudioSecret(..)")
    }
}
