//! Samba keeps each named stream in an extended attribute, which has no history. It destroys one as a
//! first step, both to replace it and to delete its file. That must not count if the rest fails.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rushes_drive::NodeId;
use rushes_ledger::Attributes;
use serde_bytes::ByteBuf;

use super::Volume;
use super::attributes::xattr_patch;
use super::closers::look;
use crate::failure::Result;
use crate::process::Sender;
use crate::read_mode::SAMBA;
use crate::smb_answers::Answer;

const STREAM_PREFIX: &[u8] = b"user.DosStream.";
/// Samba adds a byte to every stream.
const EMPTY: &[u8] = &[0];

/// A client gives up on a request after this.
const MAX_WAIT_FOR_WRITE: Duration = Duration::from_secs(60);

/// One of Samba's processes, a file, and a stream's attribute.
type Stream = (u32, NodeId, ByteBuf);

/// What the streams held that have lately been emptied, and not written since.
#[derive(Default)]
pub(super) struct EmptiedStreams(Mutex<VecDeque<(Stream, Instant, Arc<ByteBuf>)>>);

impl EmptiedStreams {
    fn add(&self, stream: Stream, old: Arc<ByteBuf>) {
        let mut all = self.0.lock();
        all.retain(|(other, since, old)| {
            *other != stream && (since.elapsed() < MAX_WAIT_FOR_WRITE || Arc::weak_count(old) > 0)
        });
        all.push_front((stream, Instant::now(), old));
    }

    fn take(&self, stream: &Stream) -> Option<Arc<ByteBuf>> {
        let mut all = self.0.lock();
        let (_, since, old) =
            all.iter().position(|it| it.0 == *stream).and_then(|at| all.remove(at))?;
        (since.elapsed() < MAX_WAIT_FOR_WRITE).then_some(old)
    }
}

impl Volume {
    /// The sender's process, if that is Samba and the attribute is a stream's.
    pub(super) async fn server_of_stream(
        &self,
        sender: Sender,
        name: &[u8],
    ) -> Result<Option<u32>> {
        if !name.starts_with(STREAM_PREFIX) {
            return Ok(None);
        }
        let caller = self.admit(sender).await?;
        Ok((caller.program == SAMBA).then_some(caller.process.pid))
    }

    pub(super) async fn set_stream(
        &self,
        server: u32,
        number: INodeNo,
        name: &ByteBuf,
        value: Option<ByteBuf>,
        check: impl Fn(&Attributes) -> Result<()>,
    ) -> Result<()> {
        let stream = (server, self.inodes.lock().node(number)?, name.clone());
        let emptied = self.emptied_streams.take(&stream);
        let Some(value) = value else {
            return self.remove_stream(server, number, name, check).await;
        };
        let (empties, mut old) = (value == EMPTY, None);
        let look_first = |current: &Attributes| {
            old = current.xattrs.get(name).filter(|it| empties && *it != EMPTY).cloned();
            check(current)
        };
        let result = self.patch(number, &xattr_patch(name, Some(value)), None, look_first).await;
        let (is_first_step, old) = (old.is_some(), old.map(Arc::new).or(emptied));
        match (result, old) {
            (Ok(()), Some(old)) if empties => {
                if is_first_step {
                    self.guard_emptied_stream(stream.clone(), Arc::downgrade(&old)).await;
                }
                self.emptied_streams.add(stream, old);
            }
            (Err(_), Some(old)) if !empties => {
                let is_still_empty = |current: &Attributes| {
                    current
                        .xattrs
                        .get(name)
                        .filter(|it| *it == EMPTY)
                        .map(drop)
                        .ok_or(Errno::EEXIST)
                };
                // The client hears of the first refusal.
                let patch = xattr_patch(name, Some(Arc::unwrap_or_clone(old)));
                self.patch(number, &patch, None, is_still_empty).await.ok();
            }
            _ => {}
        }
        result
    }

    /// Puts `old` back if the client is lost before it has written the stream, or closed it.
    async fn guard_emptied_stream(&self, (server, node, name): Stream, old: Weak<ByteBuf>) {
        let workstation = self.workstation.clone();
        let Ok(file) = workstation.with_drive(|drive, now| drive.stat(now, node)) else { return };
        let Some(answer) = look(move || Answer::expect(server)).await else { return };
        tokio::spawn(async move {
            let is_abandoned = answer.is_abandoned(&file.name, || old.strong_count() > 0).await;
            let Some(old) = old.upgrade().filter(|_| is_abandoned) else { return };
            let patch = xattr_patch(&name, Some(ByteBuf::clone(&old)));
            workstation.with_drive(|drive, now| drive.put_stream_back(now, node, EMPTY, &patch));
        });
    }

    async fn remove_stream(
        &self,
        server: u32,
        number: INodeNo,
        name: &ByteBuf,
        check: impl Fn(&Attributes) -> Result<()>,
    ) -> Result<()> {
        let (answer, mut op) = (look(move || Answer::expect(server)).await, None);
        let result = self.patch(number, &xattr_patch(name, None), Some(&mut op), check).await;
        if let Some(op) = op {
            let workstation = self.workstation.clone();
            tokio::spawn(async move {
                let is_confirmed = match answer {
                    Some(answer) => answer.is_reached().await,
                    None => false,
                };
                workstation
                    .with_drive(|drive, now| drive.end_stream_removal(now, op, is_confirmed));
            });
        }
        result
    }
}
