//! Explains the worst waits of a run from the nodes' logs: what was asked of whom, which of those
//! machines had just left, and how late the test machine itself was running.

use std::collections::HashMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;

use super::Departure;
use crate::Node;
use crate::bench::{Report, Samples};

pub const LOG_FILTER: &str = "warn,fuser=error,openraft=off,rushes_office=info,rushes_swarm=debug";

const WAITS_EXPLAINED: usize = 4;
const MAX_LINES_TOLD: usize = 12;
/// As many digits of a block's id as the logs show.
const SHORT_ID_DIGITS: usize = 12;
/// A read may join a search that read-ahead began earlier, and a log line follows its event.
const MARGIN: SignedDuration = SignedDuration::from_millis(50);
/// A machine that returned longer ago than this is like any other.
const SETTLING_TIME: SignedDuration = SignedDuration::from_secs(15);
const NAP: Duration = Duration::from_millis(5);

/// A read that a program waited for, or a block that waited for its third copy.
#[derive(Clone)]
pub struct Wait {
    pub began: Timestamp,
    pub took: Duration,
    /// The machine that read, or the one that left.
    pub machine: String,
    /// For a read, the logs say which.
    pub block: Option<String>,
}

struct Line {
    at: Timestamp,
    machine: String,
    text: String,
}

pub struct Story {
    machines: Vec<Node>,
    /// Each machine's departures, and with `None` its returns.
    moves: Mutex<Vec<(String, Timestamp, Option<Departure>)>>,
    /// When a thread that only naps woke, and how late.
    oversleeps: Mutex<Vec<(Timestamp, Duration)>>,
}

impl Wait {
    pub fn ending_now(took: Duration, machine: &str, block: Option<String>) -> Self {
        Self { began: Timestamp::now() - took, took, machine: machine.to_owned(), block }
    }

    fn covers(&self, at: Timestamp) -> bool {
        (self.began - MARGIN..self.began + self.took + MARGIN).contains(&at)
    }
}

impl Story {
    pub fn new(machines: Vec<Node>) -> Self {
        Self { machines, moves: Mutex::default(), oversleeps: Mutex::default() }
    }

    pub fn handle_move(&self, node: &Node, departure: Option<Departure>) {
        self.moves.lock().push((node.name.clone(), Timestamp::now(), departure));
    }

    pub fn watch_scheduler(&self, is_over: &AtomicBool) {
        while !is_over.load(Ordering::Relaxed) {
            let began = Instant::now();
            thread::sleep(NAP);
            self.oversleeps.lock().push((Timestamp::now(), began.elapsed().saturating_sub(NAP)));
        }
    }

    pub fn add_scheduler_lateness(&self, report: &mut Report) {
        let lateness: Samples = self.oversleeps.lock().iter().map(|(_, late)| *late).collect();
        report.add_latencies("scheduler_late", &lateness);
    }

    /// Adds the figures of `waits`, and a line on each of the longest.
    pub fn add_waits(&self, report: &mut Report, name: &str, mut waits: Vec<Wait>) {
        report.add(&format!("{name}_count"), waits.len());
        report.add_latencies(name, &waits.iter().map(|wait| wait.took).collect());
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.took));
        // One departure delays many blocks alike.
        waits.dedup_by(|next, wait| next.machine == wait.machine && wait.covers(next.began));
        let lines = self.read_logs();
        for (place, wait) in (1..=WAITS_EXPLAINED).zip(&waits) {
            report.add(&format!("{name}_worst_{place}"), self.explain(wait, &lines));
        }
    }

    fn explain(&self, wait: &Wait, lines: &[Line]) -> String {
        let during = lines.iter().filter(|line| wait.covers(line.at));
        let is_search = |line: &&Line| line.machine == wait.machine && line.text.contains("search");
        let searched = || during.clone().rfind(is_search)?.text.split("id=").nth(1);
        let id = wait.block.as_deref().or_else(searched).and_then(|id| id.get(..SHORT_ID_DIGITS));
        let oversleeps = self.oversleeps.lock();
        let late = oversleeps.iter().filter(|(at, _)| wait.covers(*at)).map(|(_, late)| *late);
        let mut told = vec![format!(
            "{} ms, {}, scheduler {} ms late",
            wait.took.as_millis(),
            self.introduce(&wait.machine, wait.began + MARGIN),
            late.max().unwrap_or_default().as_millis(),
        )];
        let names: HashMap<_, _> =
            self.machines.iter().map(|node| (node.address.to_string(), &node.name)).collect();
        let about_block = during.filter(|line| id.is_some_and(|id| line.text.contains(id)));
        told.extend(about_block.take(MAX_LINES_TOLD).map(|line| {
            let words = line.text.split(' ').filter(|word| !word.starts_with("id="));
            let values = words.filter_map(|word| word.rsplit('=').next());
            let named = values.map(|word| match names.get(word) {
                Some(name) => self.introduce(name, line.at),
                None => word.to_owned(),
            });
            let after_ms = line.at.duration_since(wait.began).as_millis();
            let machine = self.introduce(&line.machine, line.at);
            format!("at {after_ms} {machine}: {}", named.collect::<Vec<_>>().join(" "))
        }));
        told.join("; ")
    }

    /// A machine's name, and what had last happened to it.
    fn introduce(&self, name: &str, now: Timestamp) -> String {
        let moves = self.moves.lock();
        let last = moves.iter().rfind(|(machine, at, _)| machine == name && *at <= now);
        match last.map(|(_, at, how)| (now.duration_since(*at), how)) {
            Some((ago, Some(how))) => format!("{name}({how:?} {:.1}s)", ago.as_secs_f64()),
            Some((ago, None)) if ago < SETTLING_TIME => {
                format!("{name}(Back {:.1}s)", ago.as_secs_f64())
            }
            _ => name.to_owned(),
        }
    }

    /// Every line about a block, oldest first. A slow search's own line covers its hedges.
    fn read_logs(&self) -> Vec<Line> {
        let mut lines = Vec::new();
        for node in &self.machines {
            let log = fs::read_to_string(&node.log).unwrap_or_default();
            let is_told = |line: &&str| line.contains("id=") && !line.contains("hedging");
            lines.extend(log.lines().filter(is_told).filter_map(|line| {
                let (at, text) = (line.split(' ').next()?.parse().ok()?, line.split_once(": ")?.1);
                Some(Line { at, machine: node.name.clone(), text: text.to_owned() })
            }));
        }
        lines.sort_by_key(|line| line.at);
        lines
    }
}
