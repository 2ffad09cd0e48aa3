//! The quick fixed seeds, and proof that every checker can fail.

use clap::ValueEnum;
use rushes_sim::{Bug, Scenario, Trial};

const QUICK_SEEDS: u64 = 200;
/// Every planted bug shows well within this many.
const MAX_SEEDS_TO_CATCH: u64 = 2_000;

#[test]
fn the_quick_seeds_keep_every_promise() {
    for &scenario in Scenario::value_variants() {
        for seed in 0..QUICK_SEEDS {
            assert_eq!(Trial::new(scenario, seed).run().violation, None, "{scenario:?} {seed}");
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    for &scenario in Scenario::value_variants() {
        let reports = |_| (0..10).map(|seed| Trial::new(scenario, seed).run()).collect::<Vec<_>>();
        let [first, second] = [1, 2].map(reports);
        assert_eq!(first, second);
        assert_ne!(first[0], first[1]);
    }
}

#[test]
fn each_planted_bug_breaks_the_promise_that_it_should() {
    for &bug in Bug::value_variants() {
        let is_caught = (0..MAX_SEEDS_TO_CATCH).any(|seed| {
            let report = Trial { bug: Some(bug), ..Trial::new(bug.scenario(), seed) }.run();
            report.violation.is_some_and(|violation| violation.promise == bug.breaks())
                && Trial::new(bug.scenario(), seed).run().violation.is_none()
        });
        assert!(is_caught, "{bug:?} went unnoticed");
    }
}
