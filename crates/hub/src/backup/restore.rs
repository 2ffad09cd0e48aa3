//! Makes a hub from a backup, with nothing but the recovery key and the bucket.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use rushes_format::{MachineId, Role};
use rushes_hub_api::Enrolment;
use rushes_ledger::{Applicant, Position};
use rushes_store::{Backend, Bucket};
use rushes_wire::{Credentials, Identity, Peer};

use super::shelf::Stretch;
use super::{Access, Manifest, RecoveryKey, Shelf, open_shelf};
use crate::replica::{Excerpt, Replica};
use crate::service::founding::Founding;

/// Where the backups are read from.
pub enum Source {
    /// The address of a running store.
    Store(String),
    /// A store can join only through a hub, so with both gone the bucket is read directly.
    Bucket(Backend),
}

pub struct Restored {
    pub enrolment: Enrolment,
    /// Of the old hub's history.
    pub position: Position,
    /// Why the bucket's log was not followed to its end.
    pub damage: Option<anyhow::Error>,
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

    /// The index that the bucket's log goes on to from `backup`, as far as its manifests tell.
    pub async fn end_of_log(&self, backup: &Manifest) -> Result<u64> {
        Ok(end_of(log_after(&self.shelf, backup).await?, backup).index)
    }

    /// Makes `folder` the data folder of the hub's only replica. `fetched` is told of each part's bytes.
    pub async fn restore(
        self,
        backup: Manifest,
        follows_log: bool,
        folder: &Path,
        listen: SocketAddr,
        address: String,
        fetched: impl Fn(u64) + Send + 'static,
    ) -> Result<Restored> {
        let mut stretches =
            if follows_log { log_after(&self.shelf, &backup).await? } else { Vec::new() };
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
            let (mut position, mut unread) = (backup.position, Vec::new());
            let later = |reached| {
                position = reached;
                runtime.block_on(read_next(&shelf, &mut stretches, reached, &mut unread))
            };
            let member = Replica::restore(&dir, applicant, parts, later, registers)?;
            let damage = unread.into_iter().find(|(it, _)| it.spans(position)).map(|it| it.1);
            Replica::outrank(&dir, member.id, last_rank).map(|()| (member, position, damage))
        });
        let (member, position, damage) =
            restoring.await?.with_context(|| format!("cannot restore backup {number}"))?;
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
        Ok(Restored { enrolment, position, damage })
    }
}

/// Newest first: where the log has forked, the later history is the one to follow.
pub(super) async fn log_after(shelf: &Shelf, backup: &Manifest) -> Result<Vec<Stretch>> {
    let mut all = shelf.stretches().await?;
    all.retain(|it| it.manifest.rank == backup.rank);
    all.sort_by_key(|it| Reverse(it.manifest.taken));
    Ok(all)
}

pub(super) fn end_of(mut stretches: Vec<Stretch>, backup: &Manifest) -> Position {
    let mut end = backup.position;
    while let Some(next) = take_next(&mut stretches, end) {
        end = next.manifest.position;
    }
    end
}

/// The first that follows `position` and can be read. The others are added to `unread`.
pub(super) async fn read_next(
    shelf: &Shelf,
    stretches: &mut Vec<Stretch>,
    position: Position,
    unread: &mut Vec<(Stretch, anyhow::Error)>,
) -> Option<Excerpt> {
    loop {
        let next = take_next(stretches, position)?;
        match shelf.excerpt(&next).await {
            Ok(excerpt) => return Some(excerpt),
            Err(error) => unread.push((next, error)),
        }
    }
}

fn take_next(stretches: &mut Vec<Stretch>, position: Position) -> Option<Stretch> {
    stretches.iter().position(|it| it.spans(position)).map(|at| stretches.remove(at))
}
