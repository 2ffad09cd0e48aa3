//! [`State`] as openraft sees it. The synced state file is the snapshot, so making one is a flush.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;

use super::{State, StateFile, View};
use crate::replica::types::{LogId, SnapshotMeta, StoredMembership, Types, io_error, on_disk};

pub type Snapshot = SnapshotOf<Types, StateFile>;

#[derive(Clone)]
pub struct StateMachine(pub Arc<State>);

impl From<View> for Snapshot {
    /// Only for a view with no changes in memory.
    fn from(view: View) -> Self {
        assert!(view.recent.is_empty() && view.flushing.is_empty());
        let last_membership = (*view.progress.membership).clone();
        let meta = SnapshotMeta { last_log_id: view.progress.applied, last_membership };
        Snapshot { meta, snapshot: view.file }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = StateFile;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let progress = self.0.view().progress;
        Ok((progress.applied, (*progress.membership).clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let state = self.0.clone();
        on_disk(move || {
            // Each is answered before the next is applied, so that its senders' next commands are
            // already waiting when the last is done.
            for (entry, responder) in entries {
                match responder {
                    Some(responder) => {
                        state.apply_throttled(entry, |replies| responder.send(replies))?
                    }
                    None => drop(state.apply(entry)?),
                }
            }
            Ok(())
        })
        .await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, file: StateFile) -> io::Result<()> {
        let state = self.0.clone();
        on_disk(move || state.install(file)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let flushed = self.0.flushed().map_err(io_error)?;
        Ok(flushed.progress.applied.map(|_| flushed.into()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = StateFile;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(self.0.flushed_now().await?.into())
    }
}
