//! Has a helper fill the page cache ahead of an open, and answers that helper's requests.
//!
//! Nobody sees which of those pages the program reads. So they count as looked at, which gives it that
//! base, and never as fetched, which could prove a load. An open whose reads could move a base has no helper.

use std::collections::{HashMap, VecDeque};
use std::ffi::OsStr;
use std::io;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, FileHandle, FopenFlags, INodeNo};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use super::loading::look_at_process;
use super::{Handle, KernelName, Volume};
use crate::PassedStreams;
use crate::failure::Result;
use crate::fill_ahead::{Helper, Lead, gap_after, name_for};

/// A helper's handle is its program's, with this bit. Only its reads mean anything.
const HELPERS_BIT: u64 = 1 << 63;
/// Linux's own reading ahead serves a slower stream as well.
const MIN_BYTES_PER_S: f64 = 200e6;
/// A few such streams take all that a machine can decode.
const MAX_HELPERS: usize = 4;
/// A helper ends once it has had no order for this long.
const MAX_IDLE_TIME: Duration = Duration::from_secs(2);
/// More than lie within a lead.
const MAX_KEPT_GAPS: usize = 16;
/// A program that has no mapping where it reads is looked at again this much further on.
const UNMAPPED_BYTES: u64 = 64 << 20;

pub(crate) struct Fillers {
    /// The mount point, and the least rate that is led, in bytes a second.
    settings: OnceLock<(PathBuf, f64)>,
    room: Semaphore,
    /// Whose each helper is.
    by_process: Mutex<HashMap<u32, FileHandle>>,
}

impl Default for Fillers {
    fn default() -> Self {
        let (settings, by_process) = Default::default();
        Self { settings, room: Semaphore::new(MAX_HELPERS), by_process }
    }
}

impl Fillers {
    pub fn start(&self, mount_point: &Path, streams: PassedStreams) {
        let min_bytes_per_s = if streams == PassedStreams::All { 0.0 } else { MIN_BYTES_PER_S };
        self.settings.get_or_init(|| (mount_point.into(), min_bytes_per_s));
    }

    fn settings(&self) -> &(PathBuf, f64) {
        self.settings.get().expect("set before the first request is read")
    }
}

/// What an open needs that may be given a helper.
#[derive(Default)]
pub(super) struct Ahead {
    lead: Mutex<Lead>,
    /// The one that made the last request.
    thread: AtomicU32,
    has_begun: AtomicBool,
    has_orders: Notify,
    /// Each is read with the bytes before it, or the reader would take its request for a seek back.
    gaps: Mutex<VecDeque<(u64, Bytes)>>,
    pub released: CancellationToken,
}

impl Volume {
    /// For a program's own request for the page cache.
    pub(super) fn lead(self: &Arc<Self>, number: FileHandle, thread: u32, range: &Range<u64>) {
        let Ok(handle) = self.handle(number) else { return };
        let Some(ahead) = handle.ahead.get() else { return };
        if !ahead.lead.lock().handle_fill(Instant::now(), range, self.fillers.settings().1) {
            return;
        }
        ahead.thread.store(thread, SeqCst);
        ahead.has_orders.notify_one();
        if !ahead.has_begun.swap(true, SeqCst) {
            let (volume, ahead) = (self.clone(), ahead.clone());
            tokio::spawn(async move {
                if let Err(error) = volume.run_helpers(number, &handle, &ahead).await {
                    tracing::warn!("a movie will be read more slowly: {error}");
                }
            });
        }
    }

    /// One after another, until the handle is released, or one fails or gives up.
    async fn run_helpers(
        &self,
        number: FileHandle,
        handle: &Handle,
        ahead: &Ahead,
    ) -> io::Result<()> {
        let turn = || async {
            ahead.has_orders.notified().await;
            ahead.has_orders.notify_one();
            self.fillers.room.acquire().await
        };
        while let Some(_room) = ahead.released.run_until_cancelled(turn()).await {
            let mount_point = self.fillers.settings().0.clone();
            let mut helper = spawn_blocking(move || Helper::start(&mount_point)).await??;
            let process = helper.pid();
            self.fillers.by_process.lock().insert(process, number);
            let orders = self.order(&mut helper, handle, ahead);
            let ended = ahead.released.run_until_cancelled(orders).await;
            // Its last calls must not be taken for a program's.
            helper.end().await;
            self.fillers.by_process.lock().remove(&process);
            ahead.gaps.lock().clear();
            // That name would keep the inode in the kernel's memory.
            self.kernel().forget_name(INodeNo::ROOT, name_for(process)).await;
            if ended.transpose()? == Some(ControlFlow::Break(())) {
                break;
            }
        }
        Ok(())
    }

    /// Until the program rests, or turns out to be better off without.
    async fn order(
        &self,
        helper: &mut Helper,
        handle: &Handle,
        ahead: &Ahead,
    ) -> io::Result<ControlFlow<()>> {
        let size = handle.reader.body.as_stored().map_or(0, |it| it.size);
        // Each mapping of a handle that bypasses the cache empties that, so none is read past.
        let (reads, mut mappings) = (handle.direct_reads.get(), 0);
        let mut limit = if reads.is_some() { 0 } else { size };
        while tokio::time::timeout(MAX_IDLE_TIME, ahead.has_orders.notified()).await.is_ok() {
            let front = ahead.lead.lock().front().min(size);
            if let Some(reads) = reads.filter(|_| front > limit) {
                let (file, thread) =
                    (self.open_file(handle, libc::O_RDONLY), ahead.thread.load(SeqCst));
                let end = look_at_process(move || file?.end_of_mapping(thread, front - 1)).await;
                limit = size.min(end.flatten().unwrap_or(front + UNMAPPED_BYTES));
                mappings += u32::from(end.flatten().is_some());
                // Emptying the cache is then most of its work, and a helper only slows that.
                if mappings == 2 {
                    self.read_modes.prefer_cache(reads);
                    return Ok(ControlFlow::Break(()));
                }
            }
            let orders = ahead.lead.lock().take_orders(limit);
            helper.order(&orders).await?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The handle that a thread is the helper of.
    pub fn helped_by(&self, thread: u32) -> Option<FileHandle> {
        self.fillers.by_process.lock().get(&thread).copied()
    }

    pub async fn look_up_for_helper(
        &self,
        helper: u32,
        helped: FileHandle,
        name: &OsStr,
    ) -> Result<KernelName> {
        if name.as_encoded_bytes() != name_for(helper).as_bytes() {
            return Err(Errno::ENOENT);
        }
        self.ask(|locked| {
            let number = self.handle(helped)?.inode;
            let attributes = self.refresh_attributes(locked, number)?;
            locked.inodes.look_up_again(number)?;
            Ok(locked.kernel_name(number, attributes, false))
        })
        .await
    }

    pub fn open_for_helper(
        &self,
        helped: FileHandle,
        number: INodeNo,
    ) -> Result<(FileHandle, FopenFlags)> {
        let mut inodes = self.inodes.lock();
        if self.handle(helped)?.inode != number {
            return Err(Errno::EBADF);
        }
        // This open is not counted, and may outlast its program's.
        inodes.get(number)?.has_been_echoed = true;
        let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        Ok((FileHandle(helped.0 | HELPERS_BIT), flags))
    }

    /// `None` unless it is a helper's handle. Once the program's has been released, the inode may come
    /// to show other bytes, so nothing more is given.
    pub(super) async fn read_for_helper(
        &self,
        number: FileHandle,
        range: &Range<u64>,
    ) -> Option<Result<Vec<Bytes>>> {
        let helped =
            (number.0 & HELPERS_BIT != 0).then_some(FileHandle(number.0 & !HELPERS_BIT))?;
        let read = async {
            let handle = self.handle(helped)?;
            let ahead = handle.ahead.get().ok_or(Errno::EBADF)?;
            let read = ahead.released.run_until_cancelled(self.read_ahead(&handle, ahead, range));
            read.await.unwrap_or(Err(Errno::EBADF))
        };
        Some(read.await)
    }

    async fn read_ahead(
        &self,
        handle: &Handle,
        ahead: &Ahead,
        range: &Range<u64>,
    ) -> Result<Vec<Bytes>> {
        // A database's viewer has been moved on to other bytes.
        if handle.followed.lock().is_some() {
            return Err(Errno::EBADF);
        }
        let (readers, len) = (self.workstation.readers(), range.end - range.start);
        self.note_read(handle, range.start, len, false);
        let parts = handle.reader.read(readers, range.start, len).await?;
        if let Some(gap) = gap_after(range.end)
            && let Ok(bytes) = handle.reader.read(readers, gap.start, gap.end - gap.start).await
        {
            let mut gaps = ahead.gaps.lock();
            gaps.truncate(MAX_KEPT_GAPS - 1);
            gaps.push_front((gap.start, bytes.concat().into()));
        }
        Ok(parts)
    }

    /// The range, if it lies in a gap that has been read.
    pub(super) fn kept_for(&self, handle: &Handle, range: &Range<u64>) -> Option<Bytes> {
        let ahead = handle.ahead.get().filter(|_| !self.workstation.readers().refuses_all())?;
        ahead.gaps.lock().iter().find_map(|(start, bytes)| {
            let (from, to) = (range.start.checked_sub(*start)?, range.end - start);
            (to <= bytes.len() as u64).then(|| bytes.slice(from as usize..to as usize))
        })
    }
}
