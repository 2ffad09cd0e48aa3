//! What the console remembers between pages: each office's recent rates, and each machine's last
//! report, which a new leader has not heard.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_format::MachineId;
use rushes_hub_api::activity::OfficeActivity;
use rushes_hub_api::{HubClient, HubError, MAX_SILENCE, MachineStatus, Report};
use tokio::time::{MissedTickBehavior, timeout};

/// The length of a plot.
pub const SAMPLES: usize = 90;
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// In bytes a second, where they are known.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    pub down: Option<u64>,
    pub up: Option<u64>,
    /// Between the office's machines.
    pub served: Option<u64>,
}

#[derive(Default)]
pub struct Watch {
    rates: Mutex<BTreeMap<String, VecDeque<Rates>>>,
    reports: Mutex<HashMap<MachineId, LastReport>>,
}

struct LastReport {
    report: Report,
    made: Instant,
    was_online: bool,
}

impl Watch {
    pub async fn keep_sampling(&self, hub: &HubClient) {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let asking = async { tokio::join!(hub.activity(), self.machines(hub)).0 };
            match timeout(SAMPLE_INTERVAL, asking).await {
                Ok(Ok(offices)) => self.sample(offices),
                _ => self.rates.lock().values_mut().for_each(|it| push(it, Rates::default())),
            }
        }
    }

    /// Oldest first.
    pub fn rates(&self, office: &str) -> Vec<Rates> {
        self.rates.lock().get(office).into_iter().flatten().copied().collect()
    }

    /// For studio admins, whom the caller must check.
    pub async fn machines(&self, hub: &HubClient) -> Result<Vec<MachineStatus>, HubError> {
        let mut machines = hub.machines().await?;
        self.recall(Instant::now(), &mut machines);
        Ok(machines)
    }

    fn recall(&self, now: Instant, machines: &mut [MachineStatus]) {
        let mut reports = self.reports.lock();
        for machine in machines {
            let age = Duration::from_millis(machine.report_age_ms);
            let told = machine.report.clone().zip(now.checked_sub(age));
            // Two accounts of one report differ a little in its age.
            let is_later = |last: &&LastReport| {
                told.as_ref().is_none_or(|(_, made)| last.made > *made + SAMPLE_INTERVAL)
            };
            if let Some(last) = reports.get(&machine.member.id).filter(is_later) {
                let age = now.saturating_duration_since(last.made);
                machine.report = Some(last.report.clone());
                machine.report_age_ms = age.as_millis() as u64;
                machine.online = last.was_online && age <= MAX_SILENCE;
            } else if let Some((report, made)) = told {
                let last = LastReport { report, made, was_online: machine.online };
                reports.insert(machine.member.id, last);
            }
        }
    }

    fn sample(&self, offices: Vec<OfficeActivity>) {
        let mut rates = self.rates.lock();
        let mut earlier = std::mem::take(&mut *rates);
        for OfficeActivity { office, is_heard, uplink, served_bytes_per_s, .. } in offices {
            let mut history = earlier.remove(&office).unwrap_or_default();
            let uplink = uplink.filter(|_| is_heard);
            let (down, up) = uplink.map(|it| (it.down.bytes_per_s, it.up.bytes_per_s)).unzip();
            push(&mut history, Rates { down, up, served: is_heard.then_some(served_bytes_per_s) });
            rates.insert(office, history);
        }
    }
}

fn push(history: &mut VecDeque<Rates>, rates: Rates) {
    history.push_back(rates);
    history.drain(..history.len().saturating_sub(SAMPLES));
}
