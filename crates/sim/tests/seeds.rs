//! The quick fixed seeds, and proof that every checker can fail. Each scenario and each planted bug
//! has tests of its own, so that they run side by side.

use clap::ValueEnum;
use libtest_mimic::{Arguments, Trial as Test};
use rushes_sim::{Bug, Scenario, Trial};

const QUICK_SEEDS: u64 = 200;
/// Every planted bug shows well within this many.
const MAX_SEEDS_TO_CATCH: u64 = 2_000;

fn the_quick_seeds_keep_every_promise(scenario: Scenario) {
    for seed in 0..QUICK_SEEDS {
        assert_eq!(Trial::new(scenario, seed).run().violation, None, "{scenario:?} {seed}");
    }
}

/// See [`rushes_ledger::limits::bound`].
fn tiny_bounds_keep_every_promise(scenario: Scenario) {
    for seed in 0..QUICK_SEEDS / 5 {
        let trial = Trial { max_bound: 2, ..Trial::new(scenario, seed) };
        assert_eq!(trial.run().violation, None, "{scenario:?} {seed}, with --max-bound 2");
    }
}

fn a_seed_replays_exactly(scenario: Scenario) {
    let reports = |_| (0..10).map(|seed| Trial::new(scenario, seed).run()).collect::<Vec<_>>();
    let [first, second] = [1, 2].map(reports);
    assert_eq!(first, second);
    assert_ne!(first[0], first[1]);
}

fn a_planted_bug_breaks_the_promise_that_it_should(bug: Bug) {
    let is_caught = (0..MAX_SEEDS_TO_CATCH).any(|seed| {
        let report = Trial { bug: Some(bug), ..Trial::new(bug.scenario(), seed) }.run();
        report.violation.is_some_and(|violation| violation.promise == bug.breaks())
            && Trial::new(bug.scenario(), seed).run().violation.is_none()
    });
    assert!(is_caught, "{bug:?} went unnoticed");
}

fn for_each<T: ValueEnum + Copy + Send + 'static>(name: &str, test: fn(T)) -> Vec<Test> {
    let for_one = |&case: &T| {
        let name = format!("{name}::{}", case.to_possible_value().unwrap().get_name());
        Test::test(name, move || {
            test(case);
            Ok(())
        })
    };
    T::value_variants().iter().map(for_one).collect()
}

fn main() {
    let tests = [
        for_each("the_quick_seeds_keep_every_promise", the_quick_seeds_keep_every_promise),
        for_each("tiny_bounds_keep_every_promise", tiny_bounds_keep_every_promise),
        for_each("a_seed_replays_exactly", a_seed_replays_exactly),
        for_each(
            "a_planted_bug_breaks_its_promise",
            a_planted_bug_breaks_the_promise_that_it_should,
        ),
    ];
    libtest_mimic::run(&Arguments::from_args(), tests.into_iter().flatten().collect()).exit()
}
