//! The whole state as a stream of chunks, for a new replica or a backup.
//!
//! A chunk is a compressed record of rows in key order. The last one says so, which tells a
//! complete stream from one that was cut short. Neither end holds more than a chunk in memory.

use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use itertools::Itertools;
use rushes_format::codec;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use super::file::Row;
use super::{StateFile, View};

/// A chunk ends with the row that takes it past this. With that row it fits one of the store's objects.
const CHUNK_ROW_BYTES: usize = 2 << 20;
/// The limit on a chunk, compressed or not.
pub const MAX_CHUNK_BYTES: usize = 16 << 20;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
struct Chunk {
    sequence: u64,
    rows: Vec<(ByteBuf, ByteBuf)>,
    is_last: bool,
}

/// The fault is in the stream, and not in the disk that it is written to.
#[derive(Debug, thiserror::Error)]
#[error("the copy of the hub's state {0}")]
pub struct Unsound(String);

/// Checks a stream's chunks as they come.
#[derive(Default)]
pub struct Assembly {
    sequence: u64,
    last_key: Option<lsm_tree::Slice>,
    is_complete: bool,
}

impl Assembly {
    pub fn take(&mut self, compressed: &[u8]) -> Result<Vec<Row>, Unsound> {
        let sequence = self.sequence;
        let unsound = |what: &str| Unsound(format!("{what} at part {sequence}"));
        let bytes = zstd::bulk::decompress(compressed, MAX_CHUNK_BYTES).ok();
        let chunk = bytes.and_then(|bytes| codec::decode::<Chunk>(&bytes).ok());
        let chunk = chunk.ok_or_else(|| unsound("cannot be read"))?;
        let rows = chunk.rows.into_iter().map(|(key, value)| (key[..].into(), value[..].into()));
        let rows: Vec<Row> = rows.collect_vec();
        let keys = self.last_key.iter().chain(rows.iter().map(|(key, _)| key));
        if chunk.sequence != sequence || self.is_complete || !keys.is_sorted_by(|a, b| a < b) {
            return Err(unsound("is out of order"));
        }
        self.last_key = rows.last().map(|(key, _)| key.clone());
        (self.sequence, self.is_complete) = (sequence + 1, chunk.is_last);
        Ok(rows)
    }

    pub fn finish(self) -> Result<(), Unsound> {
        self.is_complete.then_some(()).ok_or_else(|| Unsound("was cut short".into()))
    }
}

/// Chunks that are compressed while the one before is on its way.
const CHUNKS_AHEAD: usize = 2;

/// Reads on another thread, until the end, an error, or the receiver is dropped.
pub fn export(
    file: StateFile,
    on_damage: impl FnOnce(&anyhow::Error) + Send + 'static,
) -> mpsc::Receiver<Result<Bytes>> {
    let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = read_chunks(&file, |chunk| Ok(sender.blocking_send(Ok(chunk))?)) {
            if !sender.is_closed() {
                on_damage(&error);
            }
            let _receiver_left = sender.blocking_send(Err(error));
        }
    });
    chunks
}

fn read_chunks(file: &StateFile, emit: impl Fn(Bytes) -> Result<()>) -> Result<()> {
    let mut rows = file.rows(..).peekable();
    let mut sequence = 0;
    while rows.peek().is_some() {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < CHUNK_ROW_BYTES
            && let Some((key, value)) = rows.next().transpose()?
        {
            bytes += key.len() + value.len();
            taken.push((key.to_vec().into(), value.to_vec().into()));
        }
        let chunk = Chunk { sequence, rows: taken, is_last: rows.peek().is_none() };
        emit(zstd::bulk::compress(&codec::encode(&chunk), COMPRESSION_LEVEL)?.into())?;
        sequence += 1;
    }
    Ok(())
}

/// Builds a synced state file at `path`, in place of any file there. A failure leaves none.
pub fn import(path: &Path, chunks: impl Iterator<Item = Result<Bytes>>) -> Result<View> {
    View::of(StateFile::build(path, |new| {
        let mut assembly = Assembly::default();
        let file = new.append(chunks.map(|chunk| Ok(assembly.take(&chunk?)?)).flatten_ok())?;
        Ok(assembly.finish().map(|()| file)?)
    })?)
}
