//! Retention, holds, expiry, and the hub's part in a round.

mod forgetting;
mod loans;
mod mix;
mod orders;
mod pending;
mod stocktaking;
mod strays;
mod terms;
mod usage;

use std::time::Duration;

use crate::random::Dice;
use crate::support::*;

const DAY: Duration = Duration::from_hours(24);
const WEEK: Duration = Duration::from_hours(7 * 24);
const A_WEEK: Retention = Retention { versions: WEEK, daily: WEEK, trash: WEEK };
const STORE: MachineId = MachineId(50);

impl Studio {
    pub fn keep(&mut self, who: MachineId, keeping: Keeping) -> Reply {
        self.manage(who, Action::Keep(keeping))
    }

    fn retain(&mut self, rule: Retention) {
        let project = self.project;
        assert_eq!(self.keep(HUB, Keeping::Retain { project, rule }), Reply::Done);
    }

    /// All but the `absent` renew.
    fn pass(&mut self, days: u32, absent: &[MachineId]) {
        self.now = self.now + days * DAY;
        for machine in (1..=5).map(MachineId).filter(|it| !absent.contains(it)) {
            self.keep(machine, Keeping::Renew { since: self.now, roots: Vec::new() });
        }
    }

    fn step(&mut self, round: RoundId, step: RoundStep) -> Reply {
        self.keep(STORE, Keeping::Collect { round, step })
    }

    fn try_open(&mut self) -> (RoundId, Reply) {
        self.keep(HUB, Keeping::AskForRound);
        let Ok(Answer::Collection(all, epoch)) = self.ask(STORE, Query::Collection) else {
            panic!()
        };
        let after = all.map_or(0, |it| it.latest_number());
        let round = RoundId { number: after + 1, nonce: 0 };
        (round, self.step(round, RoundStep::Open { after, epoch }))
    }

    fn open(&mut self) -> RoundId {
        let (round, reply) = self.try_open();
        assert_eq!(reply, Reply::Done);
        round
    }

    fn appraisals(&self, trial: Option<Retention>) -> Vec<Appraisal> {
        let (trial, from) = (trial.map(|it| (self.project, it)), Cursor::default());
        let Ok(Answer::Appraisals(page)) = self.ask(HUB, Query::Appraisals { trial, from }) else {
            panic!()
        };
        page.items
    }

    fn tenure(&self, tag: u8) -> Tenure {
        self.appraisals(None).iter().find(|it| it.root.0[0] == tag).unwrap().tenure
    }

    /// Asks for every version to expire, and returns the tags of those that have.
    fn expire(&mut self) -> Vec<u8> {
        let round = self.open();
        for some in self.appraisals(None).chunks(limits::MAX_LISTED_IDS) {
            let some = some.iter().map(|it| it.id).collect();
            assert_eq!(self.step(round, RoundStep::Expire(some)), Reply::Done);
        }
        let expired = self.appraisals(None).into_iter().filter(|it| it.tenure == Tenure::Expired);
        expired.map(|it| it.root.0[0]).collect()
    }
}

pub fn with_store() -> (Studio, Entry) {
    let (mut studio, file) = with_file();
    let invitation = Invitation { role: Role::Store, office: None, ..invitation(9) };
    studio.manage(HUB, Action::Invite(invitation.clone()));
    studio.join(invitation.id, STORE, "store-1");
    (studio, file)
}

fn retaining() -> (Studio, Entry) {
    let (mut studio, file) = with_store();
    studio.retain(A_WEEK);
    studio.pass(8, &[]);
    (studio, file)
}

#[test]
fn g1_with_no_retention_nothing_is_due_and_no_round_opens() {
    let (mut studio, v1) = with_store();
    studio.commit(A, save_of(&v1, 2));
    studio.pass(4000, &[]);
    assert_eq!(studio.tenure(1), Tenure::Kept);
    assert!(matches!(studio.try_open().1, Reply::Refused(_)));
    assert_eq!(studio.appraisals(Some(A_WEEK))[0].tenure, Tenure::Due);
}

#[test]
fn a_retention_is_an_admins_keeps_a_week_and_shortens_only_a_week_later() {
    let (mut studio, v1) = with_store();
    studio.commit(A, save_of(&v1, 2));
    studio.pass(100, &[]);
    let project = studio.project;
    let refusal = studio.keep(B, Keeping::Retain { project, rule: A_WEEK });
    assert_eq!(refusal, Reply::Refused(Refusal::Forbidden));
    let rule = Retention { trash: DAY, ..A_WEEK };
    assert!(matches!(studio.keep(HUB, Keeping::Retain { project, rule }), Reply::Refused(_)));
    studio.retain(Retention { versions: 30 * DAY, ..A_WEEK });
    studio.pass(6, &[]);
    studio.retain(A_WEEK);
    studio.pass(6, &[]);
    assert_eq!(studio.expire(), [0; 0]);
    studio.pass(1, &[]);
    assert_eq!(studio.tenure(1), Tenure::Due);
    studio.retain(Retention::EVERYTHING);
    assert_eq!(studio.expire(), [0; 0]);
}

#[test]
fn each_term_counts_from_when_the_version_was_replaced_or_deleted() {
    let (mut studio, v1) = with_store();
    studio.retain(Retention { versions: WEEK, daily: 20 * DAY, trash: 30 * DAY });
    studio.pass(100, &[]);
    let v2 = studio.commit(A, save_of(&v1, 2));
    let v3 = studio.commit(A, save_of(&v2, 3));
    studio.commit(A, delete_of(&v3));
    for (days, expired) in [(7, vec![]), (1, vec![2]), (13, vec![1, 2]), (10, vec![1, 2, 3])] {
        assert_eq!(studio.trash(studio.project), ["/film/f"]);
        studio.pass(days, &[]);
        assert_eq!(studio.expire(), expired);
    }
    assert_eq!(studio.trash(studio.project), [""; 0]);
    assert_ne!(studio.file(v1.id).entry.content, bytes(3), "its key is gone");
}

#[test]
fn a_side_stays_while_its_conflict_is_open_and_for_the_term_after() {
    let (mut studio, v1) = retaining();
    studio.commit(A, save_of(&v1, 2));
    let file = studio.conflict(B, save_of(&v1, 3));
    studio.pass(100, &[]);
    assert_eq!(studio.expire(), [1]);
    studio.commit(A, resolve_of(&file, Keep::Current));
    studio.pass(7, &[]);
    assert_eq!(studio.expire(), [1]);
    studio.pass(1, &[]);
    assert_eq!(studio.expire(), [1, 3]);
}

#[test]
fn g3_an_absent_workstation_holds_what_it_may_have_seen_until_it_is_given_up() {
    let (mut studio, v1) = retaining();
    studio.pass(3, &[C]);
    studio.open();
    studio.pass(3, &[C]);
    let v2 = studio.commit(A, save_of(&v1, 2));
    let v3 = studio.commit(A, save_of(&v2, 3));
    studio.pass(1000, &[C]);
    assert_eq!((studio.expire(), studio.tenure(1)), (vec![2], Tenure::Held(C)));

    studio.keep(C, Keeping::Return);
    studio.commit(A, save_of(&v3, 4));
    studio.manage(HUB, Action::Revoke(C));
    studio.pass(1000, &[C]);
    assert_eq!(studio.expire(), [2]);
    assert_eq!(studio.keep(A, Keeping::GiveUp(C)), Reply::Refused(Refusal::Forbidden));
    studio.keep(HUB, Keeping::GiveUp(C));
    assert_eq!(studio.expire(), [1, 2, 3]);
}

#[test]
fn a_span_still_holds_after_the_hubs_time_is_turned_back() {
    let (mut studio, v1) = retaining();
    let right = studio.now;
    studio.pass(500, &[]);
    studio.now = right;
    studio.run(Command::TurnTimeBack(right));
    studio.commit(A, save_of(&v1, 2));
    studio.pass(20, &[C]);
    assert_eq!(studio.tenure(1), Tenure::Held(C));
}

#[test]
fn named_roots_and_blocks_are_held_until_they_are_let_go() {
    let (mut studio, v1) = retaining();
    studio.commit(A, save_of(&v1, 2));
    studio.pass(20, &[]);
    studio.keep(B, Keeping::Renew { since: studio.now, roots: vec![BlockId([1; 32])] });
    assert_eq!(studio.expire(), [0; 0]);
    studio.pass(1, &[]);
    studio.keep(C, Keeping::HoldRoots(vec![BlockId([1; 32])]));
    assert_eq!(studio.tenure(1), Tenure::Held(C));
    studio.pass(1, &[]);
    assert_eq!(studio.expire(), [1]);

    for (machine, draft, tag) in [(A, 1, 7), (A, 1, 7), (A, 1, 8), (A, 2, 9), (B, 1, 7)] {
        studio.keep(
            machine,
            Keeping::HoldBlocks { draft, save: OpId::NONE, blocks: vec![BlockId([tag; 32])] },
        );
    }
    studio.keep(A, Keeping::ReleaseBlocks { draft: 1 });
    let (items, from) = (vec![BlockId([9; 32]), BlockId([7; 32])], Cursor::default);
    let held = studio.ask(STORE, Query::HeldBlocks { from: from() });
    assert_eq!(held, Ok(Answer::HeldBlocks(Page { items, next: None })));
    let drafts = studio.ask(A, Query::HeldDrafts { from: from() });
    assert_eq!(drafts, Ok(Answer::HeldDrafts(Page { items: vec![2], next: None })));
}

#[test]
fn g2_the_bar_voids_every_kind_of_receipt() {
    let (mut studio, v1) = retaining();
    let round = studio.open();
    studio.step(round, RoundStep::Bar);
    let holder =
        |id| rushes_format::Holder { machine: MachineId(id), disk: rushes_format::DiskId(id) };
    let office =
        |epoch| Receipt::Office { holders: [3, 4, 5].map(holder).into(), epoch, base: None };
    let quick = Receipt::Quick { epoch: 0, base: BlockId([1; 32]), proof: [0; 32] };
    let mut save = studio.submission(save_of(&v1, 2));
    for receipt in [RECEIPT, office(0), quick] {
        save.receipt = Some(receipt);
        assert_eq!(studio.resend(A, &save), Err(Hold::NoReceipt));
    }
    let epoch = bucket_record(&studio.tables).epoch;
    save.receipt = Some(office(epoch));
    studio.resend(A, &save).unwrap();
    let v2 = studio.file(v1.id).entry;
    studio.commit(A, save_of(&v2, 3));
    let archived = |epoch| Command::Archived { roots: vec![BlockId([2; 32])], epoch };
    assert_eq!(studio.run(archived(0)), Reply::Refused(Refusal::Stale));
    studio.pass(20, &[]);
    assert_eq!(studio.expire(), [1], "an unarchived version stays");
    studio.run(archived(epoch));
    assert_eq!(studio.expire(), [1, 2]);
}

#[test]
fn a_quick_receipt_needs_an_unexpired_base_in_that_file_and_archives_nothing() {
    let (mut studio, v1) = retaining();
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.create(A, studio.project, "other", 9);
    studio.pass(20, &[]);
    assert_eq!(studio.expire(), [1]);
    let mut save = studio.submission(save_of(&v2, 3));
    for (base, commits) in [(1, false), (9, false), (2, true)] {
        save.receipt = Some(Receipt::Quick { epoch: 0, base: BlockId([base; 32]), proof: [0; 32] });
        assert_eq!(studio.resend(A, &save).is_ok(), commits);
    }
    assert_eq!(studio.totals().unarchived, 1);
}

#[test]
fn g2_only_the_latest_round_of_this_history_may_sweep_and_only_after_its_bar() {
    let (mut studio, _) = retaining();
    let stale = Reply::Refused(Refusal::Stale);
    let first = studio.open();
    assert_eq!(studio.step(first, RoundStep::Sweep), stale);
    studio.step(first, RoundStep::Bar);
    assert_eq!(studio.step(first, RoundStep::Expire(Vec::new())), stale);
    assert_eq!(studio.step(RoundId { nonce: 1, ..first }, RoundStep::Sweep), stale);
    let sweep = Keeping::Collect { round: first, step: RoundStep::Sweep };
    assert_eq!(studio.keep(A, sweep), Reply::Refused(Refusal::Forbidden));
    assert_eq!(studio.step(first, RoundStep::Sweep), Reply::Done);
    let second = studio.open();
    assert_eq!(studio.step(first, RoundStep::Sweep), stale);
    studio.step(second, RoundStep::Bar);
    studio.manage(HUB, Action::BeginRecovery);
    assert_eq!(studio.step(second, RoundStep::Sweep), stale);
}

#[test]
fn an_expired_version_cannot_be_restored_or_inherited() {
    let (mut studio, v1) = retaining();
    let at = studio.now;
    studio.pass(1, &[]);
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.pass(20, &[]);
    assert_eq!(studio.expire(), [1]);
    let restore = Change::Restore { file: v1.id, version: 1, base: Some(v2.made_by) };
    assert!(studio.refusal(A, restore).to_string().contains("expired"));
    let plan = Query::RestorePlan {
        under: studio.project,
        at,
        lag: Default::default(),
        from: Cursor::default(),
    };
    assert!(studio.ask(A, plan).unwrap_err().to_string().contains("/film/f"));
    for content in [bytes(1), studio.history(v1.id)[0].clone().unwrap()] {
        let save = studio.submission(Put { content, ..save_of(&v1, 1) });
        assert_eq!(studio.resend(B, &Submission { receipt: None, ..save }), Err(Hold::NoReceipt));
    }
}

#[test]
fn g3_a_late_edit_contests_a_deletion_without_bringing_an_expired_version_back() {
    let (mut studio, v1) = retaining();
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.commit(A, delete_of(&v2));
    studio.pass(20, &[]);
    assert_eq!(studio.expire(), [1, 2]);
    let file = studio.conflict(C, save_of(&v1, 3));
    assert_eq!((&file.content, sides(&file)), (&bytes(3), vec![None]));
}

#[test]
fn an_admin_abandons_a_held_version_but_no_current_one_and_that_ends_the_round() {
    let (mut studio, v1) = retaining();
    studio.commit(A, save_of(&v1, 2));
    let round = studio.open();
    studio.step(round, RoundStep::Bar);
    let abandon = |numbers: &[u64]| {
        Keeping::Abandon(numbers.iter().map(|it| VersionId(v1.id, *it)).collect())
    };
    assert!(matches!(studio.keep(HUB, abandon(&[1, 2])), Reply::Refused(_)));
    assert_eq!(studio.tenure(1), Tenure::Kept);
    studio.keep(HUB, abandon(&[1]));
    assert_eq!(studio.tenure(1), Tenure::Expired);
    assert_eq!(studio.step(round, RoundStep::Sweep), Reply::Refused(Refusal::Stale));
}

#[test]
fn no_operation_brings_back_a_version_that_has_expired() {
    for seed in 0..60 {
        let (mut studio, file) = retaining();
        let mut dice = Dice::new(seed, vec![studio.project, studio.project, file.id]);
        for turn in 0..300 {
            let change = dice.change(&mut studio);
            drop(studio.attempt([A, B][turn % 2], change));
            dice.ids.retain(|&id| studio.ask(HUB, Query::File(id)).is_ok());
            if turn % 10 == 9 {
                studio.pass(8, &[]);
                studio.expire();
            }
            for it in studio.appraisals(None).iter().filter(|it| it.tenure != Tenure::Expired) {
                let content = studio.history(it.id.0).remove(it.id.1 as usize - 1);
                assert_eq!(content, Some(bytes(it.root.0[0])), "seed {seed}: its key is blank");
            }
        }
    }
}

impl Studio {
    pub fn do_chores(&mut self) {
        while let all @ [_, ..] = &chores(&self.tables)[..] {
            all.iter().for_each(|it| assert_eq!(self.keep(HUB, it.clone()), Reply::Done));
        }
    }

    pub fn take_snapshot(&mut self, id: u64, scope: FileId) {
        let take = SnapshotStep::Take { scope, name: name(&format!("lock {id}")) };
        assert_eq!(self.keep(A, Keeping::Snapshot(id, take)), Reply::Done);
    }

    fn frozen(&self, asker: MachineId, snapshot: u64, folder: FileId) -> Option<Vec<FrozenBody>> {
        let (folder, from) = (FrozenFolder::Inside { snapshot, folder }, Cursor::default());
        let Answer::Frozen(page) = self.ask(asker, Query::Frozen { folder, from }).ok()? else {
            panic!()
        };
        Some(page.items.into_iter().map(|it| it.body).collect())
    }

    pub fn run_round(&mut self) {
        self.expire();
        let Ok(Answer::Collection(Some(all), _)) = self.ask(HUB, Query::Collection) else {
            panic!()
        };
        let unheld = self.spared(Sparing::Ended).into_iter().map(|tag| BlockId([tag; 32]));
        let stop = RoundStep::StopSparing(unheld.collect());
        for step in [RoundStep::Bar, stop, RoundStep::End(RoundReport::default())] {
            assert_eq!(self.step(all.running.as_ref().unwrap().id, step), Reply::Done);
        }
        self.do_chores();
    }
}

#[test]
fn a_snapshot_is_of_one_view_is_for_its_project_alone_and_leaves_no_row_if_its_leader_goes() {
    let (mut studio, v1) = retaining();
    let project = studio.project;
    studio.take_snapshot(1, project);
    let steps = chores(&studio.tables);
    studio.commit(A, save_of(&v1, 2));
    assert_eq!(studio.frozen(B, 1, project), None);
    steps.into_iter().for_each(|it| _ = studio.keep(HUB, it));
    studio.pass(100, &[]);
    assert_eq!(studio.expire(), [0; 0]);
    assert_eq!(studio.frozen(B, 1, project), Some(vec![FrozenBody::File(v1.made_by, bytes(1))]));
    studio.manage(
        HUB,
        Action::SetUser { user: "bob".into(), admin: None, all_projects: Some(false) },
    );
    assert_eq!(studio.frozen(B, 1, project), None);

    let rows = |studio: &Studio| studio.tables.keys().filter(|key| key[0] == b'L').count();
    let before = rows(&studio);
    studio.take_snapshot(2, project);
    let first = chores(&studio.tables).remove(0);
    assert_eq!(studio.keep(A, first.clone()), Reply::Refused(Refusal::Forbidden));
    studio.keep(HUB, first);
    studio.do_chores();
    assert_eq!(rows(&studio), before);
}

#[test]
fn a_copy_out_of_a_snapshot_needs_no_receipt_but_only_of_what_that_shows_its_sender() {
    let (mut studio, v1) = retaining();
    let (film, advert) = (studio.project, studio.folder(A, FileId::ROOT, "advert").id);
    studio.take_snapshot(1, film);
    studio.do_chores();
    studio.commit(A, save_of(&v1, 2));
    let (user, access) = (|| "bob".to_owned(), Some(Access::Editor));
    studio.manage(HUB, Action::SetUser { user: user(), admin: None, all_projects: Some(false) });
    studio.manage(HUB, Action::Grant { user: user(), project: advert, access });
    let held = [(B, 1, 1), (A, 1, 9), (A, 2, 2), (A, 1, 1)].map(|(sender, number, tag)| {
        let frozen = Some((1, VersionId(v1.id, number)));
        let copy = Put { frozen, ..studio.creation(advert, "copy", tag) };
        let sent = Submission { receipt: None, ..studio.submission(copy) };
        studio.resend(sender, &sent) == Err(Hold::NoReceipt)
    });
    assert_eq!(held, [true, true, true, false]);
}

#[test]
fn g4_a_purge_waits_a_week_lapses_on_a_restore_and_leaves_no_name_or_key() {
    let (mut studio, moved) = with_store();
    let (film, show) = (studio.project, studio.folder(A, FileId::ROOT, "show"));
    studio.take_snapshot(1, film);
    studio.do_chores();
    let folder = studio.folder(A, show.id, "secret folder");
    let moved = studio.commit(A, rename_of(&moved, folder.id, "secret 1"));
    let v1 = studio.create(A, folder.id, "secret 2", 77);
    studio.commit(A, save_of(&v1, 78));
    let file = studio.conflict(B, save_of(&v1, 79));
    let file = studio.commit(A, resolve_of(&file, Keep::Current));
    let file = studio.commit(A, rename_of(&file, show.id, "secret 3"));
    studio.reserve(A, folder.id);
    studio.manage(
        A,
        Action::Warm { office: None, scope: folder.id, at: None, cut: None, relinks: None },
    );
    studio.take_snapshot(2, folder.id);
    studio.take_snapshot(3, show.id);
    studio.do_chores();
    studio.pass(1, &[]);
    [&moved, &file, &folder, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));

    let (order, restore) = (
        Keeping::Purge { project: show.id, is_now: false },
        Change::Restore { file: show.id, version: 1, base: None },
    );
    assert_eq!(studio.keep(A, order.clone()), Reply::Refused(Refusal::Forbidden));
    studio.keep(HUB, order.clone());
    studio.commit(A, restore.clone());
    studio.commit(A, delete_of(&show));
    studio.pass(8, &[C]);
    studio.run_round();
    studio.keep(HUB, order);
    studio.pass(6, &[C]);
    studio.run_round();
    assert_eq!(studio.tenure(77), Tenure::Kept);
    studio.pass(1, &[C]);
    assert_eq!(studio.expire(), [77, 78, 79]);
    studio.run_round();

    // Here a content's id and key are equal. A row that spares it has the id twice, and no key.
    let assert_is_erased = |studio: &Studio, is_pending: bool| {
        for (key, row) in &studio.tables {
            let ids = if is_pending && key.starts_with(keys::SPARED) { 2 } else { 0 };
            let whole = [&key[..], row].concat();
            let count = |bytes: &[u8]| whole.windows(bytes.len()).filter(|it| *it == bytes).count();
            let found: usize = (77..80).map(|tag| count(&[tag; 32])).sum();
            assert!(count(b"secret") == 0 && found <= ids, "{}", key.escape_ascii());
        }
    };
    assert_is_erased(&studio, true);
    studio.pass(1, &[]);
    studio.run_round();
    assert_is_erased(&studio, false);
    assert_eq!(studio.frozen(A, 1, film), Some(vec![FrozenBody::File(moved.made_by, bytes(1))]));
    assert_eq!(studio.refusal(A, restore), Refusal::NotFound);
    studio.folder(A, FileId::ROOT, "show");
    assert_eq!(studio.attempt(B, save_of(&file, 5)), Err(Hold::Purged));
}

#[test]
fn any_operation_is_safe_beside_purges_and_none_fills_a_purged_project() {
    for seed in 0..60 {
        let (mut studio, file) = retaining();
        let mut dice = Dice::new(seed, vec![FileId::ROOT, studio.project, studio.project, file.id]);
        let (under, from) = (studio.project, Cursor::default);
        for turn in 0..400 {
            let change = dice.change(&mut studio);
            drop(studio.attempt([A, B][turn % 2], change));
            if turn == 100 {
                studio.pass(1, &[]);
                let Ok(Answer::Files(tree)) = studio.ask(HUB, Query::Tree { under, from: from() })
                else {
                    panic!()
                };
                for it in tree.items.into_iter().rev().chain([studio.file(under)]) {
                    drop(studio.attempt(A, resolve_of(&it.entry, Keep::Current)));
                    drop(studio.attempt(A, delete_of(&it.entry)));
                }
                if studio.keep(HUB, Keeping::Purge { project: under, is_now: true }) != Reply::Done
                {
                    assert!(!studio.file(under).is_project(), "seed {seed}");
                    break;
                }
                studio.expire();
            } else if turn == 200 {
                studio.run_round();
            } else if turn > 200 {
                let is_inside = |id: &&FileId| matches!(studio.ask(HUB, Query::File(**id)), Ok(Answer::File(it)) if it.entry.parent == under);
                assert_eq!(dice.ids.iter().find(is_inside), None, "seed {seed}");
                assert!(studio.file(under).deleted.is_some(), "seed {seed}");
            }
        }
    }
}

#[test]
fn d66_letting_go_for_a_purge_ends_only_the_holds_whose_saves_are_in_its_project() {
    let (mut studio, elsewhere) = with_store();
    let show = studio.folder(A, FileId::ROOT, "show");
    let [gone, moved] = ["gone", "moved"].map(|name| studio.create(A, show.id, name, 2));
    let saves = [gone.made_by, moved.made_by, elsewhere.made_by, OpId::from((9, 9))];
    for (tag, save) in (0..).zip(saves) {
        let blocks = vec![BlockId([tag; 32])];
        studio.keep(A, Keeping::HoldBlocks { draft: tag.into(), save, blocks });
    }
    studio.commit(A, rename_of(&moved, studio.project, "moved"));
    [&gone, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    studio.keep(HUB, Keeping::Purge { project: show.id, is_now: true });
    studio.run_round();
    studio.pass(1, &[]);
    studio.run_round();
    let held = |it: &Studio| it.roots(Query::HeldBlocks { from: Cursor::default() });
    assert_eq!(held(&studio), [0, 1, 2, 3]);
    assert_eq!(studio.awaited(show.id), Some(vec![(A, Awaited::InUse)]));
    studio.keep(HUB, Keeping::GiveUpForPurge { machine: A, project: show.id });
    assert_eq!(held(&studio), [1, 2, 3]);
    studio.run_round();
    assert_eq!(studio.awaited(show.id), None);
}

#[test]
#[should_panic(expected = "roots at most")]
fn known_bug_e4_a_workstation_with_many_unsent_contents_can_still_renew() {
    let mut studio = Studio::new();
    let root = |it: usize| BlockId(*blake3::hash(&it.to_le_bytes()).as_bytes());
    let roots = (0..=limits::MAX_HELD_ROOTS).map(root).collect();
    assert_eq!(studio.keep(B, Keeping::Renew { since: studio.now, roots }), Reply::Done);
}
