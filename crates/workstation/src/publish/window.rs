//! How much of the disk unsent bytes may take, and making writers wait for their share.
//!
//! Only a queue that is draining slows anyone. Otherwise writes go on until the disk is full.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_staging::Draft;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::freeing::drafts_to_free;
use crate::Parts;

/// A draft asks for room once for each of these that it writes, so a log or a database seldom waits.
const STRIDE_BYTES: u64 = 1 << 20;

/// The window comes back in about this many steps, and freeing begins when half of them are left.
const STEPS: i64 = 8;
const MIN_STEP_BYTES: i64 = 4 << 20;

/// What the writes that have been let through may still need.
const LAST_BYTES: i64 = 12 << 20;

/// A save this small passes the window, as long as it leaves the journal this much of the disk.
const SMALL_SAVE_BYTES: u64 = 512 << 10;
const LAST_BYTES_FOR_SMALL_SAVES: i64 = 5 << 20;

/// An SMB client gives up on a `write`. So unless it would then fail, it goes ahead after this long.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// And after this long whatever comes of it. One spool crosses a slow link in less.
const MAX_WAIT_ON_FULL_DISK: Duration = Duration::from_secs(600);
/// With nothing sent or archived for this long, the queue is not draining.
const PATIENCE: Duration = Duration::from_secs(30);
/// For a spool that has been let go to leave the disk, on a busy machine.
const FREEING_TIME: Duration = Duration::from_secs(5);
/// Pages are written back in any order, and a disk may give a write into a hole this much more room.
const SCATTERED_WRITE_BYTES: u64 = 2 << 20;
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Window {
    last_progress: Mutex<Option<Instant>>,
    last_wait_online: Mutex<Option<Instant>>,
    spooled_bytes: AtomicU64,
    /// Of the writes that have been let through, and are not yet on the disk.
    admitted_bytes: Arc<AtomicU64>,
    /// Held from looking at the room until taking some.
    admitting: Mutex<()>,
    pub is_filling: Notify,
    /// A part has left its draft a moment before its disk is free.
    pub is_freeing: AtomicBool,
}

/// One write's room on the disk. Keep it until the write has been made.
pub struct Admission {
    admitted_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.admitted_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Window {
    fn reserve(&self, bytes: u64) -> Admission {
        self.admitted_bytes.fetch_add(bytes, Relaxed);
        Admission { admitted_bytes: self.admitted_bytes.clone(), bytes }
    }

    pub fn note_progress(&self) {
        *self.last_progress.lock() = Some(Instant::now());
    }
}

/// All in bytes.
pub(super) struct Room {
    /// How much more may be staged. It is negative if there is too much.
    left: i64,
    step: i64,
    free: i64,
}

impl Room {
    /// Also sets the size of the next spools, and starts the freeing.
    pub fn now(parts: &Parts) -> Self {
        let (staging, window) = (&parts.local.staged.staging, &parts.publisher.window);
        let admitted = window.admitted_bytes.load(Relaxed);
        let disk = rustix::fs::statvfs(&parts.data).ok().filter(|it| it.f_blocks > 0);
        let [free, all] = disk.map_or([u64::MAX; 2], |it| {
            [it.f_bavail, it.f_blocks].map(|blocks| blocks.saturating_mul(it.f_frsize))
        });
        let (staged, cached) = (staging.spooled_bytes(), parts.swarm.cache().usage().bytes);
        if window.spooled_bytes.swap(staged, Relaxed) > staged {
            window.note_progress();
        }
        let (free, staged) = (free.saturating_sub(admitted), staged + admitted);
        let sizes = [free, rushes_disk::bytes_kept_free(all), staged, cached];
        let room = Self::of(sizes.map(|it| it.min(1 << 60) as i64));
        let mut streams = 1;
        if room.is_filling() {
            window.is_filling.notify_one();
            let drafts = parts.local.staged.open_drafts();
            streams = drafts.iter().filter(|it| it.draft.written_bytes() >= STRIDE_BYTES).count();
        }
        // The spools that are still being written cannot be freed, so together they get two steps.
        staging.limit_spools((2 * room.step as u64 / streams.max(2) as u64).max(STRIDE_BYTES));
        room
    }

    /// The cache gives way when less than `kept` is free.
    fn of([free, kept, staged, cached]: [i64; 4]) -> Self {
        let beside_the_cache = free - LAST_BYTES - kept * 5 / 4;
        let in_a_quarter_of_the_cache = (cached / 3 - staged).min(free - kept / 2);
        let in_half_of_what_others_leave = (free - staged) / 2;
        let left = beside_the_cache.max(in_a_quarter_of_the_cache);
        let left = left.max(in_half_of_what_others_leave).min(free - LAST_BYTES);
        Self { left, step: ((staged + left) / STEPS).max(MIN_STEP_BYTES), free }
    }

    /// Early enough for the link never to run dry, but a render that fits is left on the disk.
    pub fn is_filling(&self) -> bool {
        self.left < STEPS / 2 * self.step.min(rushes_staging::MAX_SPOOL_BYTES as i64)
    }

    /// A file's first write may overdraw by a step, so that other saves pass a waiting stream.
    fn admits(&self, written: u64, len: u64) -> bool {
        let overdraft = if written == 0 { self.step } else { 0 };
        (self.left + overdraft > 0 && self.free > LAST_BYTES)
            || (written + len <= SMALL_SAVE_BYTES && self.free > LAST_BYTES_FOR_SMALL_SAVES)
    }
}

/// Waits until a write of `len` bytes may go ahead. No program hears of a write-back that is refused,
/// so that waits for as long as any room may come.
pub(crate) async fn admit(
    parts: &Parts,
    draft: &Draft,
    len: u64,
    is_write_back: bool,
) -> Admission {
    let (window, written) = (&parts.publisher.window, draft.written_bytes());
    let asks = written == 0 || (written - 1) / STRIDE_BYTES != (written + len - 1) / STRIDE_BYTES;
    if !asks && !is_write_back {
        return window.reserve(len);
    }
    let began = Instant::now();
    loop {
        {
            let (_turn, room) = (window.admitting.lock(), Room::now(parts));
            if room.left > 0 {
                // The queue's time to show that it is draining starts when the room runs out.
                window.note_progress();
            }
            let limit = if room.free > LAST_BYTES { MAX_WAIT } else { MAX_WAIT_ON_FULL_DISK };
            if room.admits(draft.written_bytes(), len)
                || began.elapsed() > limit
                || !is_draining(parts, is_write_back)
            {
                return window.reserve(len + if is_write_back { SCATTERED_WRITE_BYTES } else { 0 });
            }
        }
        draft.note_held_up();
        sleep(LOOK_INTERVAL).await;
    }
}

/// An outage of a few seconds does not end that, or a long export would seldom finish.
fn is_draining(parts: &Parts, is_patient: bool) -> bool {
    let (staged, window) = (&parts.local.staged, &parts.publisher.window);
    if parts.hub.is_online() && parts.swarm.store().is_reachable() {
        *window.last_wait_online.lock() = Some(Instant::now());
    }
    let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < PATIENCE);
    let last_progress = parts.swarm.last_new_arrival().max(*window.last_progress.lock());
    let last_online = *window.last_wait_online.lock();
    // In the order that bytes take, so that none is missed between two stages.
    let has_any_to_free = || {
        window.admitted_bytes.load(Relaxed) > 0
            || !drafts_to_free(parts).is_empty()
            || window.is_freeing.load(Relaxed)
            || staged.snapshot_count() > 0
            || staged.staging.is_deleting()
    };
    let may_give_room = match is_patient {
        true => {
            let quiet = last_progress.map_or(Duration::MAX, |it| it.elapsed());
            quiet < FREEING_TIME || (quiet < MAX_WAIT_ON_FULL_DISK && has_any_to_free())
        }
        false => is_recent(last_progress) && has_any_to_free(),
    };
    may_give_room && is_recent(last_online) && !parts.stopped.is_cancelled()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w94_a_small_save_passes_a_window_that_an_outage_has_overdrawn() {
        for free in [40, 10] {
            let room = Room::of([free, 100, 130, 0].map(|mib| mib << 20));
            assert!(room.admits(0, 100_000));
            assert!(!room.admits(130 << 20, 100_000));
        }
    }
}
