//! Connections to the other replicas: one for each address, made when first needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::Role;
use rushes_wire::{Connection, Expect, Identity, Priority};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::clock::Clocks;
use super::log_store::LogStore;
use super::protocol::{Call, ReplicaProtocol, Request, Response};
use super::types::ReplicaId;

/// Long enough for a handshake that queues behind those of a whole studio.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection that was silent this long when a call timed out is made anew. After a partition,
/// TCP's own backing off would keep it dead for much longer than the partition lasted.
const MAX_SILENCE: Duration = Duration::from_secs(2);

type SharedConnection = Arc<tokio::sync::Mutex<Option<Connection<ReplicaProtocol>>>>;

pub struct Links {
    identity: Identity,
    own_address: String,
    log: LogStore,
    runtime: Handle,
    connections: Mutex<BTreeMap<String, SharedConnection>>,
    pub clocks: Clocks,
}

/// Whom to call. Without an id, any hub replica at the address will do.
#[derive(Clone, Debug)]
pub struct Target {
    pub id: Option<ReplicaId>,
    pub address: String,
}

impl Links {
    pub fn new(identity: Identity, own_address: String, log: LogStore, runtime: Handle) -> Self {
        Self {
            identity,
            own_address,
            log,
            runtime,
            connections: Mutex::default(),
            clocks: Clocks::default(),
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns who answered, and what.
    pub async fn call(
        &self,
        target: &Target,
        request: Request,
        payload: Bytes,
        limit: Duration,
    ) -> Result<(ReplicaId, Response)> {
        let address = &target.address;
        ensure!(self.log.outdated().is_none(), "this replica is outdated");
        let connection = tokio::time::timeout(limit.min(CONNECT_TIMEOUT), self.connection(address))
            .await
            .with_context(|| format!("cannot reach {address}"))??;
        let id = connection.peer().id.0;
        ensure!(target.id.is_none_or(|wanted| wanted == id), "another replica is now at {address}");

        let priority = match &request {
            Request::Append(append) if !append.entries.is_empty() => Priority::Save,
            Request::Propose(_) => Priority::Save,
            Request::SnapshotChunk { .. } => Priority::Repair,
            _ => Priority::Waiting,
        };
        let generation = self.log.generation();
        let call = Call { generation, address: self.own_address.clone(), request };
        let Ok(answer) = tokio::time::timeout(limit, connection.ask(call, payload, priority)).await
        else {
            if connection.last_progress().elapsed() >= MAX_SILENCE + connection.leeway() {
                connection.close();
            }
            return Err(anyhow!("{address} did not answer"));
        };
        let answer = answer?.head;
        let response =
            answer.response.map_err(|reason| anyhow!("{}: {reason}", connection.peer().name))?;
        self.clocks.record(id, answer.clock_ms, Instant::now());
        Ok((id, response))
    }

    async fn connection(&self, address: &str) -> Result<Connection<ReplicaProtocol>> {
        let shared = self.connections.lock().entry(address.to_owned()).or_default().clone();
        let mut shared = shared.lock().await;
        if let Some(open) = shared.as_ref().filter(|connection| !connection.is_closed()) {
            return Ok(open.clone());
        }
        let (address, identity) = (address.to_owned(), self.identity.clone());
        let connecting =
            async move { Connection::connect(&*address, &identity, Expect::Role(Role::Hub)).await };
        // A connection's task stays on the runtime that made it, and the caller may be on another.
        let connection = AbortOnDropHandle::new(self.runtime.spawn(connecting)).await??;
        Ok(shared.insert(connection).clone())
    }
}
