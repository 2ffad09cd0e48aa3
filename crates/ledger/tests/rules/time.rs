//! Log time that a wrong clock has sent ahead, and that is turned back.

use std::time::Duration;

use rushes_ledger::limits::LOCK_LEASE;
use rushes_ledger::*;

use crate::support::*;

const MONTH: Duration = Duration::from_secs(30 * 24 * 60 * 60);
const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_lock_taken_under_a_wrong_clock_still_excludes_and_still_lapses() {
    let (mut studio, file) = with_file();
    let (lock, right) =
        (Change::Lock { file: file.id, mode: LockMode::Exclusive, base: None }, studio.now);
    studio.now = right + MONTH;
    assert_eq!(studio.attempt(A, lock.clone()), Ok(Verdict::Done));
    studio.now = right;
    studio.run(Command::TurnTimeBack(right));
    assert!(matches!(studio.refusal(B, lock.clone()), Refusal::Locked(_)));
    studio.now = right + LOCK_LEASE;
    assert_eq!(studio.attempt(B, lock), Ok(Verdict::Done));
}

#[test]
fn a_restore_to_a_time_finds_versions_that_follow_one_from_the_future() {
    let (mut studio, mut file) = with_file();
    let right = studio.now;
    for (tag, now) in
        [(2, right + MONTH), (3, right + MONTH), (4, right + MINUTE), (5, right + 3 * MINUTE)]
    {
        studio.now = now;
        studio.run(Command::TurnTimeBack(now));
        file = studio.commit(A, save_of(&file, tag));
    }
    let question =
        Query::RestorePlan { under: file.id, at: right + 2 * MINUTE, from: Cursor::default() };
    let Ok(Answer::RestorePlan(plan)) = studio.ask(A, question) else { panic!("no plan") };
    assert!(matches!(plan.items[0].change, Change::Restore { version: 4, .. }), "{plan:?}");
}
