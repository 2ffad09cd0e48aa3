//! Times one office's repairs from outside, by listing its machines' disks.
//!
//! Only copies kept for the office count, not those that a reader happens to have. The clock starts
//! just before the fault and stops at the end of the listing that sees the third copy.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::story::{Story, Wait};
use crate::bench::{Report, disks};
use crate::{Node, parallel};

const COPIES: usize = 3;
const LISTING_INTERVAL: Duration = Duration::from_millis(150);
const FILLING_PATIENCE: Duration = Duration::from_secs(120);

pub struct Repairs<'a> {
    machines: &'a [Node],
    /// Blocks outside the working set, which nothing is promised for.
    aged: &'a HashSet<String>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    away: BTreeSet<String>,
    /// By block.
    open: BTreeMap<String, Loss>,
    times: Vec<Wait>,
    overtaken: usize,
    lost_every_copy: usize,
}

struct Loss {
    since: Instant,
    machine: String,
    /// A loss that leaves three copies needs no repair, and is not a sample.
    was_short: bool,
    had_none: bool,
}

impl Loss {
    fn wait(&self, id: &str) -> Wait {
        Wait::ending_now(self.since.elapsed(), &self.machine, Some(id.to_owned()))
    }
}

impl<'a> Repairs<'a> {
    pub fn new(machines: &'a [Node], aged: &'a HashSet<String>) -> Self {
        Self { machines, aged, state: Mutex::default() }
    }

    pub fn wait_for_three_copies(&self) -> Result<()> {
        parallel::retry(FILLING_PATIENCE, || {
            let keepers = disks::keepers(self.machines).into_iter();
            let short =
                keepers.filter(|(id, on)| on.len() < COPIES && !self.aged.contains(id)).count();
            ensure!(short == 0, "{short} blocks of the working set never got three copies");
            Ok(())
        })
    }

    pub fn handle_departure(&self, node: &Node) {
        let (blocks, since) = (disks::kept_blocks(node), Instant::now());
        let mut state = self.state.lock();
        state.away.insert(node.name.clone());
        for id in blocks.into_iter().filter(|id| !self.aged.contains(id)) {
            let machine = node.name.clone();
            let new = Loss { since, machine, was_short: false, had_none: false };
            let loss = state.open.entry(id).or_insert(new);
            state.overtaken += usize::from(loss.since != since);
        }
    }

    pub fn handle_return(&self, node: &Node) {
        self.state.lock().away.remove(&node.name);
    }

    pub fn watch(&self, is_over: &AtomicBool) {
        while !is_over.load(Ordering::Relaxed) {
            thread::sleep(LISTING_INTERVAL);
            if self.state.lock().open.is_empty() {
                continue;
            }
            let keepers = disks::keepers(self.machines);
            let State { away, open, times, lost_every_copy, .. } = &mut *self.state.lock();
            open.retain(|id, loss| {
                let count = keepers
                    .get(id)
                    .into_iter()
                    .flatten()
                    .filter(|name| !away.contains(*name))
                    .count();
                *lost_every_copy += usize::from(count == 0 && !loss.had_none);
                loss.had_none |= count == 0;
                loss.was_short |= count < COPIES;
                times.extend((count >= COPIES && loss.was_short).then(|| loss.wait(id)));
                count < COPIES
            });
        }
    }
}

pub fn report(offices: Vec<Repairs>, story: &Story) -> Report {
    let states: Vec<_> = offices.iter().map(|office| office.state.lock()).collect();
    let total = |count: fn(&State) -> usize| states.iter().map(|state| count(state)).sum::<usize>();
    // One that never finished counts with its time so far.
    let unfinished = states.iter().flat_map(|state| &state.open).map(|(id, loss)| loss.wait(id));
    let times: Vec<Wait> =
        states.iter().flat_map(|state| state.times.clone()).chain(unfinished).collect();
    let mut report = Report::default();
    report.add(
        "overtaken_percent",
        100.0 * total(|state| state.overtaken) as f64 / times.len().max(1) as f64,
    );
    report.add("lost_every_kept_copy", total(|state| state.lost_every_copy));
    report.add("never_repaired", total(|state| state.open.len()));
    story.add_waits(&mut report, "three_copies", times);
    report
}
