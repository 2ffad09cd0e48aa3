//! Evidence that every block of a file is on stable storage. The hub commits nothing without it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BlockId, DiskId, MachineId};

/// Each has the hub's epoch from before its first block was looked for. The hub raises that before
/// the collector deletes anything, and takes no receipt of another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The store walked the tree and holds all of it.
    Store {
        epoch: u64,
        #[serde(with = "serde_bytes")]
        proof: [u8; 32],
    },
    /// Every block that the store lacks is synced on three of these machines, which archive it.
    Office {
        holders: Vec<Holder>,
        #[serde(default)]
        epoch: u64,
        /// As in [`Self::Quick`]: what is under this root was not asked about.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        base: Option<BlockId>,
    },
    /// The store holds every block that is not also under `base`, which must be the root of an
    /// unexpired version of the same file. The save is not archived yet.
    Quick {
        epoch: u64,
        base: BlockId,
        #[serde(with = "serde_bytes")]
        proof: [u8; 32],
    },
}

impl Receipt {
    /// The version whose own receipt stands for the blocks that this one passes over.
    pub fn base(&self) -> Option<BlockId> {
        match *self {
            Self::Store { .. } => None,
            Self::Office { base, .. } => base,
            Self::Quick { base, .. } => Some(base),
        }
    }

    pub fn epoch(&self) -> u64 {
        let (Self::Store { epoch, .. } | Self::Office { epoch, .. } | Self::Quick { epoch, .. }) =
            self;
        *epoch
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub machine: MachineId,
    pub disk: DiskId,
}

/// Shared by the hub and the stores only, so a workstation cannot write its own store receipt.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReceiptKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl ReceiptKey {
    pub fn issue(&self, root: BlockId, epoch: u64) -> Receipt {
        let proof = self.proof(root, epoch, None).into();
        Receipt::Store { epoch, proof }
    }

    pub fn issue_quick(&self, root: BlockId, base: BlockId, epoch: u64) -> Receipt {
        Receipt::Quick { epoch, base, proof: self.proof(root, epoch, Some(base)).into() }
    }

    /// Whether `receipt` is a store's word for `root`.
    pub fn confirms(&self, root: BlockId, receipt: &Receipt) -> bool {
        match *receipt {
            Receipt::Store { epoch, proof } => self.proof(root, epoch, None) == proof,
            Receipt::Quick { epoch, base, proof } => self.proof(root, epoch, Some(base)) == proof,
            Receipt::Office { .. } => false,
        }
    }

    fn proof(&self, root: BlockId, epoch: u64, base: Option<BlockId>) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&root.0).update(&epoch.to_le_bytes());
        hasher.update(base.as_ref().map_or(&[], |base| &base.0)).finalize()
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(..)")
    }
}
