//! No move, deletion or restore shortens a version's term, and a snapshot follows its folder.

use super::*;

impl Studio {
    fn snapshots(&self, asker: MachineId) -> Vec<Snapshot> {
        let answer = self.ask(asker, Query::Snapshots { from: Cursor::default() });
        let Ok(Answer::Snapshots(page)) = answer else { panic!() };
        page.items
    }
}

#[test]
fn e7_a_restore_leaves_the_deleted_version_the_term_of_the_trash() {
    let (mut studio, v1) = with_store();
    studio.retain(Retention { trash: Duration::MAX, ..A_WEEK });
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.commit(A, delete_of(&v2));
    studio.pass(40, &[]);
    studio.commit(A, Change::Restore { file: v1.id, version: 1, base: None });
    studio.pass(40, &[]);
    assert_eq!(studio.tenure(2), Tenure::Kept);
}

#[test]
fn e8_a_deleted_version_that_saw_a_midnight_has_the_daily_term() {
    let (mut studio, old) = with_store();
    studio.retain(Retention { daily: 90 * DAY, ..A_WEEK });
    studio.pass(1, &[]);
    let brief = studio.create(A, studio.project, "brief", 2);
    [&old, &brief].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    studio.pass(90, &[]);
    assert_eq!(studio.expire(), [2]);
    studio.pass(1, &[]);
    assert_eq!(studio.tenure(1), Tenure::Due);
}

#[test]
fn e20_another_projects_retention_starts_a_week_after_a_move() {
    for moves_on in [false, true] {
        let (mut studio, _) = retaining();
        let archive = studio.folder(A, FileId::ROOT, "archive");
        let reel = studio.folder(A, archive.id, "reel");
        let v1 = studio.create(A, reel.id, "cut", 7);
        let v2 = studio.commit(A, save_of(&v1, 8));
        studio.pass(30, &[]);
        studio.commit(A, rename_of(&reel, studio.project, "reel"));
        if moves_on {
            studio.commit(A, rename_of(&v2, studio.project, "cut"));
        }
        studio.pass(6, &[]);
        assert_eq!(studio.expire(), [0; 0]);
        studio.pass(2, &[]);
        assert_eq!(studio.expire(), [7]);
    }
}

#[test]
fn e3_a_workstation_holds_a_dropped_snapshots_versions_until_it_renews() {
    let (mut studio, v1) = retaining();
    studio.take_snapshot(1, studio.project);
    studio.do_chores();
    studio.commit(A, save_of(&v1, 2));
    studio.pass(30, &[]);
    studio.keep(A, Keeping::Snapshot(1, SnapshotStep::Drop));
    assert_eq!(studio.expire(), [0; 0]);
    studio.do_chores();
    studio.pass(30, &[C]);
    assert_eq!((studio.expire(), studio.tenure(1)), (vec![], Tenure::Held(C)));
    studio.pass(1, &[]);
    assert_eq!(studio.expire(), [1]);
}

#[test]
fn e6_a_snapshot_is_seen_and_purged_with_its_folders_present_project() {
    for purges_former in [true, false] {
        let (mut studio, _) = with_store();
        let [former, present] = ["a", "b"].map(|it| studio.folder(A, FileId::ROOT, it));
        let reel = studio.folder(A, former.id, "reel");
        studio.take_snapshot(1, reel.id);
        studio.do_chores();
        let reel = studio.commit(A, rename_of(&reel, present.id, "reel"));
        let (user, access) = (|| "bob".to_owned(), Some(Access::Viewer));
        let all_projects = Some(false);
        studio.manage(HUB, Action::SetUser { user: user(), admin: None, all_projects });
        studio.manage(HUB, Action::Grant { user: user(), project: former.id, access });
        assert_eq!(studio.frozen(B, 1, reel.id), None);

        let purged = if purges_former { &former } else { &present };
        [&reel, purged].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        let order = Keeping::Purge { project: purged.id, is_now: true };
        assert_eq!(studio.keep(HUB, order), Reply::Done);
        studio.run_round();
        assert_eq!(studio.snapshots(A).len(), usize::from(purges_former));
    }
}

#[test]
fn e6_snapshots_that_a_move_brings_together_have_different_names() {
    let (mut studio, _) = with_store();
    let advert = studio.folder(A, FileId::ROOT, "advert");
    for (id, scope) in [(1, studio.project), (2, advert.id)] {
        studio.keep(A, Keeping::Snapshot(id, SnapshotStep::Take { scope, name: name("lock") }));
        studio.do_chores();
    }
    studio.commit(A, rename_of(&advert, studio.project, "advert"));
    let all = Vec::from_iter(studio.snapshots(A).into_iter().map(|it| (it.project, it.name)));
    assert_eq!(all, ["lock", "lock (moved, 2)"].map(|it| (studio.project, name(it))));
}

#[test]
fn e10_renaming_or_deleting_a_project_is_news_of_its_snapshots() {
    let (mut studio, _) = with_store();
    let advert = studio.folder(A, FileId::ROOT, "advert");
    studio.take_snapshot(1, advert.id);
    studio.do_chores();
    let is_told = |it: &Studio| it.events.iter().any(|it| matches!(it.news, News::Snapshots));
    let advert = studio.commit(A, rename_of(&advert, FileId::ROOT, "spot"));
    assert!(is_told(&studio));
    studio.commit(A, delete_of(&advert));
    assert!(is_told(&studio));
}

#[test]
fn o142_forgetting_a_renames_source_keeps_the_owners_of_what_it_made() {
    let (mut studio, source) = retaining();
    let target = studio.create(B, studio.project, "target", 2);
    let from = Some(Seen { at: source.place(), version: source.made_by });
    let live = studio.commit(B, Put { from, ..save_of(&target, 1) });
    let owners = |it: &Studio| it.tables.contains_key(&keys::owners(live.made_by));
    assert!(owners(&studio));
    for _ in 0..4 {
        studio.pass(8, &[]);
        studio.run_round();
    }
    assert!(studio.ask(HUB, Query::File(source.id)).is_err());
    assert!(owners(&studio));
}

#[test]
fn e5_what_is_left_of_an_expired_version_cannot_be_saved() {
    let (mut studio, v1) = retaining();
    let other = studio.create(A, studio.project, "other", 2);
    studio.commit(A, delete_of(&v1));
    studio.pass(30, &[]);
    assert_eq!(studio.expire(), [1]);
    let content = studio.file(v1.id).entry.content;
    let refusal = studio.refusal(A, Put { content, ..save_of(&other, 3) });
    assert!(refusal.to_string().contains("expired"));
}

#[test]
fn e28_no_move_or_restore_hides_a_file_from_a_listing_by_id() {
    let (mut studio, _) = with_store();
    let wip = studio.folder(A, FileId::ROOT, "wip");
    (0..5000).for_each(|number| _ = studio.create(A, studio.project, &number.to_string(), 2));
    let [master, gone] = ["master", "gone"].map(|it| studio.create(A, wip.id, it, 3));
    studio.commit(A, delete_of(&gone));
    let page = |studio: &Studio, from| match studio
        .ask(HUB, Query::FilesById { under: FileId::ROOT, from })
    {
        Ok(Answer::Files(page)) => page,
        other => panic!("{other:?}"),
    };
    let Page { mut items, mut next } = page(&studio, Cursor::default());
    assert!(items.iter().all(|it| it.entry.id != master.id));
    studio.commit(A, rename_of(&wip, FileId::ROOT, "delivered"));
    studio.commit(A, Change::Restore { file: gone.id, version: 1, base: None });
    while let Some(more) = next.map(|from| page(&studio, from)) {
        next = more.next;
        items.extend(more.items);
    }
    assert_eq!(items.len(), 5003);
}
