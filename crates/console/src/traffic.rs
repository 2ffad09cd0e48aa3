//! Each office's recent traffic, worked out from its machines' running totals.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::{HubClient, MachineStatus, REPORT_INTERVAL, Report};

/// The length of a plot.
pub const SAMPLES: usize = 90;
pub const SAMPLE_INTERVAL: Duration = REPORT_INTERVAL;
/// A machine that has not reported for this long is taken to be sending nothing.
const MAX_REPORT_AGE: Duration = REPORT_INTERVAL.saturating_mul(3);

/// In bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    /// Into the office, over its uplink.
    pub pulled: f64,
    /// Between the office's machines.
    pub served: f64,
}

#[derive(Default)]
pub struct Traffic(Mutex<State>);

#[derive(Default)]
struct State {
    machines: HashMap<MachineId, Reading>,
    offices: BTreeMap<String, VecDeque<Rates>>,
}

/// A machine's latest report, and its rates since the one before.
struct Reading {
    reported: Instant,
    report: Report,
    rates: Rates,
}

impl Traffic {
    pub async fn keep_sampling(&self, hub: &HubClient) {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        loop {
            ticks.tick().await;
            // With the hub away nothing is known, and the plots stand still.
            if let Ok(machines) = hub.machines().await {
                self.sample(&machines, Instant::now());
            }
        }
    }

    /// Oldest first.
    pub fn of(&self, office: &str) -> Vec<Rates> {
        self.0.lock().offices.get(office).into_iter().flatten().copied().collect()
    }

    fn sample(&self, machines: &[MachineStatus], now: Instant) {
        let state = &mut *self.0.lock();
        let mut earlier = std::mem::take(&mut state.machines);
        let mut sums = BTreeMap::<&str, Rates>::new();
        for machine in machines {
            let Some(office) = &machine.member.office else { continue };
            let sum = sums.entry(office).or_default();
            let age = Duration::from_millis(machine.report_age_ms);
            let Some(report) = machine.report.as_ref().filter(|_| age <= MAX_REPORT_AGE) else {
                continue;
            };
            let reported = now.checked_sub(age).unwrap_or(now);
            let reading = Reading::after(earlier.remove(&machine.member.id), reported, report);
            sum.pulled += reading.rates.pulled;
            sum.served += reading.rates.served;
            state.machines.insert(machine.member.id, reading);
        }
        state.offices.retain(|office, _| sums.contains_key(office.as_str()));
        for (office, rates) in sums {
            let history = state.offices.entry(office.into()).or_default();
            history.push_back(rates);
            history.drain(..history.len().saturating_sub(SAMPLES));
        }
    }
}

impl Reading {
    /// Rates come from the times of the reports themselves. Samples and reports drift against
    /// each other, so dividing by the time between samples would plot gaps and double peaks.
    fn after(earlier: Option<Self>, reported: Instant, report: &Report) -> Self {
        let mut rates = Rates::default();
        if let Some(earlier) = earlier {
            let elapsed = reported.saturating_duration_since(earlier.reported);
            if elapsed < REPORT_INTERVAL / 4 {
                return earlier;
            }
            // A total falls only when the machine restarts.
            let rate = |total: fn(&Report) -> u64| {
                total(report).saturating_sub(total(&earlier.report)) as f64 / elapsed.as_secs_f64()
            };
            rates.pulled = rate(|report| report.pulled_bytes_total);
            rates.served = rate(|report| report.served_bytes_total);
        }
        Self { reported, report: report.clone(), rates }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_flow_plots_flat_whether_a_report_is_seen_twice_or_missed() {
        let start = Instant::now();
        let mut reading = None;
        let mut rates = Vec::new();
        for seconds in [0, 2, 2, 6, 8] {
            let report = Report { pulled_bytes_total: 100 * seconds, ..Report::default() };
            let next = Reading::after(reading, start + Duration::from_secs(seconds), &report);
            rates.push(next.rates.pulled);
            reading = Some(next);
        }
        assert_eq!(rates, [0.0, 100.0, 100.0, 100.0, 100.0]);
    }
}
