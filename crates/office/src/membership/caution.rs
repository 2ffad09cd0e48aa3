//! Makes an office slower to convict while its verdicts keep proving wrong.
//!
//! A machine that is wrongly given up comes back as a stranger. It dials its peers afresh, and it and
//! they tell each other of all their copies again. On busy processors, that work has more machines
//! given up. Suspects are passed over at once in any case, so a later verdict costs little.

use std::collections::BTreeMap;
use std::time::Duration;

use rushes_format::MachineId;

use crate::Member;

/// A machine that is reborn this soon after its verdict was only late.
const QUICK_RETURN: Duration = Duration::from_secs(5);
const HALF_LIFE: Duration = Duration::from_secs(30);
/// So many may be chance: a cable that was moved, or a laptop's lid.
const EXCUSED_MISTAKES: f64 = 3.0;
const MAX_FACTOR: u32 = 6;

#[derive(Default)]
pub(super) struct Caution {
    convicted_at: BTreeMap<MachineId, Duration>,
    /// A fading count, as it was at `counted_at`.
    mistakes: f64,
    counted_at: Duration,
}

impl Caution {
    pub fn handle_verdict(&mut self, machine: MachineId, now: Duration) {
        self.convicted_at.retain(|_, at| now < *at + QUICK_RETURN);
        self.convicted_at.insert(machine, now);
    }

    /// A restart takes its generation from the clock, and a rebirth adds one.
    pub fn handle_renewal(&mut self, old: &Member, new: &Member, now: Duration) {
        let is_quick = self.convicted_at.remove(&old.id).is_some_and(|at| now < at + QUICK_RETURN);
        if is_quick && new.generation == old.generation.saturating_add(1) {
            let most = EXCUSED_MISTAKES + f64::from(2 * MAX_FACTOR);
            (self.mistakes, self.counted_at) = (most.min(self.mistakes(now) + 1.0), now);
        }
    }

    /// How many times longer than usual a suspect is given.
    pub fn factor(&self, now: Duration) -> u32 {
        MAX_FACTOR.min(1 + (self.mistakes(now) - EXCUSED_MISTAKES).max(0.0) as u32)
    }

    fn mistakes(&self, now: Duration) -> f64 {
        self.mistakes * 0.5f64.powf(now.saturating_sub(self.counted_at).div_duration_f64(HALF_LIFE))
    }
}
