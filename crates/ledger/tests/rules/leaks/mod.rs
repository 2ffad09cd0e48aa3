//! Nothing leaves a project, unless a member moves that very thing. The guest has only `/film`.

mod crossing;
mod random;

use std::collections::BTreeSet;

use crate::outsiders::{GUEST, grant, with_guest_editor};
use crate::support::*;

const SECRET: u8 = 77;

/// With the project `/closed`, and its folder `cut`.
fn studio() -> (Studio, FileId, Entry) {
    let mut studio = with_guest_editor();
    let closed = studio.folder(A, FileId::ROOT, "closed").id;
    let cut = studio.folder(A, closed, "cut");
    (studio, closed, cut)
}

fn files(studio: &Studio, by: MachineId, question: Query) -> Vec<Located> {
    let Ok(Answer::Files(Page { items, next: None })) = studio.ask(by, question) else { panic!() };
    items
}

/// The files that any listing shows the guest, and the tags of all their versions.
fn in_guests_reach(studio: &Studio) -> (BTreeSet<FileId>, BTreeSet<u8>) {
    let (under, from) = (FileId::ROOT, Cursor::default);
    let questions = [
        Query::Tree { under, from: from() },
        Query::Trash { under, from: from() },
        Query::LastInTrash { under, from: from() },
        Query::FilesById { under, from: from() },
    ];
    let found = questions.into_iter().flat_map(|it| files(studio, GUEST, it));
    let ids = BTreeSet::from_iter(found.map(|it| it.entry.id));
    let tags = ids.iter().flat_map(|it| tags_of(studio, *it)).collect();
    (ids, tags)
}

/// Every entry of every snapshot that the guest can list.
fn frozen_for_guest(studio: &Studio) -> Vec<FrozenEntry> {
    let (mut all, mut next) = (Vec::new(), vec![FrozenFolder::Top]);
    while let Some(folder) = next.pop() {
        let question = Query::Frozen { folder, from: Cursor::default() };
        let Ok(Answer::Frozen(page)) = studio.ask(GUEST, question) else { panic!() };
        for entry in page.items {
            if let FrozenBody::Folder(inner) = entry.body {
                next.push(inner);
            }
            all.extend(entry.version.is_some().then_some(entry));
        }
    }
    all
}

fn notices_for_guest(studio: &Studio) -> Vec<Notice> {
    let Ok(Answer::Notices(all)) = studio.ask(GUEST, Query::Notices { after: 0 }) else { panic!() };
    all
}

fn tags_of(studio: &Studio, file: FileId) -> Vec<u8> {
    let contents = studio.history(file).into_iter().flatten();
    contents.filter_map(|it| Some(it.blocks()?.root.0[0])).collect()
}

fn assert_private(studio: &Studio) {
    assert!(!in_guests_reach(studio).1.contains(&SECRET));
}

/// The folders from the root down to `folder`, and its path.
fn way_to(studio: &Studio, folder: FileId) -> (Vec<FileId>, DrivePath) {
    let parent = |it: &FileId| (*it != FileId::ROOT).then(|| studio.file(*it).entry.parent);
    let mut ids = Vec::from_iter(std::iter::successors(Some(folder), parent));
    ids.reverse();
    let names = ids[1..].iter().map(|it| studio.file(*it).entry.name).collect();
    (ids, DrivePath(names))
}

fn project_of(studio: &Studio, folder: FileId) -> FileId {
    way_to(studio, folder).0.get(1).copied().unwrap_or(FileId::ROOT)
}

fn labelling(entry: &Entry, tag: u8) -> Change {
    let label = (ByteBuf::from("user.label"), Some(ByteBuf::from([tag])));
    let patch = AttributePatch { xattrs: [label].into(), ..Default::default() };
    match entry.is_folder() {
        true => Change::SetFolderAttributes { folder: entry.id, patch },
        false => {
            Change::SetAttributes { of: Seen { at: entry.place(), version: entry.made_by }, patch }
        }
    }
}

/// As a workstation queues it, with what it knows of the tree now.
fn queued(studio: &mut Studio, change: impl Into<Change>) -> Submission {
    let mut sent = studio.submission(change);
    let (from, to) = match &sent.operation.change {
        Change::Put(put) => (put.from.as_ref().map(|it| it.at.clone()), Some(put.at.clone())),
        Change::Move { from: Seen { at: from, .. }, to, .. }
        | Change::MoveFolder { from, to, .. } => (Some(from.clone()), Some(to.clone())),
        Change::Clear(seen) => (Some(seen.at.clone()), None),
        Change::DeleteFolder { folder, .. } => (Some(studio.file(*folder).entry.place()), None),
        Change::MakeFolder { place: at, .. }
        | Change::Succeed { at, .. }
        | Change::SetAttributes { of: Seen { at, .. }, .. } => (None, Some(at.clone())),
        _ => (None, None),
    };
    let own = match sent.operation.change {
        Change::SetFolderAttributes { folder, .. } => Some(folder),
        _ => None,
    };
    sent.ancestors.extend(own.into_iter().flat_map(|it| way_to(studio, it).0));
    let ends = Vec::from_iter(from.iter().chain(&to).map(|it| it.folder).chain(own));
    if let Some((first, last)) = ends.first().zip(ends.last()) {
        let mut meant = Meant::new(project_of(studio, *first), project_of(studio, *last));
        if let Change::Move { from, .. } = &sent.operation.change
            && meant.from != meant.to
        {
            let (folder, from, name) = (from.at.folder, Cursor::default(), &from.at.name);
            let Ok(Answer::List(page)) = studio.ask(HUB, Query::List { folder, from }) else {
                panic!()
            };
            let file = page.items.into_iter().find(|it| it.name == *name).unwrap();
            let heard = Some(VersionId(file.id, file.version));
            meant.shared = Some(Shared { heard, attributes: file.attributes }.into());
        }
        sent.meant = Some(meant);
    }
    if let Some(from) = from {
        let (ids, mut path) = way_to(studio, from.folder);
        path.0.push(from.name);
        sent.ancestors.extend(ids);
        sent.source_path = Some(path);
    }
    if let Some(to) = to {
        let (ids, path) = way_to(studio, to.folder);
        sent.ancestors.extend(ids);
        sent.folder_path = matches!(sent.operation.change, Change::Put(_)).then_some(path);
    }
    sent
}

#[test]
fn y4_an_outdated_save_conflicts_without_the_version_that_is_in_another_project() {
    let (mut studio, closed, _) = studio();
    let old = studio.folder(B, studio.project, "old");
    let notes = studio.create(B, old.id, "notes", 1);
    studio.commit(B, rename_of(&old, closed, "old"));
    studio.commit(B, save_of(&notes, SECRET));
    let new = studio.folder(B, studio.project, "old");
    let (base, replaced) = (Base::Refilled(notes.made_by), Some(old.id));
    let save = Put { base, replaced, ..studio.creation(new.id, "notes", 2) };
    assert_eq!(sides(&studio.conflict(A, save)), [Some(bytes(2))]);
    assert_private(&studio);
}

#[test]
fn y4_what_a_name_held_in_a_closed_project_is_nothing_to_an_outsiders_save() {
    let (mut studio, closed, cut) = studio();
    let own = studio.create(GUEST, studio.project, "notes", 1);
    let private = studio.create(B, cut.id, "notes", SECRET);
    studio.commit(B, rename_of(&private, closed, "private"));
    studio.commit(B, rename_of(&cut, studio.project, "cut"));
    let save = Put { base: Base::Refilled(own.made_by), ..studio.creation(cut.id, "notes", 2) };
    studio.commit(GUEST, save);
    assert_private(&studio);
}

#[test]
fn y4_a_version_that_the_saver_moved_away_is_no_side_in_another_project() {
    let (mut studio, closed, cut) = studio();
    let first = studio.create(A, cut.id, "notes", 1);
    let private = studio.commit(B, save_of(&first, SECRET));
    studio.commit(A, rename_of(&private, closed, "kept"));
    studio.create(B, cut.id, "notes", 3);
    studio.commit(A, rename_of(&cut, studio.project, "cut"));
    studio.conflict(A, save_of(&first, 4));
    assert_private(&studio);
}

#[test]
fn y4_an_unfinished_save_and_a_succession_stay_in_their_projects() {
    let (mut studio, _, cut) = studio();
    let out = studio.create(A, cut.id, "out", 1);
    studio.commit(A, rename_of(&out, studio.project, "trailer"));
    let half = Put { kind: SaveKind::Unfinished, ..studio.creation(cut.id, "out", SECRET) };
    let Ok(Verdict::Kept { file, .. }) = studio.attempt(A, half) else { panic!("it is lost") };
    assert_eq!(tags_of(&studio, file), [SECRET]);

    let first = studio.create(A, cut.id, "edit", 2);
    studio.commit(B, save_of(&first, SECRET));
    let at = studio.create(A, studio.project, "edit", 3).place();
    studio.commit(A, Change::Succeed { at, replaced: cut.id, base: first.made_by });
    assert_private(&studio);
    assert_ne!(studio.notices(B), []);
}

#[test]
fn y4_queued_work_follows_a_colleagues_move_only_to_where_it_gets_no_new_reader() {
    for (moves_folder, is_exposed) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut studio, closed, cut) = studio();
        let other = studio.folder(A, FileId::ROOT, "other").id;
        let notes = studio.create(A, cut.id, "notes", 1);
        let save = queued(&mut studio, save_of(&notes, SECRET));
        let to = if is_exposed { studio.project } else { other };
        studio.commit(B, rename_of(if moves_folder { &cut } else { &notes }, to, "moved"));
        let Ok(Verdict::Committed { file }) = studio.resend(A, &save) else { panic!() };
        assert_eq!(way_to(&studio, file).0[1], if is_exposed { closed } else { other });
        assert_eq!(studio.notices(A).contains(&NoticeKind::NotFollowed), is_exposed);
        assert_private(&studio);
    }
}

#[test]
fn y4_a_project_that_has_taken_anothers_name_gets_none_of_its_queued_work() {
    for is_deleted in [false, true] {
        let (mut studio, closed, cut) = studio();
        let notes = studio.create(A, closed, "notes", 1);
        let save = queued(&mut studio, save_of(&notes, SECRET));
        studio.create(A, studio.project, "notes", 2);
        let [closed, film] = [closed, studio.project].map(|it| studio.file(it).entry);
        match is_deleted {
            true => {
                [&notes, &cut, &closed].iter().for_each(|it| _ = studio.commit(A, delete_of(it)))
            }
            false => _ = studio.commit(A, rename_of(&closed, FileId::ROOT, "former")),
        }
        studio.commit(A, rename_of(&film, FileId::ROOT, "closed"));
        let file = studio.resend(B, &save).unwrap().file().unwrap();
        assert!(tags_of(&studio, file).contains(&SECRET));
        assert_private(&studio);
    }
}

#[test]
fn y6_what_was_deleted_stays_in_its_project_whichever_edition_deleted_it() {
    for rules in [Rules::Eighth, Rules::LATEST] {
        let (mut studio, _, cut) = studio();
        let inner = studio.folder(A, cut.id, "inner");
        let pay = studio.create(A, inner.id, "pay", SECRET);
        let fees = studio.folder(A, cut.id, "fees");
        studio.rules = rules;
        [&pay, &fees].iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        studio.rules = Rules::LATEST;
        studio.commit(A, rename_of(&cut, studio.project, "cut"));
        studio.commit(GUEST, rename_of(&inner, studio.project, "inner"));

        assert!(!in_guests_reach(&studio).0.contains(&fees.id));
        assert_eq!(studio.ask(GUEST, Query::File(pay.id)), Err(Refusal::NotFound));
        let restore = Change::Restore { file: pay.id, version: 1, base: None };
        assert_eq!(studio.refusal(GUEST, restore.clone()), Refusal::NotFound);
        let refill =
            Put { base: Base::Refilled(pay.made_by), ..studio.creation(inner.id, "pay", 2) };
        let refill = studio.commit(A, refill);
        studio.commit(A, delete_of(&refill));
        assert!(in_guests_reach(&studio).1.contains(&2));
        let back = studio.commit(A, restore).id;
        assert_eq!(studio.file(back).path.to_string(), "/closed/cut/inner/pay");
        assert_private(&studio);
    }
}

#[test]
fn a42_a_folder_in_the_way_goes_only_with_the_move() {
    for is_refused in [false, true] {
        let (mut studio, _, cut) = studio();
        let empty = studio.folder(A, studio.project, "final");
        let sent = queued(&mut studio, rename_of(&cut, empty.parent, "final"));
        is_refused.then(|| studio.commit(B, rename_of(&cut, cut.parent, "other")));
        let verdict = studio.resend(A, &Submission { replaces_folder: Some(empty.id), ..sent });
        assert_eq!(matches!(verdict, Ok(Verdict::Refused(_))), is_refused);
        assert_eq!(studio.file(empty.id).deleted.is_none(), is_refused);
    }
}

#[test]
fn y13_a_rename_or_deletion_of_what_has_left_is_told_by_the_path_that_was_known() {
    for moves_folder in [false, true] {
        let (mut studio, closed, _) = studio();
        let shots = studio.folder(A, studio.project, "shots");
        let [take, draft] = ["take", "draft"].map(|it| studio.create(GUEST, shots.id, it, 1));
        let sent = [rename_of(&take, shots.id, "approved"), delete_of(&draft)];
        let sent = sent.map(|it| queued(&mut studio, it));
        for entry in if moves_folder { vec![&shots] } else { vec![&take, &draft] } {
            studio.commit(B, rename_of(entry, closed, &format!("secret {}", entry.name)));
        }
        studio.submit(GUEST, &sent);
        let Ok(Answer::Notices(all)) = studio.ask(GUEST, Query::Notices { after: 0 }) else {
            panic!()
        };
        let paths = Vec::from_iter(all.iter().map(|it| it.path.to_string()));
        assert_eq!(paths, ["/film/shots/take", "/film/shots/draft"]);
    }
}

fn set_project(studio: &mut Studio, by: MachineId, project: &str, case: Option<Case>) -> Reply {
    let (new_id, links) = (studio.new_id(), Some(Links::Copy));
    studio
        .manage(by, Action::SetProject(ProjectChange { name: name(project), new_id, case, links }))
}

#[test]
fn y11_an_outsider_gets_one_answer_for_every_name_and_no_project_takes_the_drives_own() {
    let (mut studio, ..) = studio();
    let [hidden, absent] = ["closed", "none"].map(|it| set_project(&mut studio, GUEST, it, None));
    assert_eq!(hidden, absent);
    for own in [".rushes-snapshots", ".Rushes-Versions", ".rushes-office"] {
        let reply = set_project(&mut studio, HUB, own, None);
        assert!(matches!(reply, Reply::Refused(Refusal::Invalid(_))), "{own}");
    }
}

#[test]
fn y12_after_a_change_of_case_a_members_work_commits_and_every_folder_has_the_new_case() {
    for rules in [Rules::Eighth, Rules::LATEST] {
        let mut studio = with_guest_editor();
        let old = studio.project;
        let [lib, bin] = ["lib", "bin"].map(|it| studio.folder(A, old, it));
        let in_bin = studio.creation(bin.id, "x", 1);
        let sent = [studio.making(old, "new").1, in_bin.into()].map(|it| queued(&mut studio, it));
        [&lib, &bin].iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        studio.rules = rules;
        assert_eq!(set_project(&mut studio, HUB, "film", Some(Case::Sensitive)), Reply::Done);
        studio.rules = Rules::LATEST;

        let by = if rules == Rules::LATEST { GUEST } else { A };
        studio.commit(by, Change::Restore { file: lib.id, version: 1, base: None });
        sent.iter().for_each(|it| _ = studio.resend(GUEST, it).unwrap());
        let all =
            files(&studio, GUEST, Query::Tree { under: FileId::ROOT, from: Cursor::default() });
        let paths = Vec::from_iter(all.iter().map(|it| it.path.to_string()));
        assert_eq!(paths, ["/film", "/film/bin", "/film/bin/x", "/film/lib", "/film/new"]);
        assert!(
            all.iter().all(|it| !it.entry.is_folder() || it.entry.id.case() == Case::Sensitive)
        );
    }
}

#[test]
fn y9_an_ephemeral_machine_of_an_admin_is_only_an_editor() {
    let (mut studio, node) = (Studio::new(), MachineId(30));
    let user = || "boss".to_owned();
    studio.manage(HUB, Action::SetUser { user: user(), admin: Some(true), all_projects: None });
    let token = Invitation { user: Some(user()), ephemeral: Some(HOUR), ..invitation(5) };
    studio.manage(HUB, Action::Invite(token.clone()));
    studio.join(token.id, node, "node");
    studio.create(node, studio.project, "frame", 1);
    let refused = Reply::Refused(Refusal::Forbidden);
    assert_eq!(studio.manage(node, Action::Invite(invitation(6))), refused);
    assert_eq!(studio.ask(node, Query::Audit { after: 0 }), Err(Refusal::Forbidden));
}

#[test]
fn z42_a_viewer_of_a_deleted_project_restores_nothing_into_its_namesake() {
    let (mut studio, closed, cut) = studio();
    let contract = studio.create(A, closed, "contract", SECRET);
    crate::outsiders::grant(&mut studio, closed, Some(Access::Viewer));
    for entry in [&contract, &cut, &studio.file(closed).entry] {
        studio.commit(A, delete_of(entry));
    }
    let namesake = studio.folder(A, FileId::ROOT, "closed").id;
    crate::outsiders::grant(&mut studio, namesake, Some(Access::Editor));
    let restore = Change::Restore { file: contract.id, version: 1, base: None };
    assert_eq!(studio.refusal(GUEST, restore), Refusal::Forbidden);
    let (_, making) = studio.making(cut.id, "anything");
    assert_eq!(studio.attempt(GUEST, making), Err(Hold::Forbidden));
}

#[test]
fn z47_a_deleted_project_comes_back_as_itself_if_its_namesake_has_other_readers() {
    let (mut studio, closed, cut) = studio();
    let contract = studio.create(A, closed, "contract", SECRET);
    for entry in [&contract, &cut, &studio.file(closed).entry] {
        studio.commit(A, delete_of(entry));
    }
    let namesake = studio.folder(A, FileId::ROOT, "closed").id;
    crate::outsiders::grant(&mut studio, namesake, Some(Access::Viewer));
    for file in [closed, contract.id] {
        assert_eq!(studio.commit(A, Change::Restore { file, version: 1, base: None }).id, file);
    }
    assert_private(&studio);
}

#[test]
fn z63_queued_work_stays_behind_when_a_whole_project_moves_or_a_folder_becomes_one() {
    for (is_whole, may_make_projects) in [(true, true), (true, false), (false, true)] {
        let (mut studio, closed, cut) = studio();
        for project in [closed, studio.project] {
            let (user, access) = ("ann".into(), Some(Access::Editor));
            studio.manage(HUB, Action::Grant { user, project, access });
        }
        let save = studio.creation(cut.id, "budget", SECRET);
        let save = queued(&mut studio, save);
        if is_whole {
            studio.commit(A, rename_of(&studio.file(closed).entry, studio.project, "pitch"));
        } else {
            studio.commit(A, rename_of(&cut, FileId::ROOT, "cut"));
            crate::outsiders::grant(&mut studio, cut.id, Some(Access::Viewer));
        }
        let all_projects = Some(may_make_projects);
        studio.manage(HUB, Action::SetUser { user: "ann".into(), admin: None, all_projects });
        let path =
            studio.resend(A, &save).unwrap().file().map(|it| studio.file(it).path.to_string());
        assert_eq!(path.as_deref(), may_make_projects.then_some("/closed/cut/budget"));
        assert_private(&studio);
    }
}

#[test]
fn z65_z67_queued_names_and_attributes_do_not_follow_and_a_stand_ins_own_folder_is_renamed() {
    let (mut studio, _, cut) = studio();
    let (file, inner) = (studio.create(A, cut.id, "a", 1), studio.folder(A, cut.id, "inner"));
    let xattrs = [(ByteBuf::from(*b"user.fee"), Some(ByteBuf::from(*b"9")))].into();
    let patch = AttributePatch { xattrs, ..AttributePatch::default() };
    let refused = [
        rename_of(&file, cut.id, "secret"),
        rename_of(&inner, cut.id, "secrets"),
        Change::SetAttributes { of: seen(&file), patch: patch.clone() },
        Change::SetFolderAttributes { folder: inner.id, patch },
    ];
    let (folder, making) = studio.making(cut.id, "draft");
    let (from, to) = (place(cut.id, "draft"), place(cut.id, "final"));
    let own = [making, Change::MoveFolder { folder, from, to }].map(|it| queued(&mut studio, it));
    let ancestors = way_to(&studio, inner.id).0;
    let refused =
        refused.map(|it| Submission { ancestors: ancestors.clone(), ..queued(&mut studio, it) });
    studio.commit(B, rename_of(&cut, studio.project, "cut"));
    for sent in &refused {
        assert_eq!(studio.resend(A, sent), Ok(Verdict::Refused(Refusal::Moved)));
    }
    studio.submit(A, &own);
    assert_eq!(studio.file(folder).path.to_string(), "/closed/cut/final");
}

#[test]
fn z68_a_writer_whose_saves_were_on_their_way_when_its_folder_moved_conflicts_only_with_others() {
    for has_rival in [false, true] {
        let (mut studio, _, cut) = studio();
        let first = studio.create(A, cut.id, "log", 1);
        let (mut log, mut sent) = (first.clone(), Vec::new());
        for tag in [2, 3] {
            sent.push(queued(&mut studio, save_of(&log, tag)));
            log.made_by = sent[sent.len() - 1].operation.id;
        }
        studio.commit(B, rename_of(&cut, studio.project, "cut"));
        has_rival.then(|| studio.commit(B, save_of(&first, 9)));
        studio.submit(A, &sent);
        let next = queued(&mut studio, save_of(&log, 4));
        assert_eq!(studio.resend(A, &next) == Ok(Verdict::Committed { file: log.id }), !has_rival);
    }
}

#[test]
fn z64_what_was_deleted_before_a_move_is_restored_with_its_path_and_in_place_if_nobody_new_reads_it()
 {
    for is_exposed in [false, true] {
        let (mut studio, closed, cut) = studio();
        let archive = studio.folder(A, FileId::ROOT, "archive").id;
        let edit = studio.folder(A, cut.id, "edit");
        let files = [edit.id, cut.id].map(|it| studio.create(A, it, "a", SECRET));
        let at = studio.now;
        studio.now = at + HOUR;
        [&files[0], &files[1], &edit].iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
        let to = if is_exposed { studio.project } else { archive };
        studio.commit(A, rename_of(&studio.file(closed).entry, to, "promo"));

        let (lag, from) = (std::time::Duration::ZERO, Cursor::default());
        let plan = studio.ask(B, Query::RestorePlan { under: closed, at, lag, from });
        let Ok(Answer::RestorePlan(plan)) = plan else { panic!("no plan") };
        plan.items.into_iter().for_each(|step| _ = studio.commit(B, step.change));
        let top = if is_exposed { "/closed" } else { "/archive/promo" };
        let back = files.map(|it| studio.file(it.id)).map(|it| (it.path.to_string(), it.deleted));
        assert_eq!(back, ["cut/edit/a", "cut/a"].map(|it| (format!("{top}/{it}"), None)));
        assert_private(&studio);
    }
}

#[test]
fn y4_a_conflict_with_only_one_side_is_never_made_in_the_trash() {
    let (mut studio, closed, _) = studio();
    let first = studio.create(A, studio.project, "notes", 1);
    let second = studio.commit(B, save_of(&first, 2));
    studio.commit(B, rename_of(&second, closed, "notes"));
    let (purpose, content) = (Purpose::Placeholder, Content::Empty);
    let claim = Put { purpose, content, ..studio.creation(studio.project, "notes", 0) };
    let claim = studio.commit(B, claim);
    studio.commit(B, delete_of(&claim));
    let save =
        Put { base: Base::Refilled(first.made_by), ..studio.creation(studio.project, "notes", 3) };
    let conflict = studio.conflict(A, save);
    assert_eq!((studio.file(conflict.id).deleted, sides(&conflict)), (None, vec![Some(bytes(3))]));
}

#[test]
fn z120_a_stand_in_is_made_in_no_folder_that_has_left_too() {
    let (mut studio, _, cut) = studio();
    let audio = studio.folder(A, cut.id, "audio");
    let save = studio.creation(audio.id, "mix", SECRET);
    let save = queued(&mut studio, save);
    studio.commit(B, rename_of(&audio, studio.project, "audio"));
    studio.commit(B, rename_of(&cut, studio.project, "cut"));
    let file = studio.resend(A, &save).unwrap().file().unwrap();
    assert_eq!(studio.file(file).path.to_string(), "/closed/cut/audio/mix");
    assert_private(&studio);
}

#[test]
fn z121_a_folder_that_becomes_a_project_again_gives_nobody_more_than_they_had_in_it() {
    for access in [None, Some(Access::Viewer), Some(Access::Editor)] {
        let (mut studio, closed, _) = studio();
        access.inspect(|_| grant(&mut studio, closed, access));
        let film = studio.file(studio.project).entry;
        let film = studio.commit(HUB, rename_of(&film, closed, "promo"));
        studio.commit(HUB, rename_of(&film, FileId::ROOT, "sequel"));
        assert_eq!(rights(&studio.tables, &GUEST.into()).unwrap().access(film.id), access);
    }
}

#[test]
fn z122_a_shared_folders_snapshot_and_reservations_show_no_name_that_stayed_behind() {
    let (mut studio, _, cut) = studio();
    let [title, budget, _] =
        ["secret title", "secret budget", "notes"].map(|it| studio.create(A, cut.id, it, 1));
    studio.take_snapshot(1, cut.id);
    studio.do_chores();
    studio.reserve(A, budget.id);
    studio.commit(A, rename_of(&title, cut.id, "codename"));
    studio.commit(A, delete_of(&budget));
    studio.commit(A, rename_of(&cut, studio.project, "cut"));
    let frozen = Vec::from_iter(frozen_for_guest(&studio).into_iter().map(|it| it.name));
    assert_eq!((frozen, studio.totals().reservations), (vec![name("notes")], 0));
}

#[test]
fn z126_a_queued_move_does_not_follow_its_destination_to_a_project_of_its_own() {
    let (mut studio, closed, cut) = studio();
    let budget = studio.create(A, closed, "budget", SECRET);
    let sent = queued(&mut studio, rename_of(&budget, cut.id, "budget"));
    studio.commit(HUB, rename_of(&cut, FileId::ROOT, "cut"));
    grant(&mut studio, cut.id, Some(Access::Viewer));
    studio.resend(A, &sent).unwrap();
    assert_eq!(studio.file(budget.id).path.to_string(), "/closed/cut/budget");
    assert_private(&studio);
}

#[test]
fn z123_a_shared_folders_snapshot_is_not_restored_if_part_of_it_stayed_behind() {
    for (has_stayed, has_guest) in [(true, true), (true, false), (false, true)] {
        let (mut studio, closed, cut) = studio();
        let (budget, film) = (studio.create(A, cut.id, "budget", SECRET), studio.project);
        studio.take_snapshot(1, cut.id);
        studio.do_chores();
        has_stayed.then(|| studio.commit(A, rename_of(&budget, closed, "budget")));
        (!has_guest).then(|| grant(&mut studio, film, None));
        studio.commit(A, rename_of(&cut, film, "cut"));
        let whole = Query::Frozen { folder: FrozenFolder::Whole(1), from: Cursor::default() };
        assert_eq!(studio.ask(A, whole).is_err(), has_stayed && has_guest);
    }
}
