//! `fleet sum`: how long the morning took, and where its time went.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};

use super::copies;
use super::gauges::CORE_STATES;
use super::record::{Day, Gauges, Machine, Record, Role};
use crate::bench::Report;

const WORST_SHOWN: usize = 5;

pub fn run(as_json: bool) -> Result<()> {
    let (mut machines, mut servers, mut written) = (Vec::new(), Vec::new(), Vec::new());
    let (mut floors, mut right_saves) = (Vec::new(), HashSet::new());
    for record in serde_json::Deserializer::from_reader(std::io::stdin().lock()).into_iter() {
        match record? {
            Record::Written(it) => written.push(it),
            Record::Floor(it) => floors.push(it),
            Record::Server(it) => servers.push(it),
            Record::Machine(it) => machines.push(it),
            Record::RightSaves(it) => right_saves.extend(it),
        }
    }
    let days = || machines.iter().flat_map(|machine| &machine.desks);
    let room = Room::new(&machines).context("no reader read a frame")?;
    // The fastest stream gives the strictest floor.
    let rate = floors.iter().copied().reduce(f64::max).context("no floor was measured")?;
    let mut report = Report::default();
    report.add("workstations", days().count());
    report.add("plain_streams_bytes_per_second", &floors);
    room.add_totals(&mut report, &machines, &servers, rate);

    let hashes = || written.iter().flat_map(|it| &it.picture_hashes);
    report.add("frames_alike", hashes().count() - HashSet::<&u64>::from_iter(hashes()).len());
    let saves = || days().flat_map(|day| &day.saves);
    report.add("saves", saves().count());
    let lost = Vec::from_iter(saves().filter(|(name, _)| !right_saves.contains(name)));
    report.add("lost_saves", lost.len());
    lost.iter().take(WORST_SHOWN).for_each(|(name, _)| report.fail(format!("{name} is lost")));
    for day in days() {
        day.failures.iter().for_each(|failure| report.fail(format!("{}: {failure}", day.name)));
    }

    let mut times = Report::default();
    spread(&mut times, "writers_done", written.iter().map(|it| it.seconds));
    spread(&mut times, "workstations_ready_at", days().map(|day| day.ready_at));
    room.add_times(&mut times, &machines);
    spread(&mut times, "save", saves().map(|(_, seconds)| *seconds));
    spread(&mut times, "commit", days().flat_map(|day| day.commit_seconds.iter().copied()));
    let absences = days().flat_map(|day| &day.absences);
    spread(&mut times, "return", absences.map(|absence| absence.back_at - absence.due_at));
    let repairs = copies::repairs(machines.iter().flat_map(|it| it.copies.clone()).collect());
    spread(&mut times, "first_three_copies", repairs.first_seconds);
    spread(&mut times, "three_copies_again", repairs.seconds);
    report.add("sampled_blocks", repairs.blocks);
    report.add("never_repaired", repairs.never_repaired);
    report.add("lost_every_kept_copy", repairs.lost_every_copy);
    report.add("short_of_copies_at_the_end", repairs.short_at_the_end);
    report.add_section("seconds: count, half, 90%, 99%, all", times);

    let mut groups = BTreeMap::<String, Vec<&Gauges>>::new();
    for machine in &machines {
        let group = format!("{:?} machines of {}", machine.role, machine.office);
        groups.entry(group).or_default().push(&machine.gauges);
    }
    groups.extend(servers.iter().map(|server| (server.name.clone(), vec![server])));
    for (name, group) in groups {
        report.add_section(&name, usage(&group, room.most_done_at()));
    }
    room.add_last(&mut report);
    report.print_figures(as_json)
}

fn quantile(values: impl IntoIterator<Item = f32>, fraction: f64) -> f32 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f32::total_cmp);
    let rank = (fraction * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f32::NAN)
}

fn spread(report: &mut Report, name: &str, values: impl IntoIterator<Item = f32>) {
    let values = Vec::from_iter(values);
    let at = |fraction| quantile(values.iter().copied(), fraction);
    report.add(name, (values.len(), at(0.5), at(0.9), at(0.99), at(1.0)));
}

/// Shares of these machines' cores and time, from the start until `end`.
fn usage(group: &[&Gauges], end: f32) -> Report {
    let sum = |name: &str| group.iter().map(|it| it.rise(name, end)).sum::<f64>();
    let (mut report, all) = (Report::default(), CORE_STATES.map(sum).iter().sum::<f64>());
    report.add("machines_and_cores", (group.len(), group.iter().map(|it| it.cores).sum::<usize>()));
    for name in ["nodes_cpu", "lab_cpu"].into_iter().chain(CORE_STATES) {
        report.add(&format!("{name}_percent"), 100.0 * sum(name) / all);
    }
    let busy = |it: &&Gauges| {
        let all: f64 = CORE_STATES.iter().map(|state| it.rise(state, end)).sum();
        (100.0 - 100.0 * (it.rise("idle", end) + it.rise("iowait", end)) / all) as f32
    };
    spread(&mut report, "busy_percent", group.iter().map(busy));
    let machine_seconds = f64::from(end) * group.len() as f64;
    for name in ["stalled_on_cpu", "stalled_on_io", "stalled_on_memory"] {
        report.add(&format!("{name}_percent_of_time"), 100.0 * sum(name) / machine_seconds);
    }
    for name in ["wire_received_bytes_total", "wire_sent_bytes_total"] {
        report.add(&name.replace("total", "per_second"), sum(name) / machine_seconds);
    }
    let largest_at = |share: f32| {
        let each = group.iter().filter_map(|it| it.until("largest_node_mib", end * share).last());
        quantile(each.copied(), 1.0)
    };
    report.add(
        "largest_node_mib_at_0_5_25_50_100_percent",
        [0.0, 0.05, 0.25, 0.5, 1.0].map(largest_at),
    );
    report
}

/// The readers who never left.
struct Room<'a> {
    /// The last to finish comes first.
    readers: Vec<(&'a Day, &'a Gauges)>,
    /// When each frame was first read whole, by anyone.
    first_read_at: Vec<f32>,
}

fn done_at(day: &Day) -> f32 {
    day.reading.frames.last().map_or(f32::INFINITY, |frame| frame.2)
}

fn with_role(machines: &[Machine], role: Role) -> impl Iterator<Item = (&Day, &Gauges)> {
    let machines = machines.iter().filter(move |machine| machine.role == role);
    machines.flat_map(|machine| machine.desks.iter().map(|day| (day, &machine.gauges)))
}

impl<'a> Room<'a> {
    fn new(machines: &'a [Machine]) -> Option<Self> {
        let mut readers = Vec::from_iter(with_role(machines, Role::Reader));
        let frames = readers.iter().map(|it| it.0.reading.frames.len()).max().filter(|n| *n > 0)?;
        let mut first_read_at = vec![f32::INFINITY; frames];
        for (frame, _, end) in readers.iter().flat_map(|(day, _)| &day.reading.frames) {
            let first = first_read_at.get_mut(*frame as usize)?;
            *first = first.min(*end);
        }
        readers.retain(|(day, _)| day.absences.is_empty());
        readers.sort_by(|a, b| done_at(b.0).total_cmp(&done_at(a.0)));
        (!readers.is_empty()).then_some(Room { readers, first_read_at })
    }

    fn days(&self) -> impl Iterator<Item = &'a Day> {
        self.readers.iter().map(|(day, _)| *day)
    }

    fn most_done_at(&self) -> f32 {
        quantile(self.days().map(done_at), 0.9)
    }

    fn first_read_at(&self, frame: u32) -> f32 {
        self.first_read_at.get(frame as usize).copied().unwrap_or(f32::INFINITY)
    }

    fn add_totals(&self, report: &mut Report, all: &[Machine], servers: &[Gauges], rate: f64) {
        let bytes = self.days().map(|day| day.reading.bytes).max().unwrap_or_default() as f64;
        let has_all_finished = self.days().all(|day| day.failures.is_empty());
        let slowest = if has_all_finished { done_at(self.readers[0].0) } else { f32::INFINITY };
        let floor = bytes / rate;
        let sent =
            |end| servers.iter().map(|it| it.rise("store_sent_bytes_total", end)).sum::<f64>();
        report.add("readers_who_stayed", self.readers.len());
        report.add("cache_bytes", all.iter().map(|machine| machine.cache_bytes).max());
        report.add("frames", self.first_read_at.len());
        report.add("bytes", bytes as u64);
        report.add("floor_seconds", floor);
        report.add("slowest_seconds", slowest);
        report.add("slowest_over_floor", f64::from(slowest) / floor);
        report.add_goal("slowest_over_floor", 0.5);
        let gaps = self.days().map(|day| day.reading.longest_gap_seconds);
        report.add("longest_gap_seconds", quantile(gaps, 1.0));
        report.add_goal("longest_gap_seconds", 0.5);
        report.add("pulled_bytes", sent(f32::INFINITY) as u64);
        report.add("pulled_over_plain", sent(f32::INFINITY) / bytes);
        let most = self.most_done_at();
        report.add("uplink_busy_percent", 100.0 * sent(most) / rate / f64::from(most));

        let total = |of: &dyn Fn(&Day) -> f32| self.days().map(|it| f64::from(of(it))).sum::<f64>();
        let percent = |of: &dyn Fn(&Day) -> f32| 100.0 * total(of) / total(&done_at);
        report.add("reading_thread_running_percent", percent(&|it| it.reading.running_seconds));
        report.add("reading_thread_runnable_percent", percent(&|it| it.reading.runnable_seconds));
        let at_the_front = |day: &Day| {
            let waits = day.reading.frames.iter();
            waits.map(|&(frame, began, _)| (self.first_read_at(frame) - began).max(0.0)).sum()
        };
        report.add("on_frames_that_nobody_had_read_percent", percent(&at_the_front));
    }

    fn add_times(&self, report: &mut Report, machines: &[Machine]) {
        let last = self.first_read_at.len() - 1;
        let phases = [("first_frame", 0), ("a_quarter", last / 4), ("half", last / 2)];
        for (name, frame) in
            phases.into_iter().chain([("three_quarters", last * 3 / 4), ("whole", last)])
        {
            let end = |day: &Day| day.reading.frames.get(frame).map_or(f32::INFINITY, |it| it.2);
            spread(report, name, self.days().map(end));
        }
        let leavers = with_role(machines, Role::Reader).filter(|it| !it.0.absences.is_empty());
        spread(report, "whole_for_readers_who_left", leavers.map(|(day, _)| done_at(day)));
        let frames = || self.days().flat_map(|day| &day.reading.frames);
        spread(report, "frame", frames().map(|(_, began, end)| end - began));
        spread(report, "behind_the_first", frames().map(|it| it.2 - self.first_read_at(it.0)));
        spread(report, "longest_gap", self.days().map(|day| day.reading.longest_gap_seconds));
        spread(report, "long_gaps", self.days().flat_map(|it| &it.reading.gaps).map(|gap| gap.2));
        for (name, is_cold) in [("scrub_ahead_of_the_room", true), ("scrub_behind_it", false)] {
            let scrubs = with_role(machines, Role::Scrubber).flat_map(|it| &it.0.reading.frames);
            let scrubs = scrubs.filter(|it| (it.1 < self.first_read_at(it.0)) == is_cold);
            spread(report, name, scrubs.map(|(_, began, end)| end - began));
        }
    }

    fn add_last(&self, report: &mut Report) {
        for (day, gauges) in self.readers.iter().take(WORST_SHOWN) {
            let mut last = usage(&[gauges], done_at(day));
            last.add("done_at", done_at(day));
            last.add("seconds_in_long_gaps", day.reading.gaps.iter().map(|gap| gap.2).sum::<f32>());
            report.add_section(&format!("among the last: {}", day.name), last);
        }
    }
}
