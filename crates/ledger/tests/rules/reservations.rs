use crate::support::*;

/// `/film/shots/photos/f`, with `photos` reserved by A.
fn reserved() -> (Studio, [Entry; 3], Reservation) {
    let mut studio = Studio::new();
    let shots = studio.folder(A, studio.project, "shots");
    let photos = studio.folder(A, shots.id, "photos");
    let file = studio.create(A, photos.id, "f", 1);
    let reservation = studio.reserve(A, photos.id);
    (studio, [shots, photos, file], reservation)
}

#[test]
fn l1_scopes_never_overlap() {
    let (mut studio, entries, held) = reserved();
    for scope in entries.iter().map(|entry| entry.id).chain([studio.project]) {
        let refusal = studio.refusal(B, Change::Reserve { scope, term: HOUR });
        assert_eq!(refusal, Refusal::Reserved(Box::new(held.clone())));
    }
    let sibling = studio.folder(B, entries[0].id, "photos-old");
    assert!(studio.reserve(B, sibling.id).id > held.id);

    studio.now = studio.now + HOUR / 2;
    let extended = studio.reserve(A, held.scope);
    assert_eq!((extended.id, extended.until), (held.id, studio.now + HOUR));
    assert_eq!(studio.totals().reservations, 2);
}

#[test]
fn l3_another_save_is_held_and_then_judged_by_its_base() {
    let (mut studio, [.., file], held) = reserved();
    let waiting = studio.submission(save_of(&file, 2));
    assert_eq!(studio.resend(B, &waiting), Err(Hold::Reserved(Box::new(held.clone()))));
    studio.reservation = Some(held.id);
    studio.commit(A, save_of(&file, 3));
    studio.attempt(B, Change::Release { reservation: held.id }).unwrap();
    assert!(studio.resend(B, &waiting).is_err(), "only the holder may release");
    studio.attempt(A, Change::Release { reservation: held.id }).unwrap();
    assert!(matches!(studio.resend(B, &waiting), Ok(Verdict::Conflict { .. })));
}

#[test]
fn l4_moves_that_would_change_a_scope_are_refused() {
    let (mut studio, [shots, photos, file], _) = reserved();
    let project = studio.project;
    let theirs = studio.folder(B, project, "theirs");
    let outside = studio.create(B, project, "outside", 2);
    studio.reserve(B, theirs.id);
    for (machine, change) in [
        (B, rename_of(&shots, project, "moved")),
        (B, delete_of(&shots)),
        (B, rename_of(&photos, shots.id, "renamed")),
        (B, rename_of(&file, project, "f")),
        (B, rename_of(&outside, photos.id, "in")),
        (A, rename_of(&photos, theirs.id, "photos")),
    ] {
        assert!(matches!(studio.refusal(machine, change), Refusal::Reserved(_)));
    }

    studio.commit(A, rename_of(&photos, project, "photos"));
    studio.commit(B, delete_of(&shots));
    assert!(studio.attempt(B, save_of(&file, 3)).is_err());
}

#[test]
fn l5_a_save_that_arrives_after_the_end_is_a_conflict() {
    for is_broken in [false, true] {
        let (mut studio, [_, photos, file], held) = reserved();
        match is_broken {
            true => _ = studio.manage(HUB, Action::BreakReservation(held.id)),
            false => studio.now = held.until,
        }
        studio.reservation = Some(held.id);
        let late = studio.conflict(A, save_of(&file, 2));
        assert_eq!(late.sides[0].reason, ConflictReason::ReservationEnded);
        assert_eq!(late.content, bytes(1));
        let creation = studio.creation(photos.id, "new", 3);
        let created = studio.conflict(A, creation);
        assert_eq!((sides(&created), created.has_version()), (vec![Some(bytes(3))], false));
        assert_eq!(studio.history(created.id), [Some(bytes(3))]);
    }
}

#[test]
fn l5_a_late_creation_that_its_author_deletes_goes_to_the_trash() {
    let (mut studio, [_, photos, _], held) = reserved();
    (studio.now, studio.reservation) = (held.until, Some(held.id));
    let creation = studio.creation(photos.id, "new.tmp", 3);
    let created = studio.conflict(A, creation);
    let own = Seen { version: created.sides[0].op, ..seen(&created) };
    assert_eq!(studio.commit(A, Change::Clear(own)).content, bytes(3));
    assert_eq!((studio.trash(photos.id).len(), studio.totals().conflicts), (1, 0));
}

#[test]
fn l7_log_time_never_runs_backwards_and_ends_a_reservation_on_time() {
    let (mut studio, [.., file], held) = reserved();
    assert_eq!(next_deadline(&studio.tables), Some(held.until));
    for now in [Time(held.until.0 - 1), Time(5)] {
        studio.now = now;
        assert!(studio.attempt(B, save_of(&file, 2)).is_err());
        assert_eq!(studio.totals().time, Time(held.until.0 - 1));
    }
    let applied = apply(&mut studio.tables, 1000, held.until, &[]);
    assert_eq!(applied.events[0].news, News::ReservationEnded(Box::new(held)));
    assert_eq!(next_deadline(&studio.tables), None);
}

#[test]
fn l8_one_creator_of_a_lock_file_wins() {
    let mut studio = Studio::new();
    let [first, second] = [1, 2].map(|_| Put {
        kind: SaveKind::Exclusive,
        content: Content::Empty,
        ..studio.creation(studio.project, "bin.lck", 0)
    });
    studio.commit(A, first);
    assert_eq!(studio.refusal(B, second), Refusal::NameTaken);
    assert_eq!(studio.totals().conflicts, 0);
}

#[test]
fn l9_locks_exclude_lapse_and_notice_a_superseded_version() {
    let (mut studio, v1) = with_file();
    let lock = |mode| Change::Lock { file: v1.id, mode, base: Some(v1.made_by) };
    let renewal = Change::RenewLocks { files: vec![v1.id] };
    for machine in [A, B] {
        assert_eq!(studio.attempt(machine, lock(LockMode::Shared)), Ok(Verdict::Done));
    }
    assert!(matches!(studio.refusal(A, lock(LockMode::Exclusive)), Refusal::Locked(_)));
    studio.attempt(B, Change::Unlock { file: v1.id }).unwrap();
    assert_eq!(studio.attempt(A, lock(LockMode::Exclusive)), Ok(Verdict::Done));

    studio.now = studio.now + limits::LOCK_LEASE;
    assert_eq!(studio.attempt(A, renewal.clone()), Ok(Verdict::Renewed { lost: Vec::new() }));
    assert!(matches!(studio.refusal(B, lock(LockMode::Shared)), Refusal::Locked(_)));
    studio.now = studio.now + limits::LOCK_LEASE;
    assert_eq!(studio.attempt(B, lock(LockMode::Exclusive)), Ok(Verdict::Done));
    assert_eq!(studio.attempt(A, renewal), Ok(Verdict::Renewed { lost: vec![v1.id] }));

    studio.commit(B, save_of(&v1, 2));
    studio.attempt(B, Change::Unlock { file: v1.id }).unwrap();
    assert_eq!(studio.refusal(A, lock(LockMode::Shared)), Refusal::Stale);
}

#[test]
fn a_deleted_scope_keeps_its_name_for_its_holder_and_covers_what_refills_it() {
    let (mut studio, file) = with_file();
    let (project, held) = (studio.project, studio.reserve(A, file.id));
    let other = studio.create(B, project, "other", 2);
    studio.commit(A, delete_of(&file));
    let (creation, (_, making)) = (studio.creation(project, "F", 3), studio.making(project, "f"));
    for change in [creation.into(), making, save_of(&file, 3).into()] {
        assert!(matches!(studio.attempt(B, change), Err(Hold::Reserved(_))));
    }
    assert!(matches!(studio.refusal(B, rename_of(&other, project, "f")), Refusal::Reserved(_)));

    let again = studio.create(A, project, "f", 4);
    let moved = Box::new(Reservation { scope: again.id, ..held });
    assert_eq!(studio.attempt(B, save_of(&again, 5)), Err(Hold::Reserved(moved.clone())));
    let refusal = studio.refusal(B, Change::Reserve { scope: again.id, term: HOUR });
    assert_eq!(refusal, Refusal::Reserved(moved));
}

#[test]
fn l1_a_deleted_scope_is_not_brought_back_inside_another() {
    let mut studio = Studio::new();
    let old = studio.folder(A, studio.project, "shots");
    let file = studio.create(A, old.id, "f", 1);
    studio.reserve(A, file.id);
    studio.commit(A, delete_of(&file));
    studio.commit(A, delete_of(&old));
    // Earlier rules had no index to keep the new folder from being reserved.
    studio.tables.retain(|key, _| key[0] != b'w');
    let new = studio.folder(B, studio.project, "shots");
    studio.reserve(B, new.id);
    let restore = Change::Restore { file: file.id, version: 1, base: None };
    assert!(matches!(studio.refusal(B, restore), Refusal::Reserved(_)));
    assert!(matches!(studio.attempt(B, save_of(&file, 2)), Err(Hold::Reserved(_))));
}

/// As [`reserved`], after A has deleted all three.
fn reserved_and_deleted() -> (Studio, [Entry; 3]) {
    let (mut studio, entries, _) = reserved();
    entries.iter().rev().for_each(|entry| drop(studio.commit(A, delete_of(entry))));
    (studio, entries)
}

#[test]
fn l2_a_scope_stays_reserved_in_a_new_folder_of_a_deleted_ones_name() {
    for maker in [A, B] {
        let (mut studio, _) = reserved_and_deleted();
        let shots = studio.folder(maker, studio.project, "Shots");
        studio.create(B, shots.id, "beside", 2);
        let (_, making) = studio.making(shots.id, "photos");
        assert!(matches!(studio.attempt(B, making), Err(Hold::Reserved(_))));
        let reserve = Change::Reserve { scope: shots.id, term: HOUR };
        assert!(matches!(studio.refusal(B, reserve), Refusal::Reserved(_)));

        studio.commit(A, rename_of(&shots, studio.project, "takes"));
        let photos = studio.folder(A, shots.id, "photos");
        let creation = studio.creation(photos.id, "f", 3);
        let Err(Hold::Reserved(held)) = studio.attempt(B, creation) else { panic!("not held") };
        assert_eq!(held.path.to_string(), "/film/takes/photos");
    }
}

#[test]
fn l4_only_the_holder_may_move_a_folder_to_a_deleted_ones_name_above_a_scope() {
    let (mut studio, _) = reserved_and_deleted();
    let copy = studio.folder(B, studio.project, "copy");
    let photos = studio.folder(B, copy.id, "photos");
    let file = studio.create(B, photos.id, "f", 2);
    let rename = rename_of(&copy, studio.project, "shots");
    assert!(matches!(studio.refusal(B, rename.clone()), Refusal::Reserved(_)));
    studio.commit(A, rename);
    assert!(matches!(studio.attempt(B, save_of(&file, 3)), Err(Hold::Reserved(_))));
}

#[test]
fn l1_a_scope_that_is_restored_takes_its_reservation_back_to_its_folders() {
    let (mut studio, [old, photos, _]) = reserved_and_deleted();
    let new = studio.folder(A, studio.project, "shots");
    let elsewhere = studio.folder(A, studio.project, "elsewhere");
    studio.commit(A, rename_of(&new, elsewhere.id, "shots"));
    studio.create(A, photos.id, "g", 2);
    let reserve = Change::Reserve { scope: old.id, term: HOUR };
    assert!(matches!(studio.refusal(B, reserve), Refusal::Reserved(_)));
    studio.reserve(B, elsewhere.id);
}
