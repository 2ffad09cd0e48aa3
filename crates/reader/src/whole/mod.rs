//! Frames that are opened straight into a file in memory, which the kernel can then serve by itself.
//!
//! While a sequence is played fast by a program that would take them, its read-ahead keeps the next
//! frame or two [`Ahead`]. Reads are answered from such a frame like any other, so making one commits
//! nobody to anything. See journal/passthrough.md.

mod memory;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rushes_format::{FileRef, IndexEntry, Target};
use rushes_wire::Due;
use tokio_util::task::AbortOnDropHandle;

use self::memory::Memory;
pub(crate) use self::memory::Stretch;
use crate::Blocks;
use crate::opened::{DataRef, Opening};
use crate::pattern::{Forecast, Span};
use crate::tree::Part;

/// A shorter frame is not worth a huge page, and a longer file is no frame.
pub const WHOLE_FRAME_BYTES: RangeInclusive<u64> = 2 << 20..=160 << 20;
/// Frames are begun this long before they are wanted, and one at least.
const LEAD_SECONDS: f64 = 0.02;
const MAX_LEAD_BYTES: u64 = 64 << 20;

/// Where whole frames may be made, and for which streams.
pub struct FrameRoom {
    /// A folder in memory. Its size bounds the frames, with those that programs still hold.
    pub folder: OwnedFd,
    pub min_bytes_per_s: f64,
}

/// A machine's whole frames.
#[derive(Default)]
pub(crate) struct WholeFrames {
    pub room: Mutex<Option<FrameRoom>>,
    living: Mutex<HashMap<FileRef, Weak<WholeFrame>>>,
}

pub struct WholeFrame {
    file: FileRef,
    memory: Arc<Memory>,
    /// By offset, as a block may occur twice.
    openings: Mutex<HashMap<u64, Arc<Opening>>>,
    has_been_opened: AtomicBool,
    filling: OnceLock<AbortOnDropHandle<()>>,
}

/// Those that one sequence's read-ahead keeps alive.
#[derive(Default)]
pub(crate) struct Ahead {
    pub is_wanted: bool,
    frames: Vec<Arc<WholeFrame>>,
    /// Those of the last pass, during this one.
    earlier: Vec<Arc<WholeFrame>>,
    /// OpenImageIO closes a frame, and opens it again.
    last_opened: Option<Arc<WholeFrame>>,
    /// How far ahead blocks are opened one by one.
    piecemeal_bytes: u64,
    /// A frame that begins sooner than they were is left to that, so that none is opened twice.
    earlier_piecemeal_bytes: u64,
}

impl FrameRoom {
    /// A frame that runs out of room all the same is opened into the heap, and served by requests.
    fn memory_for(&self, file: FileRef, living_bytes: u64) -> Option<Arc<Memory>> {
        let room = rustix::fs::fstatvfs(&self.folder).ok()?;
        let (all_bytes, free_bytes) =
            (room.f_blocks * room.f_frsize, room.f_bavail * room.f_frsize);
        let fits = file.size <= free_bytes.min(all_bytes.saturating_sub(living_bytes));
        fits.then(|| Memory::new(self.folder.as_fd(), file.size).ok())?
    }
}

impl WholeFrames {
    /// For a program's open.
    pub fn take(&self, file: FileRef) -> Option<Arc<WholeFrame>> {
        self.find(file).inspect(|it| it.has_been_opened.store(true, Relaxed))
    }

    fn find(&self, file: FileRef) -> Option<Arc<WholeFrame>> {
        self.living.lock().get(&file)?.upgrade()
    }

    fn is_fast_enough(&self, bytes_per_s: f64) -> bool {
        self.room.lock().as_ref().is_some_and(|it| bytes_per_s >= it.min_bytes_per_s)
    }

    fn begin(&self, blocks: &Arc<Blocks>, file: FileRef, due: Due) -> Option<Arc<WholeFrame>> {
        let mut living = self.living.lock();
        living.retain(|_, it| it.strong_count() > 0);
        let living_bytes = living.keys().map(|it| it.size).sum();
        let memory = self.room.lock().as_ref()?.memory_for(file, living_bytes)?;
        let (openings, has_been_opened, filling) = Default::default();
        let frame = Arc::new(WholeFrame { file, memory, openings, has_been_opened, filling });
        let filling = tokio::spawn(fill(blocks.clone(), Arc::downgrade(&frame), file, due));
        frame.filling.get_or_init(|| AbortOnDropHandle::new(filling));
        living.insert(file, Arc::downgrade(&frame));
        Some(frame)
    }
}

/// The read that needs a block reports any error.
async fn fill(blocks: Arc<Blocks>, frame: Weak<WholeFrame>, file: FileRef, due: Due) {
    let parts = blocks.parts(file, &(0..file.size), due).await;
    let Some((parts, frame)) = parts.ok().zip(frame.upgrade()) else { return };
    let waits = Vec::from_iter(parts.into_iter().filter_map(|(offset, part)| {
        let Part::Entry(IndexEntry { target: Target::Data { id, key }, length }) = part else {
            return None;
        };
        let opening = frame.opening(offset, DataRef { id, key, length });
        blocks.opened.open_when_here(&opening, blocks.swarm.fetch(id, due))
    }));
    drop(frame);
    for wait in waits {
        wait.await.ok();
    }
}

impl WholeFrame {
    pub fn file(&self) -> FileRef {
        self.file
    }

    pub(crate) fn opening(&self, offset: u64, data: DataRef) -> Arc<Opening> {
        let new = || Opening::new(data, self.memory.claim(offset, data.length as usize));
        self.openings.lock().entry(offset).or_insert_with(new).clone()
    }

    /// Copies in what has been read at `offset`, unless that is where it came from. So it is with all
    /// but the bytes that an index holds, and holes.
    pub(crate) fn add(&self, offset: u64, bytes: &Bytes) {
        if let Some(stretch) = self.memory.claim(offset, bytes.len()) {
            stretch.write(bytes);
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.memory.is_full()
    }
}

impl AsFd for WholeFrame {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.memory.as_fd()
    }
}

impl Ahead {
    pub fn begin_pass(&mut self) {
        self.earlier = std::mem::take(&mut self.frames);
        self.earlier_piecemeal_bytes = std::mem::take(&mut self.piecemeal_bytes);
    }

    /// Keeps a stream's frames that are still foreseen, and begins more. It may open blocks
    /// `allowed_bytes` ahead. Returns how much of that is left to open one by one.
    pub fn hold(&mut self, blocks: &Arc<Blocks>, forecast: &Forecast, allowed_bytes: u64) -> u64 {
        let begins = self.is_wanted && blocks.whole.is_fast_enough(forecast.bytes_per_s);
        let has_any = begins || !self.earlier.is_empty();
        let first = has_any.then(|| self.hold_frames(blocks, forecast, begins)).flatten();
        let left_bytes = first.map_or(allowed_bytes, |it| it.min(allowed_bytes));
        self.piecemeal_bytes = self.piecemeal_bytes.max(left_bytes);
        left_bytes
    }

    pub fn end_pass(&mut self) {
        let opened = self.earlier.drain(..).rfind(|it| it.has_been_opened.load(Relaxed));
        self.last_opened = opened.or(self.last_opened.take()).filter(|_| self.is_wanted);
    }

    /// Returns how far ahead its first whole frame is.
    fn hold_frames(
        &mut self,
        blocks: &Arc<Blocks>,
        forecast: &Forecast,
        begins: bool,
    ) -> Option<u64> {
        let lead_bytes = ((forecast.bytes_per_s * LEAD_SECONDS) as u64).min(MAX_LEAD_BYTES);
        let (mut distance, mut first, mut unopened_bytes) = (0, None, 0);
        for Span { file, range } in &forecast.spans {
            if distance > forecast.window_bytes + file.size {
                break;
            }
            // A handle that is open already would not find it.
            let is_open = blocks.open_files.contains(file.root);
            let may_begin = begins
                && !is_open
                && unopened_bytes <= lead_bytes.min(forecast.window_bytes)
                && distance >= self.earlier_piecemeal_bytes
                && *range == (0..file.size)
                && WHOLE_FRAME_BYTES.contains(&file.size);
            let due = || forecast.due(distance + file.size, distance + file.size);
            let begin = || may_begin.then(|| blocks.whole.begin(blocks, *file, due()))?;
            match blocks.whole.find(*file).or_else(begin) {
                Some(frame) => {
                    first.get_or_insert(distance);
                    unopened_bytes += if is_open { 0 } else { file.size };
                    self.frames.push(frame);
                }
                None if first.is_some() => break,
                None => {}
            }
            distance += range.end - range.start;
        }
        first
    }
}
