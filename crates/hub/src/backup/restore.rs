//! Makes a hub from a backup, with nothing but the recovery key and a running store.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use rushes_format::{MachineId, Role};
use rushes_hub_api::Enrolment;
use rushes_ledger::Applicant;
use rushes_wire::{Credentials, Identity, Peer};

use super::{Manifest, RecoveryKey, Shelf, open_shelf};
use crate::replica::Replica;
use crate::service::replica_folder;

/// A replica-to-be, connected to the store.
pub struct Recovery {
    key: RecoveryKey,
    peer: Peer,
    credentials: Credentials,
    shelf: Shelf,
}

impl Recovery {
    pub async fn connect(key: RecoveryKey, name: &str, stores: Vec<String>) -> Result<Self> {
        let peer = Peer {
            id: MachineId(rand::random()),
            role: Role::Hub,
            name: name.into(),
            office: String::new(),
        };
        let credentials = key.authority()?.issue(&peer)?;
        let shelf = open_shelf(&Identity::new(&credentials)?, stores, &key).await?;
        Ok(Self { key, peer, credentials, shelf })
    }

    /// Newest first.
    pub async fn backups(&self) -> Result<Vec<Manifest>> {
        self.shelf.list().await
    }

    /// Makes `folder` the data folder of the hub's only replica. `fetched` is told of each part's bytes.
    pub async fn restore(
        self,
        backup: Manifest,
        folder: &Path,
        listen: SocketAddr,
        address: String,
        fetched: impl Fn(u64) + Send + 'static,
    ) -> Result<Enrolment> {
        let Self { key, peer, credentials, shelf } = self;
        Enrolment::prepare_folder(folder)?;
        let applicant = Applicant {
            id: peer.id,
            name: peer.name,
            address: Some(address.clone()),
            public_key: credentials.key.public()?.0.to_vec().into(),
        };
        let (dir, number, runtime) =
            (replica_folder(folder), backup.number, tokio::runtime::Handle::current());
        let restoring = tokio::task::spawn_blocking(move || {
            let parts = (0..backup.parts).map(|index| runtime.block_on(shelf.part(&backup, index)));
            let parts =
                parts.inspect(|part| fetched(part.as_ref().map_or(0, |part| part.len() as u64)));
            Replica::restore(&dir, applicant, parts)
        });
        let member = restoring.await?.with_context(|| format!("cannot restore backup {number}"))?;
        let enrolment = Enrolment {
            folder: folder.into(),
            member,
            credentials,
            secrets: key.0,
            hubs: vec![address.clone()],
            listen,
            advertise: Some(address),
        };
        enrolment.save()?;
        Ok(enrolment)
    }
}
