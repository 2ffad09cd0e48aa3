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
    let question = Query::RestorePlan {
        under: file.id,
        at: right + 2 * MINUTE,
        lag: Default::default(),
        from: Cursor::default(),
    };
    let Ok(Answer::RestorePlan(plan)) = studio.ask(A, question) else { panic!("no plan") };
    assert!(matches!(plan.items[0].change, Change::Restore { version: 4, .. }), "{plan:?}");
}

#[test]
fn a30_a_command_counts_once_within_its_term_and_before_any_later_one() {
    let mut studio = Studio::new();
    let (project, until) = (studio.project, studio.now + MINUTE);
    let ticket =
        |studio: &Studio, id| Ticket { id, after_index: position(&studio.tables).index, until };
    let keep = |keeping, ticket| Command::ManageOnce {
        actor: HUB.into(),
        action: Action::Keep(keeping),
        ticket,
    };
    let quota = |bytes| Keeping::Quota { project, bytes: Some(bytes) };
    let late = Reply::Refused(Refusal::Late);

    let (first, overtaken) = (ticket(&studio, 1), ticket(&studio, 2));
    assert_eq!(studio.run(keep(quota(1), first)), Reply::Done);
    assert_eq!(studio.run(keep(quota(2), overtaken)), late);
    assert_eq!(studio.run(keep(quota(2), ticket(&studio, 2))), Reply::Done);
    let usage = studio.ask(HUB, Query::Usage(project));
    assert_eq!(studio.run(keep(quota(1), ticket(&studio, 1))), Reply::Done);
    assert_eq!(studio.ask(HUB, Query::Usage(project)), usage);

    let purge = keep(Keeping::Purge { project, is_now: false }, ticket(&studio, 3));
    studio.run(keep(Keeping::CancelPurge(project), ticket(&studio, 4)));
    assert_eq!(studio.run(purge), late);

    studio.now = until + MINUTE;
    assert_eq!(studio.run(keep(quota(3), ticket(&studio, 5))), late);
}

#[test]
fn h119_a_late_request_does_not_weaken_the_lock_that_followed_it() {
    let (mut studio, file) = with_file();
    let lock = |mode| Change::Lock { file: file.id, mode, base: None };
    for (sequence, mode) in [(2, LockMode::Exclusive), (1, LockMode::Shared)] {
        let id = OpId { incarnation: 77, sequence };
        let operation = Operation { id, reservation: None, made: Time::ZERO, change: lock(mode) };
        studio.run(Command::Submit { actor: A.into(), submissions: vec![operation.into()] });
    }
    assert!(matches!(studio.refusal(B, lock(LockMode::Shared)), Refusal::Locked(_)));
}
