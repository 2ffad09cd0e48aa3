//! The hub's word that a machine is revoked, which outlives the hub's own record of it.

use rushes_format::{BlockId, MachineId, Receipt, ReceiptKey};
use serde::{Deserialize, Serialize};

/// Every node keeps these, and shows them to a hub that has lost history. Only a hub can make one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub machine: MachineId,
    proof: Receipt,
}

impl Revocation {
    pub fn new(key: &ReceiptKey, machine: MachineId) -> Self {
        Self { machine, proof: key.issue(subject(machine), 0) }
    }

    pub fn is_genuine(&self, key: &ReceiptKey) -> bool {
        key.confirms(subject(self.machine), &self.proof)
    }
}

/// No block hashes to this, so no store gives a receipt for it.
fn subject(machine: MachineId) -> BlockId {
    let mut id = *b"rushes revoked machine: ........";
    id[24..].copy_from_slice(&machine.0.to_be_bytes());
    BlockId(id)
}
