//! A state of the whole studio, and every step that can come next.

use crate::calls::{Call, Caller};
use crate::hub::{Hub, Turn};
use crate::observer::{Breach, Observer};
use crate::scenario::Scenario;
use crate::terms::{Folder, Id, Kind, LABELS, Label, MAX_WORKSTATIONS, Op, Path, Spot, Version};
use crate::workstation::{Queued, Workstation};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub hub: Hub,
    pub workstations: [Workstation; MAX_WORKSTATIONS],
    pub observer: Observer,
    pub calls_made: u8,
    pub last_id: Id,
    pub last_folder: Folder,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields are printed in a counter-example")]
pub enum Step {
    Call { machine: usize, call: Call, is_joined: bool },
    Resolve { at: Spot, kept: Option<Version> },
    Apply { machine: usize, op: Op, guess: bool },
    Reply { machine: usize, op: Op },
    FeedSpot { machine: usize, spot: Spot },
    FeedFolder { machine: usize, label: Label },
}

pub type Next = (Step, Result<World, Breach>);

impl World {
    /// One folder holds one file, which every workstation's long-lived program has read.
    pub fn first(scenario: &Scenario) -> Self {
        let (spot, version) =
            (Spot { folder: 0, name: 0 }, Version { id: 0, bytes: 0, kind: Kind::Ordinary });
        let mut world = Self { hub: Hub::with_file(spot, version), ..Self::default() };
        for machine in 0..scenario.workstations {
            let workstation = &mut world.workstations[machine];
            (workstation.mirror[spot], workstation.mirrored_labels[0]) = (Some(version), Some(0));
            Caller { world: &mut world, machine, bug: scenario.bug }
                .make(Call::Look(Path { label: 0, name: 0 }));
        }
        world.judged(scenario).expect("nothing has happened yet")
    }

    pub fn successors(&self, scenario: &Scenario, calls: &[Call]) -> Vec<Next> {
        let mut steps = Vec::new();
        for machine in 0..scenario.workstations {
            self.add_deliveries(scenario, machine, &mut steps);
            self.add_news(scenario, machine, &mut steps);
        }
        if self.calls_made < scenario.calls && (steps.is_empty() || !scenario.takes_turns) {
            // Workstations are alike, so the first call is the first one's.
            let machines = if self.calls_made == 0 { 1 } else { scenario.workstations };
            for machine in 0..machines {
                calls.iter().for_each(|&call| self.add_call(scenario, machine, call, &mut steps));
            }
            self.add_resolves(scenario, &mut steps);
        }
        steps
    }

    fn judged(mut self, scenario: &Scenario) -> Result<Self, Breach> {
        self.observer.judge_hub(&self.hub, scenario.may_conflict)?;
        for machine in 0..scenario.workstations {
            self.observer.judge_view(machine, &self.workstations[machine], scenario.bug)?;
            // Only calls use these, and forgetting them merges many states.
            if self.calls_made == scenario.calls {
                self.workstations[machine].bases = Default::default();
                self.observer.witnesses[machine] = Default::default();
            }
        }
        Ok(self)
    }

    fn add_call(&self, scenario: &Scenario, machine: usize, call: Call, steps: &mut Vec<Next>) {
        let mut next = self.clone();
        let caller = Caller { world: &mut next, machine, bug: scenario.bug };
        if caller.make(call).is_none() || next == *self {
            return;
        }
        next.calls_made += 1;
        let has_queued =
            next.workstations[machine].queue.len() > self.workstations[machine].queue.len();
        if let Some(workstation) = next.workstations[machine].joined().filter(|_| has_queued) {
            let mut joined = next.clone();
            joined.workstations[machine] = workstation;
            steps.push((Step::Call { machine, call, is_joined: true }, joined.judged(scenario)));
        }
        steps.push((Step::Call { machine, call, is_joined: false }, next.judged(scenario)));
    }

    /// Operations overtake each other unless they meet, and replies come at any later time.
    fn add_deliveries(&self, scenario: &Scenario, machine: usize, steps: &mut Vec<Next>) {
        let (workstation, bug) = (&self.workstations[machine], scenario.bug);
        for (turn, &queued) in workstation.queue.iter().enumerate() {
            let op = queued.op;
            if queued.is_applied && workstation.awaited(turn, bug).next().is_none() {
                let mut next = self.clone();
                next.workstations[machine].take_reply(turn, &self.hub);
                steps.push((Step::Reply { machine, op }, next.judged(scenario)));
            }
            if queued.is_applied || workstation.awaited(turn, bug).any(|it| !it.is_applied) {
                continue;
            }
            let (as_made, op) = (op, self.hub.readdressed(op, queued.label));
            let queued = Queued { op, ..queued };
            for guess in [false, true] {
                let mut next = self.clone();
                let sent = &mut next.workstations[machine].queue[turn];
                (sent.is_applied, sent.label, sent.expectation) = (true, None, None);
                let landed = next.hub.apply(Turn { by: machine as u8, guess, bug }, op);
                if op != as_made && landed.is_some() {
                    next.hub.leave_trail(as_made);
                }
                let hubs = [&self.hub, &next.hub];
                let verdict = next.observer.judge_operation(queued, landed, hubs);
                let verdict = verdict.and(next.observer.judge_removals(machine, queued, hubs));
                let next = verdict.and_then(|()| next.judged(scenario));
                steps.push((Step::Apply { machine, op, guess }, next));
            }
        }
    }

    /// The feed lags, and each name's news comes apart from the others'.
    fn add_news(&self, scenario: &Scenario, machine: usize, steps: &mut Vec<Next>) {
        let workstation = &self.workstations[machine];
        for spot in Spot::all().filter(|&it| workstation.mirror[it] != self.hub.spots[it].shown()) {
            let mut next = self.clone();
            next.workstations[machine].hear(spot, &self.hub);
            steps.push((Step::FeedSpot { machine, spot }, next.judged(scenario)));
        }
        for label in 0..LABELS as Label {
            let (index, folder) = (usize::from(label), self.hub.labelled(label));
            if workstation.mirrored_labels[index] != folder {
                let mut next = self.clone();
                next.workstations[machine].mirrored_labels[index] = folder;
                steps.push((Step::FeedFolder { machine, label }, next.judged(scenario)));
            }
        }
    }

    fn add_resolves(&self, scenario: &Scenario, steps: &mut Vec<Next>) {
        for at in Spot::all().filter(|&it| !self.hub.spots[it].sides.is_empty()) {
            let record = &self.hub.spots[at];
            let choices = record.sides.iter().map(|side| side.version).chain([record.last]);
            for kept in choices.clone() {
                let mut next = self.clone();
                next.calls_made += 1;
                let others = choices.clone().filter(|it| *it != kept).flatten();
                next.observer.dismissed.extend(others.map(|it| it.bytes));
                next.observer.placed[at].extend(kept.map(|it| it.id));
                next.hub.spots[at].resolve(kept);
                steps.push((Step::Resolve { at, kept }, next.judged(scenario)));
            }
        }
    }
}
