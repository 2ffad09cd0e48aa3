use crate::support::*;

#[test]
fn a_restore_is_a_new_version_with_a_base_of_its_own() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(A, save_of(&v1, 2));
    let restore = |base| Change::Restore { file: v1.id, version: 1, base: Some(base) };
    assert_eq!(studio.refusal(B, restore(v1.made_by)), Refusal::Stale);
    let v3 = studio.commit(B, restore(v2.made_by));
    assert_eq!((v3.version, v3.content), (3, bytes(1)));
    studio.conflict(A, save_of(&v1, 4));
}

#[test]
fn the_trash_follows_a_folder_that_moves_and_is_found_by_path() {
    let mut studio = Studio::new();
    let [from, to] = ["from", "to"].map(|name| studio.folder(A, studio.project, name));
    let moved = studio.folder(A, from.id, "d");
    let file = studio.create(A, moved.id, "f", 1);
    studio.commit(A, delete_of(&file));
    studio.commit(A, rename_of(&moved, to.id, "e"));
    assert!(studio.trash(from.id).is_empty());
    assert_eq!(studio.trash(FileId::ROOT), ["/film/to/e/f"]);
    let path = DrivePath(["film", "to", "e", "F"].map(name).into());
    assert_eq!(
        studio.ask(B, Query::Lookup(path)),
        Ok(Answer::File(Box::new(studio.file(file.id))))
    );
}

#[test]
fn a_folder_goes_back_to_a_time() {
    let (mut studio, edited) = with_file();
    let project = studio.project;
    let folder = studio.folder(A, project, "d");
    let deleted = studio.create(A, folder.id, "deleted", 2);
    let replaced = studio.create(A, project, "replaced", 3);
    studio.create(A, project, "untouched", 4);
    let at = studio.now;

    studio.now = at + HOUR;
    studio.commit(B, save_of(&edited, 5));
    for entry in [&deleted, &folder, &replaced] {
        studio.commit(B, delete_of(entry));
    }
    studio.create(B, project, "replaced", 6);
    studio.create(B, project, "later", 7);

    let question =
        Query::RestorePlan { under: project, at, lag: Default::default(), from: Cursor::default() };
    let Ok(Answer::RestorePlan(plan)) = studio.ask(A, question) else { panic!() };
    assert_eq!((plan.items.len(), plan.next), (6, None));
    plan.items.into_iter().for_each(|step| _ = studio.commit(A, step.change));
    assert_eq!(studio.names(A, project), ["d", "f", "replaced", "untouched"]);
    for then in [edited, deleted, replaced] {
        let now = studio.file(then.id);
        assert_eq!((now.entry.content, now.deleted), (then.content, None));
    }
}

#[test]
fn y35_a_rename_applies_however_many_saves_it_has_missed() {
    let (mut studio, first) = with_file();
    (0..4100).fold(first.clone(), |last, it| studio.commit(B, save_of(&last, 2 + (it % 2) as u8)));
    studio.commit(A, rename_of(&first, studio.project, "monday"));
    assert_eq!(studio.names(A, studio.project), ["monday"]);
}

#[test]
fn y35_every_author_whose_file_keeps_a_folder_is_told() {
    let mut studio = Studio::new();
    let folder = studio.folder(A, studio.project, "shot");
    (0..100).for_each(|it| _ = studio.create(A, folder.id, &format!("comp.{it}"), 1));
    studio.create(B, folder.id, "grade", 2);
    assert_eq!(studio.refusal(A, delete_of(&folder)), Refusal::NotEmpty);
    assert!(studio.notices(B).contains(&NoticeKind::FolderKept));
}

#[test]
fn a_save_lands_at_its_folders_old_path_however_often_that_has_changed_project() {
    let landing = |moves: usize| {
        let mut studio = Studio::new();
        let (outsider, project) = (MachineId(9), studio.project);
        studio.manage(HUB, Action::Invite(invitation(9)));
        studio.join(invitation(9).id, outsider, "flo");
        studio.manage(
            HUB,
            Action::Grant { user: "flo".into(), project, access: Some(Access::Editor) },
        );
        let mut folder = studio.folder(A, project, "shot");
        let put = studio.creation(folder.id, "plate", 1);
        let ancestors = vec![folder.id, studio.project, FileId::ROOT];
        let late = Submission { ancestors, ..studio.submission(put) };
        let closed = ["one", "two"].map(|it| studio.folder(HUB, FileId::ROOT, it).id);
        for number in 0..moves {
            folder = studio.commit(HUB, rename_of(&folder, closed[number % 2], "secret"));
        }
        studio.resend(outsider, &late).unwrap();
        studio.names(outsider, project)
    };
    assert_eq!([2, 20].map(landing), [["shot"]; 2]);
}

#[test]
fn a_file_and_its_fork_are_one_deletion_whatever_a_gateway_did_between_them() {
    let (mut studio, file) = with_file();
    let [fork, later] = ["._f", "later"].map(|it| studio.create(A, studio.project, it, 1));
    let mut delete = |entry: &Entry, rest| {
        (0..100).for_each(|_| _ = studio.submission(delete_of(entry)));
        studio.now = studio.now + std::time::Duration::from_secs(rest);
        studio.commit(A, delete_of(entry));
        studio.file(entry.id).deleted.unwrap()
    };
    let [fork, file, later] = [delete(&fork, 0), delete(&file, 1), delete(&later, 60)];
    assert!(are_one_deletion(&fork, &file) && !are_one_deletion(&fork, &later));
}

#[test]
fn putting_back_a_version_of_any_age_tells_the_owner() {
    let is_told = |rules, tag| {
        let (mut studio, mut file) = with_file();
        studio.rules = rules;
        for later in [9].into_iter().chain([2, 3].repeat(150)) {
            file = studio.commit(A, save_of(&file, later));
        }
        let proof = Proof { loaded: vec![file.made_by], ..Proof::default() };
        let sent = Submission { proof, ..studio.submission(save_of(&file, tag)) };
        studio.resend(B, &sent).unwrap();
        !studio.notices(A).is_empty()
    };
    let cases = [(Rules::Eighth, 9), (Rules::Ninth, 9), (Rules::Ninth, 10)];
    assert_eq!(cases.map(|(rules, tag)| is_told(rules, tag)), [false, true, false]);
}
