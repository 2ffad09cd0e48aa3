//! Answers the other replicas, and keeps a waiting replica out of Raft.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use openraft::raft::{SnapshotResponse, VoteRequest};
use rushes_wire::{Message, Peer, Priority, Responder, Server};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::clock::wall_clock_ms;
use super::protocol::{Answer, Call, ReplicaProtocol, Request, Response};
use super::state::{self, View};
use super::types::{Raft, Types, Vote};
use super::{Replica, Shared, admission, files, membership};

/// A few seconds' work, if each is as large as can be.
const MAX_UNAPPLIED_ENTRIES: u64 = 64;
/// Well within the leader's patience for an append.
const MAX_APPEND_DELAY: std::time::Duration = std::time::Duration::from_secs(5);

/// A snapshot that is being written to a file of its own. Dropping it removes that file.
pub struct IncomingSnapshot {
    transfer: u64,
    chunks: mpsc::Sender<Bytes>,
    imported: JoinHandle<Result<View>>,
}

impl Replica {
    /// Do this at the start: a waiting replica's answers are what lets the others resume.
    pub fn add_to(&self, server: Server) -> Server {
        let shared = self.shared.clone();
        let server = rushes_hub_api::standing::serve(server, move |theirs| {
            let shared = shared.clone();
            async move {
                let _told_in_the_answer = shared.hear(theirs).await;
                shared.standing()
            }
        });
        let shared = self.shared.clone();
        server.serve_on(self.runtime.handle().clone(), move |peer, message, responder| {
            handle(shared.clone(), peer, message, responder)
        })
    }
}

pub(super) async fn handle(
    shared: Arc<Shared>,
    peer: Arc<Peer>,
    message: Message<Call>,
    responder: Responder<ReplicaProtocol>,
) {
    let response = tokio::select! {
        response = answer(&shared, &peer, message) => response,
        () = responder.cancelled() => return,
    };
    let response = response.map_err(|error| format!("{error:#}"));
    responder.finish(
        Answer { clock_ms: wall_clock_ms(), response },
        Bytes::new(),
        Priority::Waiting,
    );
}

async fn answer(shared: &Arc<Shared>, peer: &Peer, message: Message<Call>) -> Result<Response> {
    let Call { generation, address, request } = message.head;
    if let (Some(theirs), Some(ours)) = (generation, shared.log.generation()) {
        ensure!(
            theirs == ours,
            "the hub was restored or overridden, and only one of these two replicas was part of \
             that; erase the outdated one and join it again"
        );
    }
    let standing = match &request {
        Request::Testify(standing) => standing.clone(),
        _ => None,
    };
    shared.hear(standing).await?;
    if shared.raft.get().is_none() {
        shared.learn_address(address);
    }
    let raft = || shared.raft.get().context("it is waiting after a start");
    Ok(match request {
        // A replica that is waiting does not count as up.
        Request::Ping => {
            let pong = shared.answer_ping(&message.payload);
            raft().map(|_| pong)?
        }
        Request::Propose(commands) => Response::Decided(shared.propose_here(&commands).await?),
        Request::Claim(claim) => {
            Response::Ruling(shared.rule_on(claim).context("it does not lead")?)
        }
        Request::Testify(_) => Response::Witness(admission::testify(shared).await?),
        Request::Append(append) => {
            if !append.entries.is_empty() {
                keep_up(shared).await;
            }
            raft()?.append_entries(append).await?.into()
        }
        Request::Vote(request) => Response::Vote(raft()?.vote(checked(shared, request)?).await?),
        Request::PreVote(request) => {
            Response::Vote(raft()?.pre_vote(checked(shared, request)?).await?)
        }
        Request::TransferLeader(request) => {
            // The named successor would campaign at once, and so vote for itself.
            ensure!(shared.has_reached_floor(), "it is catching up after a start");
            Response::TransferLeader(raft()?.handle_transfer_leader(request).await?)
        }
        Request::SnapshotChunk { transfer } => {
            raft()?;
            take_chunk(shared, transfer, message.payload).await?;
            Response::Done
        }
        Request::InstallSnapshot { transfer, vote } => {
            Response::SnapshotInstalled(install(shared, raft()?, transfer, vote).await?)
        }
        Request::ReadIndex(errand) => {
            Response::ReadIndex(shared.read_index(raft()?, errand).await?, shared.recorded())
        }
        Request::RecordedAfter(known) => Response::Recorded(shared.recorded_after(known).await),
        Request::Vouch => Response::Vouched(shared.vouch().await?),
        Request::DeclareLost(names) => {
            admission::declare_lost(shared, &names).await?;
            Response::Done
        }
        Request::Admit(seat) => {
            let floor = membership::admit(shared, raft()?, peer.id.0, seat).await?;
            let generation = shared.log.generation().context("it has no generation")?;
            Response::Admitted { generation, rank: shared.log.header().rank, floor }
        }
    })
}

/// A successor must apply its whole backlog before it serves. So a follower takes entries no faster
/// than it applies them, and the leader commits no faster than a majority does.
async fn keep_up(shared: &Shared) {
    let committed = shared.with_metrics(|now| now.local_committed).flatten();
    let needed = committed.map_or(0, |it| it.index).saturating_sub(MAX_UNAPPLIED_ENTRIES);
    let applied = shared.state.wait_until_applied(needed);
    let _taken_anyway = tokio::time::timeout(MAX_APPEND_DELAY, applied).await;
}

fn checked(shared: &Shared, request: VoteRequest<Types>) -> Result<VoteRequest<Types>> {
    if !shared.floor.lock().is_some_and(|floor| floor.allows_candidate(request.last_log_id)) {
        bail!(
            "the candidate lacks entries that this replica may have acknowledged before it started"
        );
    }
    Ok(request)
}

async fn take_chunk(shared: &Arc<Shared>, transfer: u64, chunk: Bytes) -> Result<()> {
    let mut incoming = shared.incoming.lock().await;
    if let Some(abandoned) = incoming.take_if(|incoming| incoming.transfer != transfer) {
        drop(abandoned.chunks);
        drop(abandoned.imported.await);
    }
    let snapshot = incoming.get_or_insert_with(|| {
        let (chunks, mut received) = mpsc::channel(2);
        let shared = shared.clone();
        let imported = tokio::task::spawn_blocking(move || {
            let chunks = std::iter::from_fn(|| received.blocking_recv().map(Ok));
            let path = files::incoming(&shared.dir);
            let imported = state::import(&path, chunks);
            let imported = imported.with_context(|| format!("cannot write {}", path.display()));
            // The leader would send it all again, for ever, to a disk that cannot take it.
            if let Some(error) = imported.as_ref().err().filter(|it| !it.is::<state::Unsound>()) {
                shared.fail(error);
            }
            imported
        });
        IncomingSnapshot { transfer, chunks, imported }
    });
    if snapshot.chunks.send(chunk).await.is_ok() {
        return Ok(());
    }
    incoming.take().expect("inserted above").imported.await??;
    bail!("the snapshot went on past its end")
}

/// Runs to its end even if the leader goes: no new transfer may touch the file until then.
async fn install(
    shared: &Arc<Shared>,
    raft: &Raft,
    transfer: u64,
    vote: Vote,
) -> Result<SnapshotResponse<Types>> {
    let (shared, raft) = (shared.clone(), raft.clone());
    tokio::spawn(async move {
        let mut incoming = shared.incoming.lock().await;
        let snapshot = incoming.take_if(|incoming| incoming.transfer == transfer);
        let IncomingSnapshot { chunks, imported, .. } =
            snapshot.context("that snapshot was abandoned")?;
        drop(chunks);
        let installed = raft.install_full_snapshot(vote, imported.await??.into()).await?;
        // Raft ignores a snapshot that is outdated.
        state::folders::remove(&files::incoming(&shared.dir))?;
        Ok(installed)
    })
    .await?
}
