//! What all of a machine's searches have learnt of their peers.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_wire::Gate;
use tokio::sync::Notify;

use crate::Swarm;
use crate::rules::scrambles::Scrambles;
use crate::rules::search::{MIN_WITNESSES, SLOW_SILENCE, is_own_fault};

/// Enough to fill a port. More would only slow the block that a program needs first, so there are
/// more only while blocks come promptly.
const PATIENT_GETS_AT_ONCE: RangeInclusive<usize> = 6..=24;
const PROMPT_TRANSFER: Duration = Duration::from_millis(8);

/// How long a keeper that was overdue is not asked. One that can receive but hardly send would go on
/// pulling blocks that somebody else must then pull again.
const PASS_OVER_TIME: Duration = Duration::from_secs(5);

/// A smaller block's time says more of the round trip than of the rate.
pub(crate) const MIN_TIMED_BYTES: usize = 128 << 10;
/// Transfers that take this many times the best seen have a queue in their way.
const CONGESTED_FACTOR: f64 = 5.0;
const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A full LAN drops packets, and TCP's pauses after that are no fault of the peer's.
const FULL_LAN_PATIENCE: u32 = 4;
/// How long one slow transfer is evidence of a slow LAN.
const WITNESS_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Pace {
    /// In seconds a byte: the least seen, and a moving average.
    best: Option<f64>,
    lately: f64,
    reported_at: Option<Instant>,
    /// Peers that were slow though not silent: when, and how long they had taken.
    witnesses: HashMap<MachineId, (Instant, Duration)>,
}

pub(crate) struct Transfers {
    pub patient_turns: Gate,
    /// Read-ahead looks at its peers seldom, and all of it should turn from a lost one together.
    pub has_new_overdue: Notify,
    pub scrambles: Mutex<Scrambles>,
    /// Each may cost the uplink a second copy, so they are rationed in the same way.
    pub stand_ins: Mutex<Scrambles>,
    /// A moving average of how long a `Get` takes.
    usual_micros: AtomicU64,
    pace: Mutex<Pace>,
    overdue_at: Mutex<HashMap<MachineId, Instant>>,
    unheard_since: Mutex<Option<Instant>>,
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            patient_turns: Gate::new(*PATIENT_GETS_AT_ONCE.start()),
            has_new_overdue: Notify::new(),
            scrambles: Mutex::default(),
            stand_ins: Mutex::default(),
            usual_micros: AtomicU64::new(0),
            pace: Mutex::default(),
            overdue_at: Mutex::default(),
            unheard_since: Mutex::default(),
        }
    }
}

impl Transfers {
    /// How long a `Get` takes now. The average alone would learn of a full LAN too late, because
    /// only finished transfers feed it.
    pub fn usual(&self) -> Duration {
        self.average().max(self.witnessed().unwrap_or_default())
    }

    /// How many times longer than usual a peer may be silent before it is replaced.
    pub fn patience(&self) -> u32 {
        self.witnessed().map_or(1, |_| FULL_LAN_PATIENCE)
    }

    /// How slow several sources have lately been, if several have.
    fn witnessed(&self) -> Option<Duration> {
        let mut pace = self.pace.lock();
        pace.witnesses.retain(|_, (at, _)| at.elapsed() < WITNESS_TIME);
        let mut times: Vec<Duration> = pace.witnesses.values().map(|(_, took)| *took).collect();
        times.sort();
        times.into_iter().rev().nth(MIN_WITNESSES - 1)
    }

    fn average(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    pub fn record(&self, took: Duration) {
        self.usual_micros.store(((self.average() * 7 + took) / 8).as_micros() as u64, Relaxed);
    }

    pub fn pass_over(&self, peer: MachineId) {
        if self.overdue_at.lock().insert(peer, Instant::now()).is_none() {
            self.has_new_overdue.notify_waiters();
        }
    }

    pub fn forgive(&self, peer: MachineId) {
        self.overdue_at.lock().remove(&peer);
    }

    pub fn forgive_all(&self) {
        self.overdue_at.lock().clear();
        self.handle_heard();
    }

    /// Hardly anyone has answered a canvass. Returns since when that has been so.
    pub fn handle_unheard(&self) -> Instant {
        *self.unheard_since.lock().get_or_insert_with(Instant::now)
    }

    pub fn handle_heard(&self) {
        *self.unheard_since.lock() = None;
    }
}

impl Swarm {
    /// `took` leaves out any wait for a turn.
    pub(crate) fn time_transfer(&self, bytes: usize, took: Duration) {
        if bytes >= MIN_TIMED_BYTES {
            self.0.transfers.patient_turns.resize(|room| gets_at_once(room, took));
            let mut pace = self.0.transfers.pace.lock();
            let this = took.as_secs_f64() / bytes as f64;
            let best = *pace.best.get_or_insert(this);
            (pace.best, pace.lately) = (Some(best.min(this)), (3.0 * pace.lately + this) / 4.0);
            if pace.lately > CONGESTED_FACTOR * best {
                self.report_congestion(&mut pace);
            }
        }
    }

    /// A peer that answers probes is taking far longer than usual to send a block.
    pub(crate) fn handle_slow_source(&self, peer: MachineId, taken: Duration) {
        if !self.0.office.roster().is_slow(peer) {
            let mut pace = self.0.transfers.pace.lock();
            pace.witnesses.insert(peer, (Instant::now(), taken));
            self.report_congestion(&mut pace);
        }
    }

    fn report_congestion(&self, pace: &mut Pace) {
        if pace.reported_at.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL) {
            pace.reported_at = Some(Instant::now());
            self.0.office.report_slow_transfers();
        }
    }

    /// The keepers that this machine does not count on for now.
    pub(crate) fn passed_over(&self) -> Vec<MachineId> {
        let mut overdue_at = self.0.transfers.overdue_at.lock();
        overdue_at.retain(|_, at| at.elapsed() < PASS_OVER_TIME);
        let peer_count = self.0.office.roster().members().len().saturating_sub(1);
        if is_own_fault(overdue_at.len(), peer_count) {
            return Vec::new();
        }
        overdue_at.keys().copied().collect()
    }

    /// Those of them that would not send a block now. The others are passed over only as keepers.
    pub(crate) fn still_failing(&self) -> Vec<MachineId> {
        let (links, roster, mut peers) =
            (&self.0.links, self.0.office.roster(), self.passed_over());
        peers.retain(|&peer| {
            roster.member(peer).is_none()
                || roster.suspects().contains(&peer)
                || links.silence(peer, None).max(links.lag(peer, false)) > SLOW_SILENCE
        });
        peers
    }
}

fn gets_at_once(so_far: usize, latest_took: Duration) -> usize {
    let wanted = if latest_took < PROMPT_TRANSFER { so_far + 1 } else { so_far - 1 };
    wanted.clamp(*PATIENT_GETS_AT_ONCE.start(), *PATIENT_GETS_AT_ONCE.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_port_is_asked_for_more_blocks_at_once() {
        let settled = |block_time: Duration| {
            (0..100).fold(12, |count, _| gets_at_once(count, block_time * count as u32))
        };
        assert_eq!([8000, 80].map(Duration::from_micros).map(settled), [6, 24]);
    }
}
