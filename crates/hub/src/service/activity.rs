//! Each office's rates and pulls, worked out from its machines' and the stores' reports. Pure.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use rushes_format::MachineId;
use rushes_hub_api::activity::{Coverage, Flow, Job, MAX_JOBS, Pull, Purpose, Subject, Uplink};
use rushes_hub_api::{Carried, MAX_SILENCE, REPORT_INTERVAL, UplinkTotals};
use rushes_ledger::{DrivePath, FileId};

/// Long enough to even out whole blocks, and short enough to show a link filling.
const RATE_SPAN: Duration = Duration::from_secs(3);
/// A time left that is worked out from less than this jumps about.
const PACE_SPAN: Duration = Duration::from_secs(15);
/// How long a pull is shown as stalled after its machines have fallen silent.
const STALL_MEMORY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Activity {
    offices: HashMap<String, Office>,
    stores: HashMap<MachineId, Store>,
}

#[derive(Default)]
struct Office {
    served: HashMap<MachineId, Counter>,
    jobs: BTreeMap<Subject, SharedJob>,
}

struct Store {
    reported: Instant,
    /// Down and up, by office.
    uplinks: HashMap<String, [Direction; 2]>,
}

#[derive(Default)]
struct Direction {
    carried: Counter,
    capacity_bytes_per_s: Option<u64>,
}

#[derive(Default)]
struct SharedJob {
    total_bytes: u64,
    /// What a machine has covered stays so when it leaves.
    covered: Coverage,
    done: Counter,
    machines: HashMap<MachineId, Instant>,
    pulling_at: Option<Instant>,
    waiting_at: Option<Instant>,
    /// The machines whose last report, however old, had them pulling it.
    pullers: HashSet<MachineId>,
}

/// A job as its office stands with it.
#[derive(Debug, PartialEq)]
pub(super) struct Standing {
    pub subject: Subject,
    pub machines: u64,
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub bytes_per_s: u64,
    pub is_stalled: bool,
}

impl Activity {
    pub fn handle_workstation(
        &mut self,
        now: Instant,
        machine: MachineId,
        office: &str,
        served_bytes_total: u64,
        jobs: Vec<Job>,
    ) {
        let office = self.offices.entry(office.into()).or_default();
        office.served.entry(machine).or_default().record(now, served_bytes_total, RATE_SPAN);
        office.jobs.retain(|subject, job| {
            // Whoever carries out a warm order speaks for the machine that it stands in for.
            if job.pullers.remove(&machine) && subject.purpose == Purpose::Warming {
                job.pullers.clear();
            }
            job.done.is_current(now) || job.is_pull(now)
        });
        for job in jobs.into_iter().take(MAX_JOBS) {
            let shared = office.jobs.entry(job.subject).or_default();
            // While a sequence grows, the machine that has listed it last knows best.
            if job.total_bytes > shared.total_bytes || shared.is_only_on(now, machine) {
                shared.resize(job.total_bytes);
            }
            if job.total_bytes == shared.total_bytes {
                shared.covered.join(&job.covered);
            }
            shared.done.record(now, shared.covered.done_bytes(shared.total_bytes), PACE_SPAN);
            shared.machines.insert(machine, now);
            shared.pulling_at = job.is_pulling.then_some(now).or(shared.pulling_at);
            shared.waiting_at = job.is_waiting.then_some(now).or(shared.waiting_at);
            shared.pullers.extend(job.is_pulling.then_some(machine));
        }
    }

    pub fn forget(&mut self, machine: MachineId) {
        self.offices.values_mut().for_each(|office| drop(office.served.remove(&machine)));
    }

    pub fn handle_store(
        &mut self,
        now: Instant,
        store: MachineId,
        uplinks: BTreeMap<String, UplinkTotals>,
    ) {
        let earlier = self.stores.remove(&store);
        let mut earlier = earlier.map(|store| store.uplinks).unwrap_or_default();
        let update = |(office, UplinkTotals { down, up })| {
            let mut directions = earlier.remove(&office).unwrap_or_default();
            directions.iter_mut().zip([down, up]).for_each(|(it, carried)| it.record(now, carried));
            (office, directions)
        };
        let uplinks = uplinks.into_iter().map(update).collect();
        self.stores.insert(store, Store { reported: now, uplinks });
    }

    pub fn uplink(&self, now: Instant, office: &str) -> Option<Uplink> {
        let answering = || self.stores.values().filter(|store| is_recent(now, store.reported));
        let flow = |way: usize| {
            let shares = || answering().filter_map(|store| Some(&store.uplinks.get(office)?[way]));
            let rates = shares().map(|share| share.carried.rate(now));
            let bytes_per_s = rates.fold(0, u64::saturating_add);
            let capacity = shares().filter_map(|share| share.capacity_bytes_per_s).max();
            Flow { bytes_per_s, capacity_bytes_per_s: capacity.map(|it| it.max(bytes_per_s)) }
        };
        answering().next().map(|_| Uplink { down: flow(0), up: flow(1) })
    }

    pub fn served_bytes_per_s(&self, now: Instant, office: &str) -> u64 {
        let counters = self.offices.get(office).into_iter().flat_map(|it| it.served.values());
        counters.map(|counter| counter.rate(now)).fold(0, u64::saturating_add)
    }

    /// The jobs that are waiting for the uplink, fastest first.
    pub fn pulls(&self, now: Instant, office: &str) -> Vec<Standing> {
        let jobs = self.offices.get(office).into_iter().flat_map(|office| &office.jobs);
        let pulling = jobs.filter(|(_, job)| job.is_pull(now));
        let is_idle = self.uplink(now, office).is_none_or(|uplink| uplink.down.bytes_per_s == 0);
        let describe = |(subject, job): (&Subject, &SharedJob)| Standing {
            subject: subject.clone(),
            machines: job.machines.values().filter(|at| is_recent(now, **at)).count() as u64,
            done_bytes: job.covered.done_bytes(job.total_bytes),
            total_bytes: job.total_bytes,
            bytes_per_s: if job.done.has_stopped(now) { 0 } else { job.done.rate(now) },
            is_stalled: !job.done.is_current(now) || (is_idle && job.waits_in_vain(now)),
        };
        let mut pulls: Vec<_> = pulling
            .map(describe)
            .filter(|pull| pull.done_bytes < pull.total_bytes.max(1))
            .collect();
        pulls.sort_by_key(|pull| std::cmp::Reverse(pull.bytes_per_s));
        pulls
    }
}

impl Standing {
    /// `path_of` gives nothing for what the asker may not see.
    pub fn seen_through(self, path_of: impl Fn(FileId) -> Option<DrivePath>) -> Option<Pull> {
        let Self { subject, machines, done_bytes, total_bytes, bytes_per_s, is_stalled } = self;
        let Subject { purpose, scope, files } = subject;
        let mut path = path_of(scope)?;
        path.0.extend(files);
        Some(Pull {
            scope,
            path,
            purpose,
            machines,
            done_bytes,
            total_bytes,
            bytes_per_s,
            is_stalled,
        })
    }
}

impl SharedJob {
    fn is_pull(&self, now: Instant) -> bool {
        let memory = if self.pullers.is_empty() { MAX_SILENCE } else { STALL_MEMORY };
        self.pulling_at.is_some_and(|at| now.saturating_duration_since(at) <= memory)
    }

    fn waits_in_vain(&self, now: Instant) -> bool {
        self.done.has_stopped(now) && self.waiting_at.is_some_and(|at| is_recent(now, at))
    }

    fn is_only_on(&self, now: Instant, machine: MachineId) -> bool {
        self.machines.iter().all(|(other, at)| *other == machine || !is_recent(now, *at))
    }

    fn resize(&mut self, total_bytes: u64) {
        if std::mem::replace(&mut self.total_bytes, total_bytes) != total_bytes {
            self.covered = Coverage::default();
        }
    }
}

impl Direction {
    fn record(&mut self, now: Instant, carried: Carried) {
        self.carried.record(now, carried.bytes_total, RATE_SPAN);
        self.capacity_bytes_per_s = carried.capacity_bytes_per_s;
    }
}

fn is_recent(now: Instant, then: Instant) -> bool {
    now.saturating_duration_since(then) <= MAX_SILENCE
}

/// Recent readings of a running total, oldest first.
#[derive(Default)]
struct Counter(VecDeque<(Instant, u64)>);

impl Counter {
    fn record(&mut self, now: Instant, total: u64, span: Duration) {
        // A total falls when its machine restarts, and after a silence the old pace says nothing.
        if !self.is_current(now) || self.0.back().is_some_and(|(_, last)| total < *last) {
            self.0.clear();
        }
        // A crowd reports one job many times a second, and only the latest of those need be kept.
        let before_last = self.0.iter().rev().nth(1);
        if before_last.is_some_and(|(at, _)| now - *at < REPORT_INTERVAL) {
            self.0.pop_back();
        }
        self.0.push_back((now, total));
        while self.0.get(1).is_some_and(|(at, _)| now - *at >= span) {
            self.0.pop_front();
        }
    }

    fn is_current(&self, now: Instant) -> bool {
        self.0.back().is_some_and(|(at, _)| is_recent(now, *at))
    }

    /// Its pace of a while ago then says nothing of when it will end.
    fn has_stopped(&self, now: Instant) -> bool {
        let unchanged = |(at, total): &(Instant, u64)| {
            !is_recent(now, *at) && self.0.back().is_some_and(|(_, last)| last == total)
        };
        self.0.iter().any(unchanged)
    }

    fn rate(&self, now: Instant) -> u64 {
        let ends = self.0.front().zip(self.0.back()).filter(|_| self.is_current(now));
        let ends = ends.filter(|(first, last)| last.0 - first.0 >= REPORT_INTERVAL / 2);
        ends.map_or(0, |(first, last)| {
            ((last.1 - first.1) as f64 / (last.0 - first.0).as_secs_f64()) as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const TOTAL: u64 = 2048 * 1000;
    const SECOND: Duration = Duration::from_secs(1);

    fn job(bytes: Range<u64>, is_pulling: bool) -> Vec<Job> {
        let subject = Subject { purpose: Purpose::Reading, scope: FileId::ROOT, files: None };
        let covered = Coverage::of(TOTAL, |byte| bytes.contains(&byte));
        vec![Job { subject, total_bytes: TOTAL, covered, is_pulling, is_waiting: false }]
    }

    #[test]
    fn a_crowd_counts_each_byte_once_and_keeps_what_a_leaver_had_read() {
        let (mut activity, start) = (Activity::default(), Instant::now());
        for second in 0..=10 {
            let (now, read) = (start + SECOND * second, u64::from(second) * 10_000);
            for machine in 1..=80 {
                activity.handle_workstation(now, MachineId(machine), "soho", 0, job(0..read, true));
            }
            if second == 0 {
                let end = job(TOTAL / 2..TOTAL, false);
                activity.handle_workstation(now, MachineId(99), "soho", 0, end);
            }
        }
        let now = start + SECOND * 10;
        let [pull] = &activity.pulls(now, "soho")[..] else { panic!("one pull") };
        assert_eq!((pull.machines, pull.done_bytes), (80, TOTAL / 2 + 100_000));
        assert_eq!(activity.pulls(now, "leith"), []);
        let later = now + MAX_SILENCE + SECOND;
        assert!(!pull.is_stalled && activity.pulls(later, "soho")[0].is_stalled);
        assert_eq!(activity.pulls(later + STALL_MEMORY, "soho"), []);
        (1..=80).for_each(|it| {
            activity.handle_workstation(later, MachineId(it), "soho", 0, Vec::new())
        });
        assert_eq!(activity.pulls(later, "soho"), []);
    }

    #[test]
    fn t26_a_read_that_has_stopped_has_no_time_left() {
        let (mut activity, start) = (Activity::default(), Instant::now());
        let rates = Vec::from_iter((0..=9).map(|second| {
            let (now, read) = (start + SECOND * second, u64::from(second.min(5)) * 10_000);
            activity.handle_workstation(now, MachineId(1), "soho", 0, job(0..read, true));
            activity.pulls(now, "soho")[0].bytes_per_s
        }));
        assert_eq!([rates[5], rates[9]], [10_000, 0]);
    }

    #[test]
    fn what_an_office_feeds_itself_is_no_pull() {
        let (mut activity, now) = (Activity::default(), Instant::now());
        activity.handle_workstation(now, MachineId(1), "soho", 0, job(0..5000, false));
        assert_eq!(activity.pulls(now, "soho"), []);
    }

    #[test]
    fn a_steady_flow_has_a_steady_rate_until_its_store_falls_silent() {
        let (mut activity, start) = (Activity::default(), Instant::now());
        let mut rates = Vec::new();
        // A report is late, one is missed, and then the store restarts.
        for (millis, bytes_total) in [(0, 0), (1500, 150), (2000, 200), (4000, 400), (5000, 7)] {
            let (now, up) = (start + SECOND * millis / 1000, Carried::default());
            let down = Carried { bytes_total, capacity_bytes_per_s: Some(200) };
            activity.handle_store(
                now,
                MachineId(1),
                [("soho".into(), UplinkTotals { down, up })].into(),
            );
            rates.push(activity.uplink(now, "soho").unwrap().down.percent_full().unwrap());
        }
        assert_eq!(rates, [0, 50, 50, 50, 0]);
        assert_eq!(activity.uplink(start + SECOND * 9, "soho"), None);
    }
}
