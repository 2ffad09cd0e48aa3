//! Evidence that every block of a file is on stable storage. The hub commits nothing without it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BlockId, DiskId, MachineId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The store walked the tree and holds all of it. The epoch lets a later collector void
    /// receipts given before it deleted anything.
    Store {
        epoch: u64,
        #[serde(with = "serde_bytes")]
        proof: [u8; 32],
    },
    /// Every block that the store lacks is synced on three of these machines, which archive it.
    Office { holders: Vec<Holder> },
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
        let proof = self.proof(root, epoch).into();
        Receipt::Store { epoch, proof }
    }

    /// Whether `receipt` is a store's word for `root`.
    pub fn confirms(&self, root: BlockId, receipt: &Receipt) -> bool {
        matches!(receipt, Receipt::Store { epoch, proof } if self.proof(root, *epoch) == *proof)
    }

    fn proof(&self, root: BlockId, epoch: u64) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&root.0).update(&epoch.to_le_bytes());
        hasher.finalize()
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(..)")
    }
}
