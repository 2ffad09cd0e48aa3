//! The room that all of a machine's read-ahead shares.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::FileRef;

/// Opened just ahead of programs: enough blocks to keep several cores busy.
pub const OPENED: Lead = Lead { seconds: 0.015, min_bytes: 8 << 20, max_bytes: 32 << 20 };
/// Opened blocks that programs have read in part: each stream has one.
const PARTLY_READ_BYTES: std::ops::RangeInclusive<u64> = 8 << 20..=16 << 20;
/// Held in memory as it came. What is further ahead waits in the disk cache.
const IN_MEMORY: Lead = Lead { seconds: 0.125, min_bytes: 40 << 20, max_bytes: 208 << 20 };

/// A block takes a round trip, the uplink's queue and its way through the room.
const FAST_ROUND_TRIPS: u32 = 2;
const FAST_SLACK: Duration = Duration::from_millis(40);
/// A long link never makes up the time that it has idled, so it also stays full while the reader
/// stalls for a few round trips. Beside the store, that would only cost memory.
const STALL_ROUND_TRIPS: u32 = 3;
/// A longer round trip earns no more memory.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(20);
const MAX_FAST_BYTES: u64 = 240 << 20;

const START_TIME: Duration = Duration::from_secs(2);
const MAX_STARTS: usize = 1024;
/// Enough to keep a link busy for a program that waits for each file in turn.
const TURNS_AHEAD: usize = 16;

/// Room for what a machine's programs read in so long. A slow stream gains nothing by more, and
/// fresh memory is dear.
pub(crate) struct Lead {
    pub seconds: f64,
    pub min_bytes: u64,
    pub max_bytes: u64,
}

impl Lead {
    pub fn bytes_at(&self, bytes_per_s: f64) -> u64 {
        ((bytes_per_s * self.seconds) as u64).clamp(self.min_bytes, self.max_bytes)
    }
}

/// What a cold stream is led by that is too fast to read its blocks back from the disk.
pub fn fast_window_bytes(bytes_per_s: f64, round_trip: Duration) -> u64 {
    let stall = STALL_ROUND_TRIPS * round_trip.min(USUAL_ROUND_TRIP);
    let time = FAST_ROUND_TRIPS * round_trip + FAST_SLACK + stall;
    MAX_FAST_BYTES.min((bytes_per_s * time.as_secs_f64()) as u64)
}

/// The room in memory for all of a machine's streams, which holds a fast window and a little more.
pub fn in_memory_bytes(bytes_per_s: f64, round_trip: Duration) -> u64 {
    let fast_bytes = fast_window_bytes(bytes_per_s, round_trip.min(USUAL_ROUND_TRIP));
    IN_MEMORY.bytes_at(bytes_per_s).max(fast_bytes + fast_bytes / 8)
}

/// The room for all opened blocks, of which read-ahead has been granted `lead_bytes`. Blocks that
/// wait for a slow disk take theirs from it: opening one again costs far less than losing a copy.
pub fn opened_bytes(lead_bytes: u64, unwritten_bytes: u64) -> u64 {
    let most = OPENED.max_bytes + PARTLY_READ_BYTES.end();
    most.saturating_sub(unwritten_bytes).max(lead_bytes + PARTLY_READ_BYTES.start()).min(most)
}

/// Something scarce, shared in proportion to what each wants when there is too little.
#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Totals>);

#[derive(Default)]
struct Totals {
    wanted: AtomicU64,
    granted: AtomicU64,
}

/// One claimant's part of a [`Pool`], until it is dropped.
pub(crate) struct Claim {
    all: Arc<Totals>,
    wanted: u64,
    granted: u64,
}

#[derive(Default)]
pub(crate) struct Budget {
    pub decoded: Pool,
    pub memory: Pool,
    pub disk: Pool,
    pub starts: Starts,
}

/// The files that have lately been begun. They share one head start, or a program that dips into
/// hundreds would fetch them all.
#[derive(Default)]
pub(crate) struct Starts(Mutex<VecDeque<(Instant, FileRef)>>);

impl Starts {
    pub fn record(&self, now: Instant, file: FileRef) {
        let mut starts = self.0.lock();
        starts.retain(|(_, other)| *other != file);
        starts.truncate(MAX_STARTS - 1);
        starts.push_front((now, file));
    }

    /// The few that were begun just after `file`, in order.
    pub fn after(&self, file: FileRef) -> Vec<FileRef> {
        let starts = self.0.lock();
        let files = starts.iter().rev().map(|(_, other)| *other);
        files.skip_while(|other| *other != file).skip(1).take(TURNS_AHEAD).collect()
    }

    pub fn count(&self, now: Instant) -> usize {
        self.0.lock().iter().take_while(|(at, _)| now - *at < START_TIME).count()
    }
}

impl Pool {
    pub fn claim(&self) -> Claim {
        Claim { all: self.0.clone(), wanted: 0, granted: 0 }
    }

    pub fn granted(&self) -> u64 {
        self.0.granted.load(Relaxed)
    }
}

impl Claim {
    /// Replaces what it wants of `total`, and returns what it may have.
    pub fn ask(&mut self, wanted: u64, total: u64) -> u64 {
        let wanted = wanted.min(total);
        let all_wanted = replace_part(&self.all.wanted, &mut self.wanted, wanted).max(total).max(1);
        let granted = (u128::from(wanted) * u128::from(total) / u128::from(all_wanted)) as u64;
        replace_part(&self.all.granted, &mut self.granted, granted);
        granted
    }
}

/// Returns the new sum.
fn replace_part(sum: &AtomicU64, part: &mut u64, new: u64) -> u64 {
    let change = new.wrapping_sub(std::mem::replace(part, new));
    sum.fetch_add(change, Relaxed).wrapping_add(change)
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.ask(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_stream_on_a_long_link_gets_the_larger_window_and_its_memory() {
        let mib = |bytes_per_s, millis| {
            let round_trip = Duration::from_millis(millis);
            [fast_window_bytes, in_memory_bytes].map(|it| it(bytes_per_s, round_trip) >> 20)
        };
        assert_eq!([mib(2.5e9, 20), mib(2.5e9, 0)], [[240, 270], [95, 208]]);
        assert_eq!([mib(250e6, 20)[1], mib(250e6, 150)[1]], [40, 40]);
    }

    #[test]
    fn claims_are_met_in_full_until_the_pool_runs_short() {
        let pool = Pool::default();
        let (mut player, mut stem) = (pool.claim(), pool.claim());
        assert_eq!((stem.ask(25, 100), player.ask(60, 100)), (25, 60));
        assert_eq!((player.ask(900, 100), stem.ask(25, 100)), (80, 20));
        drop(stem);
        assert_eq!((pool.granted(), player.ask(900, 100), pool.granted()), (80, 100, 100));
    }

    #[test]
    fn d117_a_slow_disk_takes_the_room_of_partly_read_blocks_and_never_a_lead() {
        let mib = |(lead, unwritten): (u64, u64)| opened_bytes(lead << 20, unwritten << 20) >> 20;
        assert_eq!([(8, 0), (8, 20), (8, 48), (32, 48), (60, 0)].map(mib), [48, 28, 16, 40, 48]);
    }
}
