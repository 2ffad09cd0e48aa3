//! openraft's outgoing calls, over [`Links`].

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use openraft::EntryPayload;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::Shared;
use super::links::Target;
use super::protocol::{Request, Response};
use super::state::{self, Snapshot, StateFile};
use super::types::{ReplicaId, Seat, Types, Vote, io_error};

/// Pre-votes and heartbeats. A later answer is of no use to an election or a lease.
pub const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower syncs before it answers, and a busy disk can take seconds.
const APPEND_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_STEP_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Network(pub Arc<Shared>);

pub struct Client {
    shared: Arc<Shared>,
    target: Target,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, id: ReplicaId, seat: &Seat) -> Client {
        Client {
            shared: self.0.clone(),
            target: Target { id: Some(id), address: seat.address.clone() },
        }
    }
}

impl Client {
    async fn call<T>(
        &self,
        request: Request,
        payload: Bytes,
        limit: Duration,
        expected: impl FnOnce(Response) -> Option<T>,
    ) -> Result<T> {
        let (_, response) = self.shared.links.call(&self.target, request, payload, limit).await?;
        expected(response)
            .ok_or_else(|| anyhow!("{} answered another question", self.target.address))
    }

    async fn canvass(&self, request: Request) -> Result<VoteResponse<Types>> {
        // No survey asks a removed replica, so it must hold no votes that a voter could forget.
        if !self.shared.is_voter() {
            bail!("this replica has been removed, and stands in no election");
        }
        let limit = match request {
            Request::PreVote(_) if self.shared.log.is_election_syncing() => {
                bail!("the last election may yet succeed")
            }
            // For as long as an election takes. After that, a slow leader is better than none.
            Request::PreVote(_) if self.shared.health.gives_way() && self.shared.hears_leader() => {
                bail!("replicas with sound disks stand first")
            }
            Request::PreVote(_) => CONTROL_TIMEOUT,
            _ => APPEND_TIMEOUT,
        };
        let vote = |response| match response {
            Response::Vote(vote) => Some(vote),
            _ => None,
        };
        self.call(request, Bytes::new(), limit, vote).await
    }

    async fn append(&self, append: AppendEntriesRequest<Types>) -> Result<AppendResult<Types>> {
        // Raft logs a removal before it closes that replica's stream. If only that replica had it
        // when the leader died, it would neither stand nor vote for the shorter logs that need it.
        let latest = self.shared.with_metrics(|now| *now.membership_config.log_id()).flatten();
        for entry in append.entries.iter().filter(|entry| Some(entry.log_id) >= latest) {
            if let EntryPayload::Membership(next) = &entry.payload
                && self.target.id.is_some_and(|id| next.get_node(&id).is_none())
            {
                bail!("{} is being removed", self.target.address);
            }
        }
        let limit = if append.entries.is_empty() { CONTROL_TIMEOUT } else { APPEND_TIMEOUT };
        self.call(Request::Append(append), Bytes::new(), limit, Response::into_append_result).await
    }

    async fn send_snapshot(&self, vote: Vote, file: StateFile) -> Result<SnapshotResponse<Types>> {
        // Spares reading gigabytes for a replica that is down, at every retry.
        self.call(Request::Ping, Bytes::new(), CONTROL_TIMEOUT, Some).await?;

        tracing::info!("{} is behind the log, and is sent the whole state", self.target.address);
        self.shared.hold_log();
        let transfer = rand::random();
        let mut chunks = state::export(file, self.shared.on_damage());
        while let Some(chunk) = chunks.recv().await {
            self.shared.hold_log();
            self.call(Request::SnapshotChunk { transfer }, chunk?, SNAPSHOT_STEP_TIMEOUT, Some)
                .await?;
        }
        let installed = |response| match response {
            Response::SnapshotInstalled(installed) => Some(installed),
            _ => None,
        };
        let install = Request::InstallSnapshot { transfer, vote };
        self.call(install, Bytes::new(), SNAPSHOT_STEP_TIMEOUT, installed).await
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = StateFile;

    async fn append_entries(
        &mut self,
        append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.append(append).await.map_err(unreachable)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Request::Vote(request)).await.map_err(unreachable)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Request::PreVote(request)).await.map_err(unreachable)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let transferred = |response| match response {
            Response::TransferLeader(outcome) => Some(outcome),
            _ => None,
        };
        let request = Request::TransferLeader(request);
        self.call(request, Bytes::new(), CONTROL_TIMEOUT, transferred).await.map_err(unreachable)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot.snapshot) => sent.map_err(unreachable),
        }
    }
}

/// Makes openraft back off before it tries again.
fn unreachable<E: From<Unreachable<Types>>>(error: anyhow::Error) -> E {
    Unreachable::new(&io_error(error)).into()
}
