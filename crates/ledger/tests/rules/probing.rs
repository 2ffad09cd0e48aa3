//! What someone who may not see or change a project can learn of it, or leave in it, by asking.

use rushes_format::codec;

use crate::outsiders::{GUEST, grant, with_guest_editor};
use crate::random::Dice;
use crate::support::*;

/// The guest edits `/film`, which has `own`. It knows the ids in `/closed`, which has `secret`.
fn with_closed_project() -> (Studio, Entry, Entry) {
    let mut studio = with_guest_editor();
    let closed = studio.folder(A, FileId::ROOT, "closed").id;
    let own = studio.create(GUEST, studio.project, "own", 1);
    let secret = studio.create(A, closed, "secret", 77);
    (studio, own, secret)
}

fn last_outcome(studio: &Studio, changes: Vec<Change>) -> Outcome {
    let mut studio = studio.clone();
    let batch = Vec::from_iter(changes.into_iter().map(|change| studio.submission(change)));
    studio.submit(GUEST, &batch).pop().unwrap()
}

#[test]
fn no_answer_tells_a_name_in_a_closed_project_from_one_that_was_never_used() {
    let (mut studio, own, secret) = with_closed_project();
    let (film, closed) = (studio.project, secret.parent);
    let gone = studio.create(A, film, "gone", 2);
    studio.commit(A, rename_of(&gone, closed, "arrived"));
    let came = studio.create(A, closed, "left", 3);
    studio.commit(A, rename_of(&came, film, "came"));
    let put = |at| Put { at, ..save_of(&own, 4) };
    let probes: [&dyn Fn(Place) -> Vec<Change>; 8] = [
        &|to| vec![Change::Move { from: seen(&own), to, is_render: false }],
        &|to| vec![Change::Move { from: seen(&gone), to, is_render: false }],
        &|at| {
            vec![Change::Move {
                from: Seen { at, ..seen(&own) },
                to: own.place(),
                is_render: false,
            }]
        },
        &|at| {
            vec![Change::SetAttributes { of: Seen { at, ..seen(&own) }, patch: Default::default() }]
        },
        &|at| vec![Change::Clear(Seen { at, ..seen(&own) })],
        &|at| vec![Change::Succeed { at, replaced: film, base: own.made_by }],
        &|at| vec![Put { backup_of: Some(Seen { at, ..seen(&own) }), ..save_of(&own, 4) }.into()],
        &|at| vec![put(at).into(), Change::Unlock { file: secret.id }],
    ];
    let names =
        [(closed, "secret"), (closed, "arrived"), (closed, "left"), (FileId::ROOT, "closed")];
    let mut told = Vec::new();
    for (number, probe) in probes.iter().enumerate() {
        for (folder, name) in names {
            let answer = |name| last_outcome(&studio, probe(place(folder, name)));
            told.extend((answer(name) != answer("unused")).then_some((number, name)));
        }
    }
    assert_eq!(told, []);
}

#[test]
fn an_outsider_or_a_viewer_leaves_nothing_in_a_projects_audit_log() {
    for access in [None, Some(Access::Viewer)] {
        let (mut studio, own, secret) = with_closed_project();
        let sub = studio.folder(A, secret.parent, "sub");
        grant(&mut studio, secret.parent, access);
        let audited = studio.totals().last_audit;
        let attributes = Attributes::default();
        let _ = studio.attempt(GUEST, rename_of(&own, secret.parent, "secret"));
        let again = Change::MakeFolder { folder: sub.id, place: sub.place(), attributes };
        let _ = studio.attempt(GUEST, again);
        assert_eq!(studio.totals().last_audit, audited);
    }
}

#[test]
fn a_save_is_not_told_that_its_file_was_deleted_in_a_closed_project() {
    let (mut studio, own, secret) = with_closed_project();
    let moved = studio.commit(A, rename_of(&own, secret.parent, "own"));
    studio.commit(B, delete_of(&moved));
    assert_eq!(studio.commit(GUEST, save_of(&own, 2)).place(), own.place());
}

#[test]
fn a_reservation_ends_when_its_holder_may_no_longer_write_there() {
    for left in [None, Some(Access::Viewer)] {
        let (mut studio, own, secret) = with_closed_project();
        grant(&mut studio, secret.parent, Some(Access::Editor));
        let [_, kept] = [secret.id, own.id].map(|scope| studio.reserve(GUEST, scope));
        grant(&mut studio, secret.parent, left);
        let order = studio.events.iter().map(|it| matches!(it.news, News::ReservationEnded(_)));
        let order = Vec::from_iter(order);
        studio.commit(A, save_of(&secret, 78));
        assert_eq!(studio.attempt(A, save_of(&own, 2)), Err(Hold::Reserved(kept.into())));
        assert_eq!(order, [true, false], "its holder hears of the end while it still may");
    }
}

#[test]
fn a_page_of_warm_orders_counts_the_paths_that_they_have_now() {
    let mut studio = Studio::new();
    let shots = studio.folder(A, studio.project, "shots");
    for number in 0..400 {
        let scope = studio.folder(A, shots.id, &number.to_string()).id;
        studio.manage(A, Action::Warm { office: None, scope, at: None, cut: None, relinks: None });
    }
    let long = "n".repeat(limits::MAX_NAME_BYTES);
    let deep = (0..100).fold(studio.project, |folder, _| studio.folder(A, folder, &long).id);
    studio.commit(A, rename_of(&shots, deep, "shots"));
    let (mut count, mut next) = (0, Some(Cursor::default()));
    while let Some(from) = next {
        let Ok(Answer::WarmOrders(page)) = studio.ask(A, Query::WarmOrders { from }) else {
            panic!()
        };
        assert!(codec::encoded_bytes(&page) < 2 * limits::MAX_PAGE_BYTES);
        (count, next) = (count + page.items.len(), page.next);
    }
    assert_eq!(count, 400);
}

/// The guest was an admin of the project, and is told every id and version.
#[test]
fn no_operation_of_a_viewer_a_former_member_or_a_revoked_machine_changes_anything() {
    for seed in 0..60 {
        let mut studio = with_guest_editor();
        let film = studio.project;
        grant(&mut studio, film, Some(Access::Admin));
        match seed % 3 {
            0 => grant(&mut studio, film, Some(Access::Viewer)),
            1 => grant(&mut studio, film, None),
            _ => _ = studio.manage(HUB, Action::Revoke(GUEST)),
        }
        let mut dice = Dice::new(seed, vec![FileId::ROOT, film]);
        for _ in 0..150 {
            let change = dice.change(&mut studio);
            let _ = studio.attempt(A, change);
            let (audited, change) = (studio.totals().last_audit, dice.change(&mut studio));
            let ancestors = if seed % 2 == 0 { dice.ids.clone() } else { Vec::new() };
            let submissions = vec![Submission { ancestors, ..studio.submission(change.clone()) }];
            studio.run(Command::Submit { actor: GUEST.into(), submissions });
            let is_own = |it: &Event| it.audience == Audience::User("guest".into());
            assert!(studio.events.iter().all(is_own), "seed {seed}: {change:?}");
            assert_eq!(studio.totals().last_audit, audited, "seed {seed}: {change:?}");
            dice.ids.retain(|&id| id == FileId::ROOT || studio.ask(HUB, Query::File(id)).is_ok());
        }
    }
}

#[test]
fn b4_a_members_lost_project_merges_with_its_namesake_and_an_outsiders_does_not() {
    for access in [None, Some(Access::Viewer), Some(Access::Editor)] {
        let (mut studio, ..) = with_closed_project();
        let remade = studio.folder(A, FileId::ROOT, "lost");
        grant(&mut studio, remade.id, access);
        let (folder, attributes) = (FileId::new(77, 77), Attributes::default());
        let expected = match access {
            Some(Access::Editor) => Ok(Verdict::Committed { file: remade.id }),
            _ => Err(Hold::Forbidden),
        };
        let again = Change::MakeFolder { folder, place: remade.place(), attributes };
        assert_eq!(studio.attempt(GUEST, again), expected);
    }
}

#[test]
fn b4_no_receipt_from_before_a_restore_counts() {
    let mut studio = Studio::new();
    let before = bucket_record(&studio.tables).epoch;
    studio.manage(HUB, Action::BeginRecovery);
    assert!(bucket_record(&studio.tables).epoch > before);
}

#[test]
fn w45_a_name_is_locked_only_by_an_editor_and_never_under_a_files_id() {
    let (mut studio, own, secret) = with_closed_project();
    let mut lock = |at: Place, file: Option<FileId>| {
        let file = file.unwrap_or(at.spot().lock_id());
        let sent = studio.submission(Change::Lock { file, mode: LockMode::Exclusive, base: None });
        studio.resend(GUEST, &Submission { locks_name: Some(at), ..sent }).unwrap()
    };
    assert_eq!(lock(place(own.parent, "new"), None), Verdict::Done);
    for at in [secret.place(), place(secret.parent, "unused"), place(FileId([9; 16]), "unused")] {
        assert_eq!(lock(at, None), Verdict::Refused(Refusal::Forbidden));
    }
    assert!(matches!(lock(place(own.parent, "new"), Some(secret.id)), Verdict::Refused(_)));
}
