//! Makes a hub from a backup, with nothing but the recovery key and the bucket.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use rushes_format::{MachineId, Role};
use rushes_hub_api::Enrolment;
use rushes_ledger::Applicant;
use rushes_store::{Backend, Bucket};
use rushes_wire::{Credentials, Identity, Peer};

use super::{Access, Manifest, RecoveryKey, Shelf, open_shelf};
use crate::replica::Replica;
use crate::service::founding::Founding;

/// Where the backups are read from.
pub enum Source {
    /// The address of a running store.
    Store(String),
    /// A store can join only through a hub, so with both gone the bucket is read directly.
    Bucket(Backend),
}

/// A replica-to-be, in reach of the backups.
pub struct Recovery {
    key: RecoveryKey,
    peer: Peer,
    credentials: Credentials,
    shelf: Shelf,
}

impl Recovery {
    pub async fn connect(key: RecoveryKey, name: &str, source: Source) -> Result<Self> {
        let peer = Peer {
            id: MachineId(rand::random()),
            role: Role::Hub,
            name: name.into(),
            office: String::new(),
        };
        let credentials = key.authority()?.issue(&peer)?;
        let shelf = match source {
            Source::Store(address) => {
                open_shelf(&Identity::new(&credentials)?, vec![address], &key).await?
            }
            Source::Bucket(backend) => {
                Shelf::new(Access::Direct(Bucket::open_existing(&backend).await?.into()), &key)?
            }
        };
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
        let last_rank = shelf.list().await?.iter().map(|backup| backup.rank).max().unwrap_or(0);
        let registers = shelf.registers().await?;
        let founding = Founding::begin(folder)?;
        let applicant = Applicant {
            id: peer.id,
            name: peer.name,
            address: Some(address.clone()),
            public_key: credentials.key.public()?.0.to_vec().into(),
        };
        let (dir, number, runtime) =
            (founding.replica_folder(), backup.number, tokio::runtime::Handle::current());
        let restoring = tokio::task::spawn_blocking(move || {
            let parts = (0..backup.parts).map(|index| runtime.block_on(shelf.part(&backup, index)));
            let parts =
                parts.inspect(|part| fetched(part.as_ref().map_or(0, |part| part.len() as u64)));
            let member = Replica::restore(&dir, applicant, parts, registers)?;
            Replica::outrank(&dir, member.id, last_rank).map(|()| member)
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
        founding.finish(&enrolment)?;
        Ok(enrolment)
    }
}
