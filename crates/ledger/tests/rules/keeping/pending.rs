//! A purge never outranks a hold, and says what it has left.

use rushes_ledger::rows::Rows;

use super::*;

impl Studio {
    /// The tags of those that a query gives.
    pub(super) fn roots(&self, query: Query) -> Vec<u8> {
        let Ok(Answer::HeldBlocks(page)) = self.ask(STORE, query) else { panic!() };
        page.items.iter().map(|it| it.0[0]).collect()
    }

    pub(super) fn spared(&self, which: Sparing) -> Vec<u8> {
        self.roots(Query::SparedRoots { which, from: Cursor::default() })
    }

    /// `None` unless its purge is pending.
    pub(super) fn awaited(&self, project: FileId) -> Option<Vec<(MachineId, Awaited)>> {
        let Ok(Answer::PendingPurges(all)) = self.ask(HUB, Query::PendingPurges) else { panic!() };
        all.into_iter().find(|it| it.project == project).map(|it| it.awaited)
    }

    /// Makes a project with one content, and purges it.
    fn purged(&mut self, name: &str, tag: u8) -> FileId {
        let show = self.folder(A, FileId::ROOT, name);
        let clip = self.create(A, show.id, "clip", tag);
        [&clip, &show].into_iter().for_each(|it| _ = self.commit(A, delete_of(it)));
        assert_eq!(self.keep(HUB, Keeping::Purge { project: show.id, is_now: true }), Reply::Done);
        self.run_round();
        show.id
    }

    fn renew(&mut self, machine: MachineId, tags: &[u8]) {
        let roots = tags.iter().map(|tag| BlockId([*tag; 32])).collect();
        assert_eq!(self.keep(machine, Keeping::Renew { since: self.now, roots }), Reply::Done);
    }

    fn let_go(&mut self, machine: MachineId, project: FileId) -> Reply {
        self.keep(HUB, Keeping::GiveUpForPurge { machine, project })
    }
}

#[test]
fn e4_a_purge_erases_at_once_and_spares_its_blocks_until_every_workstation_has_reported() {
    let (mut studio, _) = with_store();
    let show = studio.purged("show", 2);
    assert_eq!(studio.trash(show), [""; 0]);
    studio.renew(C, &[]);
    for _ in 0..3 {
        studio.pass(400, &[C]);
        studio.run_round();
        assert_eq!(studio.spared(Sparing::Held), [2]);
        assert_eq!(studio.awaited(show), Some(vec![(C, Awaited::Unheard)]));
    }
    studio.renew(C, &[2]);
    studio.run_round();
    assert_eq!(studio.spared(Sparing::Held), [2]);
    assert_eq!(studio.awaited(show), Some(vec![(C, Awaited::InUse)]));
    studio.renew(C, &[]);
    assert_eq!(studio.awaited(show), Some(vec![]), "its blocks are still there");
    studio.run_round();
    assert_eq!(studio.awaited(show), None);
}

#[test]
fn limit_e19_a_purge_that_cannot_wait_keeps_nothing_for_an_image_of_a_disk_that_has_reported() {
    let (mut studio, _) = with_store();
    let show = studio.purged("show", 2);
    // An image from before this is a machine that was only switched off, and so may copy the clip.
    studio.pass(1, &[]);
    studio.run_round();
    assert_eq!((studio.spared(Sparing::Held), studio.awaited(show)), (Vec::new(), None));
}

#[test]
fn e4_letting_go_for_one_purge_leaves_the_workstations_other_holds() {
    let (mut studio, v1) = retaining();
    studio.commit(A, save_of(&v1, 4));
    let [show, ad] = [("show", 2), ("ad", 3)].map(|(name, tag)| studio.purged(name, tag));
    studio.pass(30, &[C]);
    let refusal = studio.keep(A, Keeping::GiveUpForPurge { machine: C, project: show });
    assert_eq!(refusal, Reply::Refused(Refusal::Forbidden));
    assert_ne!(studio.let_go(C, studio.project), Reply::Done);
    assert_eq!(studio.let_go(C, show), Reply::Done);
    studio.run_round();
    assert_eq!((studio.awaited(show), studio.spared(Sparing::Held)), (None, vec![3]));
    assert_eq!(studio.awaited(ad), Some(vec![(C, Awaited::Unheard)]));
    assert_eq!(studio.tenure(1), Tenure::Held(C));
}

#[test]
fn e4_a_content_of_two_purges_stays_until_both_have_let_go() {
    let (mut studio, _) = with_store();
    let [show, ad] = ["show", "ad"].map(|name| studio.purged(name, 2));
    studio.pass(1, &[C]);
    for (project, held) in [(show, vec![2]), (ad, vec![])] {
        studio.let_go(C, project);
        studio.run_round();
        assert_eq!((studio.awaited(project), studio.spared(Sparing::Held)), (None, held));
    }
}

#[test]
fn e4_one_that_was_let_go_of_is_heeded_again_if_it_reports_in_time() {
    let (mut studio, _) = with_store();
    let show = studio.purged("show", 2);
    studio.pass(1, &[C]);
    studio.renew(C, &[2]);
    studio.let_go(C, show);
    assert_eq!(studio.spared(Sparing::Ended), [2]);
    studio.pass(1, &[C]);
    studio.renew(C, &[2]);
    studio.run_round();
    assert_eq!(studio.spared(Sparing::Held), [2]);
}

#[test]
fn e4_a_revoked_workstation_is_awaited_unless_it_left_before_the_content_was_made() {
    let (mut studio, _) = with_store();
    studio.manage(HUB, Action::Revoke(B));
    studio.pass(1, &[]);
    let show = studio.purged("show", 2);
    studio.manage(HUB, Action::Revoke(C));
    studio.pass(1, &[]);
    assert_eq!(studio.awaited(show), Some(vec![(C, Awaited::Unheard)]));
    studio.keep(HUB, Keeping::GiveUp(C));
    studio.run_round();
    assert_eq!(studio.awaited(show), None);
}

#[test]
fn e4_a_late_save_follows_a_file_that_was_moved_out_before_its_project_was_purged() {
    for (is_nested, is_erased) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut studio, _) = with_store();
        let show = studio.folder(A, FileId::ROOT, "show");
        let reel = studio.folder(A, show.id, "reel");
        let folder = if is_nested { reel.id } else { show.id };
        let [cut, left] = ["cut", "left"].map(|name| studio.create(A, folder, name, 2));
        let moved = studio.commit(A, rename_of(&cut, studio.project, "kept"));
        [&left, &reel, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        studio.keep(HUB, Keeping::Purge { project: show.id, is_now: true });
        match is_erased {
            true => studio.run_round(),
            false => _ = studio.open(),
        }
        assert!(studio.attempt(B, save_of(&left, 3)).is_err());
        assert!(studio.attempt(A, save_of(&cut, 3)).is_err(), "its mover means the old name");
        let saved = studio.commit(B, save_of(&cut, 3));
        assert_eq!((saved.id, saved.place(), &saved.content), (cut.id, moved.place(), &bytes(3)));
        let again = Put { base: Base::Edited(saved.made_by), ..save_of(&cut, 4) };
        assert_eq!(studio.commit(B, again).content, bytes(4));
        assert_eq!(sides(&studio.conflict(C, save_of(&cut, 5))), [Some(bytes(5))]);
    }
}

#[test]
fn e26_a_purge_blanks_no_line_by_its_text_and_counts_those_that_it_cannot_place() {
    let (mut studio, kept) = with_store();
    studio.rules = Rules::Sixth;
    let film = studio.file(studio.project).entry;
    studio.reserve(A, kept.id);
    studio.rules = Rules::LATEST;
    studio.commit(A, rename_of(&film, FileId::ROOT, "film 1"));
    let namesake = studio.purged("film", 2);
    let lines = studio.tables.all::<AuditRecord>(keys::AUDIT);
    assert!(lines.iter().any(|it| it.action == "reserve" && it.detail.contains("/film/f")));
    let unerased = Unerased { audit_lines: 1, ..Unerased::default() };
    assert_eq!(studio.ask(HUB, Query::Unerased(namesake)), Ok(Answer::Unerased(unerased)));
}

#[test]
fn e19_an_absent_workstation_holds_what_an_image_of_its_disk_could_still_build_on() {
    let (mut studio, v1) = retaining();
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.pass(2, &[]);
    studio.commit(A, save_of(&v2, 3));
    studio.pass(6, &[]);
    studio.pass(1000, &[C]);
    assert_eq!((studio.expire(), studio.tenure(2)), (vec![1], Tenure::Held(C)));
    studio.pass(1, &[]);
    assert_eq!(studio.expire(), [1, 2]);
}

#[test]
fn z40_a_dropped_snapshot_spares_its_purged_files_until_every_workstation_has_reported() {
    let (mut studio, file) = with_store();
    studio.take_snapshot(1, studio.project);
    studio.do_chores();
    let scrap = studio.folder(A, FileId::ROOT, "scrap");
    let moved = studio.commit(A, rename_of(&file, scrap.id, "f"));
    [&moved, &scrap].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    studio.keep(HUB, Keeping::Purge { project: scrap.id, is_now: true });
    studio.run_round();
    studio.pass(30, &[]);
    studio.run_round();
    assert_eq!(studio.keep(A, Keeping::Snapshot(1, SnapshotStep::Drop)), Reply::Done);
    studio.do_chores();
    studio.pass(1, &[C]);
    studio.run_round();
    assert_eq!((studio.appraisals(None), studio.spared(Sparing::Held)), (vec![], vec![1]));
    studio.renew(C, &[1]);
    assert_eq!(studio.spared(Sparing::Held), [1]);
    studio.renew(C, &[]);
    assert_eq!(studio.spared(Sparing::Ended), [1]);
}

#[test]
fn z46_a_held_content_that_no_version_has_is_kept_unless_a_purge_has_let_go_of_it() {
    let (mut studio, _) = with_store();
    let show = studio.purged("show", 2);
    studio.pass(1, &[]);
    studio.renew(C, &[2, 7]);
    studio.let_go(C, show);
    let held = |it: &Studio| it.roots(Query::HeldRoots { from: Cursor::default() });
    assert_eq!(held(&studio), [7]);
    studio.keep(HUB, Keeping::GiveUp(C));
    assert_eq!(held(&studio), [0; 0]);
}

#[test]
fn e40_a_workstation_of_a_lost_history_holds_until_it_has_joined_again_or_is_let_go_of() {
    let (late, heir) = (MachineId(10), MachineId(11));
    for joins_again in [true, false] {
        let (mut studio, v1) = retaining();
        let mut lost = studio.clone();
        lost.manage(HUB, Action::Invite(invitation(2)));
        lost.join(invitation(2).id, late, "late");
        studio.commit(A, save_of(&v1, 4));
        let show = studio.folder(A, FileId::ROOT, "show");
        let clip = studio.create(A, show.id, "clip", 2);
        studio.manage(HUB, Action::BeginRecovery);
        register(&lost.tables).into_iter().for_each(|it| _ = studio.manage(HUB, Action::Heed(it)));
        studio.manage(HUB, Action::AllowReservations);
        [&clip, &show].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        studio.keep(HUB, Keeping::Purge { project: show.id, is_now: true });
        studio.run_round();
        studio.pass(30, &[]);
        assert_eq!(studio.awaited(show.id), Some(vec![(late, Awaited::Unheard)]));
        assert_eq!(studio.tenure(1), Tenure::Held(late));
        if joins_again {
            studio.manage(HUB, Action::Invite(invitation(3)));
            studio.join(invitation(3).id, heir, "late");
            studio.keep(heir, Keeping::TakeOverLoans(vec![late]));
            assert_eq!(studio.spared(Sparing::Held), [2]);
            studio.pass(1, &[]);
            studio.renew(heir, &[]);
        } else {
            assert_eq!(studio.keep(HUB, Keeping::GiveUp(late)), Reply::Done);
        }
        assert_eq!((studio.spared(Sparing::Ended), studio.tenure(1)), (vec![2], Tenure::Due));
    }
}
