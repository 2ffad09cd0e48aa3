//! Queued moves that meet a colleague's work, and what a change says of its projects.

use super::*;

#[test]
fn z128_a_queued_move_shares_only_the_version_that_its_mover_had() {
    for is_release_1 in [false, true] {
        let (mut studio, closed, _) = studio();
        let (brief, film) = (studio.create(A, closed, "brief", 1), studio.project);
        let mut sent = queued(&mut studio, rename_of(&brief, film, "brief"));
        sent.meant.take_if(|_| is_release_1);
        studio.commit(B, save_of(&brief, SECRET));
        let shared = studio.resend(A, &sent).unwrap().file().unwrap();
        assert_eq!(tags_of(&studio, shared), [1]);
        assert_eq!(studio.file(brief.id).path.to_string(), "/closed/brief");
        assert!([A, B].iter().all(|it| studio.notices(*it).contains(&NoticeKind::MovedInPart)));
        // The mover goes on from what she moved.
        let at = Place { folder: film, name: name("brief") };
        assert_eq!(studio.commit(A, Put { at, ..save_of(&brief, 2) }).id, shared);
        assert_private(&studio);
    }
}

#[test]
fn z128_it_takes_the_whole_file_if_its_mover_had_that_or_nobody_gains_by_it() {
    for has_guest in [false, true] {
        let (mut studio, closed, _) = studio();
        let (first, film) = (studio.create(B, closed, "brief", 1), studio.project);
        let brief = studio.commit(B, save_of(&first, 2));
        let sent = queued(&mut studio, rename_of(&brief, film, "brief"));
        if !has_guest {
            grant(&mut studio, film, None);
            studio.commit(B, save_of(&brief, 3));
        }
        assert_eq!(studio.resend(A, &sent), Ok(Verdict::Committed { file: brief.id }));
        assert_eq!(studio.file(brief.id).path.to_string(), "/film/brief");
    }
}

#[test]
fn z128_nor_does_it_share_a_later_attribute() {
    let (mut studio, closed, _) = studio();
    let (brief, film) = (studio.create(A, closed, "brief", 1), studio.project);
    let sent = queued(&mut studio, rename_of(&brief, film, "brief"));
    studio.commit(B, labelling(&brief, SECRET));
    let shared = studio.resend(A, &sent).unwrap().file().unwrap();
    assert!(studio.file(shared).entry.attributes.xattrs.is_empty());
    assert!(studio.file(brief.id).deleted.is_some());
}

#[test]
fn z128_a_folders_move_that_its_program_gave_up_on_shares_nothing() {
    let (mut studio, _, cut) = studio();
    let film = studio.project;
    let mut sent = queued(&mut studio, rename_of(&cut, film, "cut"));
    sent.meant.as_mut().unwrap().is_overdue = true;
    studio.create(B, cut.id, "fees", SECRET);
    assert!(matches!(studio.resend(A, &sent), Ok(Verdict::Refused(_))));
    assert_private(&studio);
}

#[test]
fn z127_a_move_into_a_closed_project_does_not_follow_that_into_the_open_one() {
    let (mut studio, closed, _) = studio();
    let (film, project) = (studio.project, studio.file(closed).entry);
    let file = studio.create(A, film, "x", 1);
    let sent = queued(&mut studio, rename_of(&file, closed, "title"));
    studio.commit(HUB, rename_of(&project, film, "closed"));
    studio.resend(A, &sent).unwrap();
    assert_eq!(studio.file(file.id).path.to_string(), "/closed/title");
}

#[test]
fn z120_a_stand_in_is_made_in_no_folder_that_has_become_a_project() {
    let (mut studio, _, cut) = studio();
    let audio = studio.folder(A, cut.id, "audio");
    let save = studio.creation(audio.id, "mix", SECRET);
    let save = queued(&mut studio, save);
    studio.commit(B, rename_of(&audio, studio.project, "audio"));
    studio.commit(HUB, rename_of(&cut, FileId::ROOT, "cut"));
    grant(&mut studio, cut.id, Some(Access::Viewer));
    let file = studio.resend(A, &save).unwrap().file().unwrap();
    assert_eq!(studio.file(file).path.to_string(), "/closed/cut/audio/mix");
}

#[test]
fn a_folder_that_was_deleted_in_a_closed_project_comes_back_without_what_it_got_there() {
    let (mut studio, closed, _) = studio();
    let outer = studio.folder(A, studio.project, "outer");
    let inner = studio.folder(A, outer.id, "inner");
    let save = studio.creation(inner.id, "late", 1);
    let save = queued(&mut studio, save);
    let outer = studio.commit(B, rename_of(&outer, closed, "outer"));
    let secret = studio.commit(B, rename_of(&inner, outer.id, "title"));
    studio.commit(B, labelling(&secret, SECRET));
    studio.commit(B, delete_of(&secret));
    studio.commit(B, rename_of(&outer, studio.project, "outer"));
    let file = studio.resend(A, &save).unwrap().file().unwrap();
    assert_eq!(studio.file(file).path.to_string(), "/film/outer/inner/late");
    assert!(studio.file(inner.id).entry.attributes.xattrs.is_empty());
}

#[test]
fn z130_notices_name_no_project_that_their_user_has_lost() {
    let (mut studio, closed, _) = studio();
    grant(&mut studio, closed, Some(Access::Editor));
    for folder in [closed, studio.project] {
        let file = studio.create(GUEST, folder, "doc", 1);
        studio.commit(B, save_of(&file, 2));
        studio.conflict(GUEST, save_of(&file, 3));
    }
    grant(&mut studio, closed, None);
    let paths = Vec::from_iter(notices_for_guest(&studio).iter().map(|it| it.path.to_string()));
    assert_eq!(paths, ["/film/doc"]);
}

#[test]
fn work_in_a_new_folder_goes_to_the_stand_in_of_a_project_that_has_moved() {
    let (mut studio, closed, _) = studio();
    let (film, project) = (studio.project, studio.file(closed).entry);
    let (folder, making) = studio.making(closed, "new");
    let making = queued(&mut studio, making);
    let save = studio.creation(folder, "plan", SECRET);
    let save = Submission {
        ancestors: vec![FileId::ROOT, closed, folder],
        folder_path: Some(DrivePath(vec![name("closed"), name("new")])),
        meant: Some(Meant::new(closed, closed)),
        ..studio.submission(save)
    };
    studio.commit(HUB, rename_of(&project, film, "closed"));
    studio.resend(A, &making).unwrap();
    let file = studio.resend(A, &save).unwrap().file().expect("it is refused");
    assert_eq!(studio.file(file).path.to_string(), "/closed/new/plan");
    assert_private(&studio);
}

#[test]
#[should_panic(expected = "hidden trash is counted")]
fn known_bug_usage_counts_only_the_trash_that_its_asker_may_see() {
    let (mut studio, _, cut) = studio();
    let (film, fees) = (studio.project, studio.create(A, cut.id, "fees", SECRET));
    studio.commit(A, delete_of(&fees));
    studio.commit(A, rename_of(&cut, film, "cut"));
    let Ok(Answer::Usage(report)) = studio.ask(GUEST, Query::Usage(film)) else { panic!() };
    assert_eq!(report.usage.trash_bytes, 0, "hidden trash is counted");
}

#[test]
fn a_rename_that_meets_another_file_brings_no_attribute_from_where_its_own_has_gone() {
    let (mut studio, closed, _) = studio();
    let (film, file) = (studio.project, studio.create(A, studio.project, "a", 1));
    let sent = queued(&mut studio, rename_of(&file, film, "b"));
    let hidden = studio.commit(B, rename_of(&file, closed, "a"));
    studio.commit(B, labelling(&hidden, SECRET));
    let other = studio.create(B, film, "b", 2);
    assert!(matches!(studio.resend(A, &sent), Ok(Verdict::Conflict { .. })));
    let question = Query::History { file: other.id, from: Cursor::default() };
    let Ok(Answer::History(page)) = studio.ask(GUEST, question) else { panic!() };
    assert!(page.items.iter().all(|it| it.attributes.xattrs.is_empty()));
}

#[test]
fn z201_a_project_that_was_made_offline_merges_only_with_one_that_has_no_members() {
    for has_guest in [false, true] {
        let (mut studio, ..) = studio();
        let (id, making) = studio.making(FileId::ROOT, "pitch");
        let making = queued(&mut studio, making);
        let other = studio.folder(B, FileId::ROOT, "pitch").id;
        has_guest.then(|| grant(&mut studio, other, Some(Access::Viewer)));
        let file = if has_guest { id } else { other };
        assert_eq!(studio.resend(A, &making), Ok(Verdict::Committed { file }));
        assert_eq!(studio.notices(A).contains(&NoticeKind::SpareName), has_guest);
    }
}

#[test]
fn z200_work_for_a_purged_project_follows_no_file_or_folder_to_new_readers() {
    let (mut studio, _) = crate::keeping::with_store();
    let (film, closed) = (studio.project, studio.folder(A, FileId::ROOT, "closed"));
    studio.manage(HUB, Action::Invite(invitation(1)));
    studio.join(invitation(1).id, GUEST, "guest");
    grant(&mut studio, film, Some(Access::Viewer));
    let (cut, brief) =
        (studio.folder(A, closed.id, "cut"), studio.create(A, closed.id, "brief", 1));
    let saves = [save_of(&brief, SECRET), studio.creation(cut.id, "new", SECRET)];
    let saves = saves.map(|it| queued(&mut studio, it));
    studio.commit(A, rename_of(&brief, film, "brief"));
    studio.commit(A, rename_of(&cut, film, "cut"));
    studio.commit(A, delete_of(&closed));
    studio.keep(HUB, Keeping::Purge { project: closed.id, is_now: true });
    studio.run_round();
    assert_eq!(saves.map(|it| studio.resend(B, &it)), [Err(Hold::Purged), Err(Hold::Purged)]);
    assert_private(&studio);
}

#[test]
fn z206_nor_does_one_about_a_path_that_they_sent() {
    let (mut studio, closed, cut) = studio();
    grant(&mut studio, closed, Some(Access::Editor));
    let (file, other) = (studio.create(A, cut.id, "a", 1), studio.folder(A, FileId::ROOT, "other"));
    let sent = queued(&mut studio, rename_of(&file, cut.id, "b"));
    studio.commit(B, rename_of(&cut, other.id, "cut"));
    studio.resend(GUEST, &sent).unwrap();
    assert_eq!(studio.notices(GUEST).len(), 1);
    grant(&mut studio, closed, None);
    assert_eq!(studio.notices(GUEST), []);
}

#[test]
#[should_panic(expected = "a deleted file is shared")]
fn known_bug_z207_a_save_of_a_file_that_was_deleted_stays_in_the_project_of_that() {
    let (mut studio, _, cut) = studio();
    let (film, fees) = (studio.project, studio.create(A, cut.id, "fees", 1));
    studio.commit(A, delete_of(&fees));
    studio.commit(A, rename_of(&cut, film, "cut"));
    let save = queued(&mut studio, save_of(&fees, SECRET));
    _ = studio.resend(B, &save);
    assert!(!in_guests_reach(&studio).1.contains(&SECRET), "a deleted file is shared");
}
