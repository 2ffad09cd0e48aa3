//! `rushes lab sim`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::ValueEnum;
use indicatif::ProgressBar;
use serde::Serialize;

use crate::{Bug, Scenario, Trial, Violation};

/// A scenario stops early at this many, since they mostly share a cause.
const MAX_FAILURES: usize = 50;

/// Runs the shipped rules in virtual time under seeded faults, and checks every promise.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Run only this scenario [default: all]
    #[arg(long)]
    scenario: Option<Scenario>,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run [default: 1000, or 1 with --trace]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: Option<u64>,
    /// Print everything that happens in one seed
    #[arg(long, conflicts_with_all = ["seeds", "json"])]
    trace: bool,
    /// Plant a bug, to see a checker catch it
    // Gains proof that a checker can fail; there is no figure to measure. Off because the rules are
    // then wrong on purpose. Turn it on after changing a checker. See journal/planted-bugs.md.
    #[arg(long, conflicts_with = "scenario")]
    bug: Option<Bug>,
    /// Lower every bound on what the rules remember, search or do at once to this
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    max_bound: Option<u16>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print the results as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Summary {
    scenario: String,
    seeds: u64,
    seconds: f64,
    counts: BTreeMap<&'static str, u64>,
    failures: BTreeMap<u64, Violation>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let chosen = arguments.scenario.or(arguments.bug.map(Bug::scenario));
    let scenarios = Scenario::value_variants().iter().filter(|&&it| chosen.is_none_or(|c| c == it));
    let mut summaries = Vec::new();
    for &scenario in scenarios {
        let summary = run_scenario(&arguments, scenario)?;
        if !arguments.json {
            print(&summary);
        }
        summaries.push(summary);
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&summaries)?);
    }
    for Summary { scenario, failures, .. } in &summaries {
        if let Some(seed) = failures.keys().next() {
            let choice = match arguments.bug {
                Some(bug) => format!("--bug {}", name_of(bug)),
                None => format!("--scenario {scenario}"),
            };
            let choice = arguments
                .max_bound
                .map_or(choice.clone(), |it| format!("{choice} --max-bound {it}"));
            anyhow::bail!(
                "a promise was broken; see how with `rushes lab sim {choice} --seed {seed} --trace`"
            );
        }
    }
    Ok(())
}

fn run_scenario(arguments: &Arguments, scenario: Scenario) -> anyhow::Result<Summary> {
    let seeds = arguments.seeds.unwrap_or(if arguments.trace { 1 } else { 1000 });
    let threads = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let progress = if arguments.trace { ProgressBar::hidden() } else { ProgressBar::new(seeds) };
    let summary = Mutex::new(Summary { scenario: name_of(scenario), ..Summary::default() });
    let (taken, started) = (AtomicU64::new(0), Instant::now());
    let work = || {
        while let Some(offset) = Some(taken.fetch_add(1, Ordering::Relaxed)).filter(|&n| n < seeds)
        {
            let seed = arguments.seed.wrapping_add(offset);
            let trial = Trial {
                bug: arguments.bug,
                is_tracing: arguments.trace,
                max_bound: arguments.max_bound.map_or(usize::MAX, usize::from),
                ..Trial::new(scenario, seed)
            };
            let report = trial.run();
            progress.inc(1);
            let mut summary = summary.lock().expect("no worker panics");
            summary.seeds += 1;
            for (what, count) in report.counts {
                *summary.counts.entry(what).or_default() += count;
            }
            summary.failures.extend(report.violation.map(|violation| (seed, violation)));
            if summary.failures.len() >= MAX_FAILURES {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..seeds).take(threads.get()).for_each(|_| _ = scope.spawn(work)));
    progress.finish_and_clear();
    let summary = summary.into_inner().expect("no worker panics");
    Ok(Summary { seconds: started.elapsed().as_secs_f64(), ..summary })
}

fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

fn print(Summary { scenario, seeds, seconds, counts, failures }: &Summary) {
    println!("{scenario}: {seeds} seeds in {seconds:.1} s, {} failed", failures.len());
    for (what, count) in counts {
        println!("  {count:>12}  {what}");
    }
    for (seed, Violation { promise, detail }) in failures {
        println!("  seed {seed} broke {promise}: {detail}");
    }
}
