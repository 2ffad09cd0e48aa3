//! What an unsent copy between projects did to a purge in the seventh edition, and after an upgrade.

use super::*;

/// A has copied from a project, which has since been deleted. Its one content is archived.
fn with_a_loan() -> (Studio, FileId) {
    let (mut studio, _) = with_store();
    studio.rules = Rules::Seventh;
    let show = studio.folder(A, FileId::ROOT, "show");
    let clip = studio.create(A, show.id, "clip", 2);
    assert_eq!(studio.keep(A, Keeping::Borrow(vec![show.id])), Reply::Done);
    [&clip, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    (studio, show.id)
}

fn waits_for_a_copy(reply: Reply) -> bool {
    format!("{reply:?}").contains("has yet to send a copy")
}

#[test]
fn e40_a_due_purge_begins_only_once_the_collector_can_see_what_is_borrowed() {
    let (mut studio, project) = with_a_loan();
    let (items, now) = (vec![BlockId([2; 32])], Keeping::Purge { project, is_now: true });
    studio.keep(HUB, Keeping::Purge { project, is_now: false });
    studio.pass(8, &[]);
    assert!(waits_for_a_copy(studio.keep(HUB, now.clone())));
    assert_eq!(studio.expire(), [0; 0]);
    assert_eq!(studio.keep(A, Keeping::BorrowOnly(items.clone())), Reply::Done);
    assert_ne!(studio.tenure(2), Tenure::Due, "this round may have counted already");
    assert_eq!(studio.keep(HUB, now), Reply::Done);
    assert_eq!(studio.expire(), [2]);
    let borrowed = |it: &Studio| it.ask(STORE, Query::BorrowedRoots { from: Cursor::default() });
    assert_eq!(borrowed(&studio), Ok(Answer::HeldBlocks(Page { items, next: None })));
    let more = Keeping::Borrow(vec![studio.project]);
    assert_eq!(studio.keep(A, more), Reply::Refused(Refusal::NotFound));
    studio.keep(HUB, Keeping::GiveUp(A));
    assert_eq!(borrowed(&studio), Ok(Answer::HeldBlocks(Page { items: vec![], next: None })));
}

#[test]
fn e40_a_forced_purge_has_the_collector_keep_a_copy_of_what_the_bucket_lacks() {
    let (mut studio, _) = with_store();
    studio.rules = Rules::Seventh;
    let show = studio.folder(A, FileId::ROOT, "show");
    let put = studio.creation(show.id, "clip", 2);
    let holder =
        |id| rushes_format::Holder { machine: MachineId(id), disk: rushes_format::DiskId(id) };
    let receipt = Receipt::Office { holders: [3, 4, 5].map(holder).into(), epoch: 0, base: None };
    let sent = Submission { receipt: Some(receipt), ..studio.submission(put) };
    let clip = studio.resend(A, &sent).unwrap().file().unwrap();
    let clip = studio.file(clip).entry;
    [&clip, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    studio.keep(B, Keeping::BorrowOnly(vec![BlockId([2; 32])]));
    assert_eq!(studio.keep(HUB, Keeping::PurgeUnarchived(show.id)), Reply::Done);
    assert_eq!(studio.expire(), [2]);
    let only_it = Ok(Answer::HeldBlocks(Page { items: vec![BlockId([2; 32])], next: None }));
    let spared = |which| Query::SparedRoots { which, from: Cursor::default() };
    studio.pass(30, &[]);
    assert_eq!(studio.ask(STORE, spared(Sparing::Unarchived)), only_it);
    studio.keep(B, Keeping::BorrowOnly(vec![BlockId([1; 32])]));
    assert_eq!(studio.ask(STORE, spared(Sparing::Ended)), only_it);
}

#[test]
fn e40_a_loan_bars_no_purge_of_another_project() {
    let (mut studio, project) = with_a_loan();
    assert_eq!(studio.keep(A, Keeping::Borrow(vec![studio.project])), Reply::Done);
    assert_eq!(studio.keep(HUB, Keeping::Purge { project, is_now: true }), Reply::Done);
}

#[test]
fn e43_a_purge_spares_everything_for_a_workstation_that_is_unheard_since_the_upgrade() {
    let (mut studio, project) = with_a_loan();
    studio.keep(A, Keeping::BorrowOnly(Vec::new()));
    studio.tables.delete(&keys::borrower(B));
    assert_eq!(studio.keep(HUB, Keeping::Purge { project, is_now: true }), Reply::Done);
    assert_eq!(studio.expire(), [2]);
    let is = |studio: &Studio, which| {
        let spared = studio.ask(STORE, Query::SparedRoots { which, from: Cursor::default() });
        spared == Ok(Answer::HeldBlocks(Page { items: vec![BlockId([2; 32])], next: None }))
    };
    studio.pass(30, &[B]);
    assert!(is(&studio, Sparing::Held));
    studio.keep(B, Keeping::Renew { since: studio.now, roots: vec![BlockId([2; 32])] });
    assert!(is(&studio, Sparing::Held));
    studio.pass(1, &[]);
    assert!(is(&studio, Sparing::Ended));
}

#[test]
fn e40_after_the_upgrade_a_loan_bars_no_purge_and_its_workstation_is_awaited() {
    let (mut studio, project) = with_a_loan();
    studio.rules = Rules::LATEST;
    assert_eq!(studio.keep(HUB, Keeping::Purge { project, is_now: true }), Reply::Done);
    studio.run_round();
    studio.pass(1, &[A]);
    assert_eq!(studio.awaited(project), Some(vec![(A, Awaited::Unheard)]));
}

#[test]
fn e4_a_hub_that_is_upgraded_in_mid_purge_keeps_what_was_borrowed_and_spares_the_rest() {
    let (mut studio, project) = with_a_loan();
    let borrowed = |it: &Studio| it.ask(STORE, Query::BorrowedRoots { from: Cursor::default() });
    let only = |items| Ok(Answer::HeldBlocks(Page { items, next: None }));
    let [copied, cancelled] = [8, 9].map(|tag| BlockId([tag; 32]));
    studio.keep(A, Keeping::BorrowOnly(vec![copied, cancelled]));
    studio.keep(HUB, Keeping::Purge { project, is_now: true });
    studio.open();
    studio.rules = Rules::LATEST;
    studio.run_round();
    assert_eq!(studio.spared(Sparing::Held), [2]);
    assert_eq!(borrowed(&studio), only(vec![copied, cancelled]));
    studio.keep(A, Keeping::Renew { since: studio.now, roots: vec![copied] });
    assert_eq!(borrowed(&studio), only(vec![copied]));
    studio.pass(1, &[]);
    assert_eq!(borrowed(&studio), only(vec![]));
    studio.run_round();
    assert_eq!(studio.awaited(project), None);
}
