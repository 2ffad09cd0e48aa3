//! Visits every state within a scenario's bounds, or walks at random where there are too many.

use std::collections::HashSet;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::calls::Call;
use crate::observer::Breach;
use crate::scenario::Scenario;
use crate::world::{Step, World};

pub struct CounterExample {
    pub breach: Breach,
    steps: Vec<Step>,
}

impl fmt::Debug for CounterExample {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:?} after:", self.breach)?;
        self.steps.iter().try_for_each(|step| writeln!(out, "  {step:?}"))
    }
}

struct Search<'a> {
    scenario: &'a Scenario,
    calls: Vec<Call>,
    /// Hashes, as the states themselves would not fit in memory.
    visited: HashSet<u64>,
    trail: Vec<Step>,
}

impl<'a> Search<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            calls: scenario.possible_calls(),
            visited: HashSet::new(),
            trail: Vec::new(),
        }
    }

    fn successors(&self, world: &World) -> Result<Vec<(Step, World)>, CounterExample> {
        let judged =
            world.successors(self.scenario, &self.calls).into_iter().map(|(step, next)| {
                let steps = || [&self.trail[..], &[step]].concat();
                next.map(|next| (step, next))
                    .map_err(|breach| CounterExample { breach, steps: steps() })
            });
        judged.collect()
    }

    fn visit(&mut self, world: &World) -> Result<(), CounterExample> {
        for (step, next) in self.successors(world)? {
            if self.visited.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(&next)) {
                self.trail.push(step);
                self.visit(&next)?;
                self.trail.pop();
            }
        }
        Ok(())
    }
}

/// Returns how many states there are. A counter-example has as few calls as any.
pub fn exhaust(scenario: Scenario) -> Result<usize, CounterExample> {
    (1..=scenario.calls).try_fold(0, |_, calls| {
        let scenario = Scenario { calls, ..scenario };
        let mut search = Search::new(&scenario);
        search.visit(&World::first(&scenario))?;
        Ok(search.visited.len())
    })
}

/// Shares the walks among all cores.
pub fn walk_side_by_side(scenario: Scenario, walks: u64) -> Result<(), CounterExample> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let share = |first| scope.spawn(move || walk(scenario, (first..walks).step_by(cores)));
        let shares = Vec::from_iter((0..cores as u64).map(share));
        shares.into_iter().try_for_each(|share| share.join().expect("a walk does not panic"))
    })
}

/// Also judges each step that a walk could have taken and did not.
pub fn walk(scenario: Scenario, seeds: impl Iterator<Item = u64>) -> Result<(), CounterExample> {
    let mut search = Search::new(&scenario);
    for seed in seeds {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::first(&scenario));
        search.trail.clear();
        while let mut choices = search.successors(&world)?
            && !choices.is_empty()
        {
            // Calls outnumber the network's steps, and would otherwise all come first.
            let is_network = |(_, next): &(Step, World)| next.calls_made == world.calls_made;
            if random.random_bool(0.7) && choices.iter().any(is_network) {
                choices.retain(is_network);
            }
            let (step, next) = choices.swap_remove(random.random_range(..choices.len()));
            search.trail.push(step);
            world = next;
        }
    }
    Ok(())
}
