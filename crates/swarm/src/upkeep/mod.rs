//! Keeps copies where they belong.

use std::sync::Arc;

use bytes::Bytes;
use rushes_cache::Class;
use rushes_format::{BlockId, MachineId};
use rushes_office::Office;
use rushes_wire::{Peer, Responder};
use serde::{Deserialize, Serialize};

use crate::Swarm;
use crate::protocol::Peers;

#[derive(Clone, Default)]
pub struct Settings {}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {}

pub(crate) struct Upkeep {}

impl Upkeep {
    pub fn new(_office: &Office, _settings: Settings) -> Self {
        Self {}
    }

    /// The machines that have told this keeper that they hold the block.
    pub fn holders(&self, _id: BlockId) -> Vec<MachineId> {
        Vec::new()
    }

    /// How much a copy that this machine has just fetched is worth keeping.
    pub fn class_of_read(&self, _id: BlockId) -> Class {
        Class::Read
    }
}

impl Swarm {
    pub(crate) fn start_upkeep(&self) {}

    pub(crate) async fn handle_upkeep(
        self,
        _peer: Arc<Peer>,
        request: Request,
        _payload: Bytes,
        _responder: Responder<Peers>,
    ) {
        match request {}
    }
}
