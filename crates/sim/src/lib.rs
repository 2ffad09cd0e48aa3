//! A deterministic simulator: the shipped rules, on a fake clock, network and disk, under faults.
//!
//! A seed decides everything, so a seed and a commit replay a failure exactly. Each promise has one
//! checker, which sees only what users and the hub's log show, and shares no logic with the rules.

mod bugs;
mod checkers;
mod collecting;
mod command;
mod editing;
mod executor;
mod office;
mod report;

pub use bugs::Bug;
pub use command::{Arguments, run};
pub use report::{Promise, Report, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Programs on several workstations save, rename, delete and reserve through one hub.
    Editing,
    /// As editing, with everyone on three names, and many slow saves, renames and restores.
    Crowded,
    /// Programs, their children and shells make single calls at random, on a few like names.
    Calls,
    /// Files grow in a live folder, while colleagues follow, rename and delete them.
    Recording,
    /// Workstations make equal new files at the same names, and go on with their own.
    Twins,
    /// An office keeps its copies, and commits LAN-first, while its machines are lost.
    Office,
    /// Versions expire and collectors delete, while desks save the same blocks again.
    Collecting,
}

/// One run.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub scenario: Scenario,
    pub seed: u64,
    pub bug: Option<Bug>,
    /// The rules' bounds are lowered to this: see [`rushes_ledger::limits::bound`].
    pub max_bound: usize,
    /// Print everything that happens.
    pub is_tracing: bool,
}

impl Trial {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        Self { scenario, seed, bug: None, max_bound: usize::MAX, is_tracing: false }
    }

    /// On a thread named after the seed, so that a panic in the rules says how to replay it.
    pub fn run(self) -> Report {
        let thread = std::thread::Builder::new().name(format!("seed {}", self.seed));
        let run = move || {
            rushes_ledger::limits::lower_bounds_to(self.max_bound);
            match self.scenario {
                Scenario::Editing
                | Scenario::Crowded
                | Scenario::Calls
                | Scenario::Recording
                | Scenario::Twins => editing::run(self),
                Scenario::Collecting => collecting::run(self),
                Scenario::Office => office::run(self),
            }
        };
        thread.spawn(run).expect("a thread can be started").join().unwrap_or_else(|_| {
            let violation = Violation { promise: Promise::Progress, detail: "it panicked".into() };
            Report { violation: Some(violation), ..Report::default() }
        })
    }
}
