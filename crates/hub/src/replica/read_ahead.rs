//! Reading the rows that waiting log entries will need, on other threads.
//!
//! One thread applies entries, and would wait for each row in turn. What is read here is only left
//! in a cache, so it cannot change any outcome. With no backlog there is nothing to do.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use openraft::{EntryPayload, RaftLogReader};
use rushes_format::codec;

use super::types::on_disk;
use super::{Shared, View};

/// Rows read any earlier would often go with the version of the file that they were read from.
const ENTRIES_AHEAD: u64 = 4;
const THREADS: usize = 4;
const COMMANDS_PER_TASK: usize = 128;

pub async fn run(shared: Arc<Shared>) -> Result<()> {
    let mut log = shared.log.clone();
    let mut next_unread = 0;
    loop {
        let applying = shared.state.view().position().index + 1;
        let wanted = next_unread.max(applying + 1)..=applying + ENTRIES_AHEAD;
        let mut commands = Vec::new();
        for entry in log.try_get_log_entries(wanted).await? {
            next_unread = entry.log_id.index + 1;
            if let EntryPayload::Normal(batch) = entry.payload {
                commands.extend(batch.commands);
            }
        }
        let tasks: Vec<_> = commands.chunks(COMMANDS_PER_TASK).map(<[_]>::to_vec).collect();
        let read = |commands: Vec<Bytes>| {
            let view = shared.state.view();
            on_disk(move || read_rows(&view, &commands))
        };
        stream::iter(tasks).map(Ok).try_for_each_concurrent(THREADS, read).await?;
        shared.state.wait_until_applied(applying).await;
    }
}

fn read_rows(view: &View, commands: &[Bytes]) -> Result<()> {
    // A command that cannot be decoded is reported when it is applied.
    for command in commands.iter().filter_map(|command| codec::decode(command).ok()) {
        rushes_ledger::read_ahead(view, &command);
    }
    Ok(())
}
