use crate::support::*;

const TOLD_OF_BACKUP_AND_CONFLICT: [NoticeKind; 2] =
    [NoticeKind::ReplacedUnread { version: 2 }, NoticeKind::Conflict(ConflictReason::OutdatedBase)];

#[test]
fn c1_c16_an_outdated_base_keeps_both_contents_even_if_the_bytes_came_back() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    studio.commit(B, save_of(&v2, 1));
    let file = studio.conflict(A, save_of(&v1, 3));
    assert_eq!((file.content.clone(), sides(&file)), (bytes(1), vec![Some(bytes(3))]));
    for machine in [A, B] {
        assert_eq!(studio.notices(machine), [NoticeKind::Conflict(ConflictReason::OutdatedBase)]);
    }
    let open = studio.paths(C, |from| Query::Conflicts { under: studio.project, from });
    assert_eq!(open, ["/film/f"]);
}

/// As `rsync --append-verify` does: it appends, finds the result wrong, and writes it all.
#[test]
fn y21_the_owner_of_the_current_version_loses_nothing_with_a_side_that_added_to_it() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    let mut append = studio.submission(save_of(&v1, 3));
    append.proof.keeps = Some(v2.made_by);
    studio.resend(A, &append).unwrap();
    let base = Base::Edited(append.operation.id);
    let mut redone = studio.submission(Put { base, ..save_of(&v1, 4) });
    redone.proof.loaded.clear();
    studio.resend(A, &redone).unwrap();
    assert_eq!(sides(&studio.file(v1.id).entry), [Some(bytes(4))]);
    assert_eq!(studio.notices(B), [NoticeKind::Conflict(ConflictReason::OutdatedBase)]);
}

#[test]
fn c9_a_chain_of_saves_is_one_side() {
    let (mut studio, v1) = with_file();
    let mut file = studio.commit(B, save_of(&v1, 2));
    let mut base = v1.made_by;
    for tag in 3..8 {
        file = studio.conflict(A, Put { base: Base::Edited(base), ..save_of(&v1, tag) });
        base = file.sides[0].op;
    }
    assert_eq!(sides(&file), [Some(bytes(7))]);
    assert_eq!((studio.history(v1.id).len(), studio.notices(A).len()), (7, 1));
}

#[test]
fn c10_an_open_conflict_takes_no_version_and_no_rename() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    studio.conflict(A, save_of(&v1, 3));
    studio.conflict(B, save_of(&v2, 4));
    let file = studio.conflict(C, delete_of(&v2));
    assert_eq!(sides(&file), [Some(bytes(3)), Some(bytes(4)), None]);
    assert_eq!(file.content, bytes(2));
    assert_eq!(studio.refusal(B, rename_of(&v2, studio.project, "g")), Refusal::Conflicted);
}

#[test]
fn c11_edit_against_delete_ends_the_same_in_either_order() {
    for is_edit_first in [true, false] {
        let (mut studio, v1) = with_file();
        let mut changes = [(A, save_of(&v1, 2).into()), (B, delete_of(&v1))];
        changes.rotate_left(usize::from(!is_edit_first));
        let [first, second]: [(MachineId, Change); 2] = changes;
        studio.commit(first.0, first.1);
        let file = studio.conflict(second.0, second.1);
        assert_eq!((file.content.clone(), sides(&file)), (bytes(2), vec![None]));
        assert_eq!(file.sides[0].author.user, "bob");
        assert!(studio.trash(FileId::ROOT).is_empty());

        studio.commit(B, resolve_of(&file, Keep::Side(file.sides[0].op)));
        assert_eq!(studio.trash(FileId::ROOT), ["/film/f"]);
    }
}

#[test]
fn an_edit_of_a_deleted_file_meets_the_file_that_has_its_name_now() {
    let (mut studio, v1) = with_file();
    studio.commit(B, delete_of(&v1));
    let heir = studio.create(B, studio.project, "f", 2);
    let file = studio.conflict(A, save_of(&v1, 3));
    assert_eq!((file.id, sides(&file)), (heir.id, vec![Some(bytes(3))]));
}

#[test]
fn c12_a_file_added_to_a_deleted_folder_survives_in_either_order() {
    for is_add_first in [true, false] {
        let mut studio = Studio::new();
        let outer = studio.folder(A, studio.project, "outer");
        let inner = studio.folder(A, outer.id, "inner");
        if is_add_first {
            studio.create(B, inner.id, "f", 1);
            assert_eq!(studio.refusal(A, delete_of(&inner)), Refusal::NotEmpty);
        } else {
            studio.commit(A, delete_of(&inner));
            studio.commit(A, delete_of(&outer));
            studio.create(B, inner.id, "f", 1);
        }
        let tree = studio.paths(C, |from| Query::Tree { under: studio.project, from });
        assert_eq!(tree, ["/film/outer", "/film/outer/inner", "/film/outer/inner/f"]);
        assert!([A, B].iter().all(|&it| studio.notices(it).contains(&NoticeKind::FolderKept)));
    }
}

#[test]
fn a_deleted_folder_gives_way_to_a_new_one_of_its_name() {
    let mut studio = Studio::new();
    let old = studio.folder(A, studio.project, "d");
    studio.commit(A, delete_of(&old));
    let new = studio.folder(A, studio.project, "d");
    assert_eq!(studio.create(B, old.id, "f", 1).parent, new.id);
}

#[test]
fn c13_a_rename_and_an_edit_both_apply() {
    let (mut studio, v1) = with_file();
    studio.commit(A, rename_of(&v1, studio.project, "g"));
    let file = studio.commit(B, save_of(&v1, 2));
    assert_eq!((file.name, file.content), (name("g"), bytes(2)));
}

#[test]
fn c14_files_conflict_and_folders_merge_and_later_work_follows() {
    let mut studio = Studio::new();
    let folder = studio.folder(A, studio.project, "d");
    let winner = studio.create(A, folder.id, "f", 1);
    let (twin, making) = studio.making(studio.project, "D");
    assert_eq!(studio.commit(B, making).id, folder.id);

    let creation = studio.creation(twin, "f", 2);
    let base = Base::Edited(studio.conflict(B, creation.clone()).sides[0].op);
    let file = studio.conflict(B, Put { base, content: bytes(3), ..creation });
    assert_eq!((file.id, sides(&file)), (winner.id, vec![Some(bytes(3))]));
    studio.create(B, twin, "g", 4);
    assert_eq!(studio.names(A, folder.id), ["f", "g"]);
}

fn create_again(
    studio: &mut Studio,
    by: rushes_format::MachineId,
    put: Put,
    may_be_duplicate: bool,
) -> Entry {
    let sent = Submission { may_be_duplicate, ..studio.submission(put) };
    let verdict = studio.resend(by, &sent).unwrap();
    let entry = studio.file(verdict.file().unwrap()).entry;
    match verdict {
        Verdict::Committed { .. } if !entry.is_conflicted() => entry,
        Verdict::Conflict { .. } if entry.is_conflicted() => entry,
        other => panic!("{other:?}"),
    }
}

#[test]
fn c14_only_identical_files_that_are_no_locks_are_created_twice_without_a_conflict() {
    for (is_lock, second, conflicts) in [(false, 1, false), (false, 2, true), (true, 1, true)] {
        let mut studio = Studio::new();
        let [first, second] = [1, second].map(|content| {
            let mut creation = studio.creation(studio.project, "f", content);
            creation.attributes.mode = 0o444;
            creation
        });
        studio.commit(A, first);
        let file = create_again(&mut studio, B, second, !is_lock);
        assert_eq!((file.is_conflicted(), file.content), (conflicts, bytes(1)));
    }
}

#[test]
fn c14_twins_keep_both_sets_of_attributes_and_later_edits_of_both_conflict() {
    let mut studio = Studio::new();
    let [first, second] = [(A, "ann"), (B, "bob")].map(|(machine, note)| {
        let mut creation = studio.creation(studio.project, "f", 1);
        creation.attributes.mode = 0o444;
        creation.attributes.xattrs.insert(ByteBuf::from("user.note"), ByteBuf::from(note));
        let entry = create_again(&mut studio, machine, creation.clone(), true);
        Put { base: Base::Edited(entry.made_by), ..creation }
    });
    let question = Query::History { file: first.new_file, from: Cursor::default() };
    let Ok(Answer::History(history)) = studio.ask(HUB, question) else { panic!("no history") };
    let kept: Vec<_> = history.items.iter().map(|item| &item.attributes).collect();
    assert_eq!(kept, [&first.attributes, &second.attributes]);

    studio.commit(B, Put { content: bytes(2), ..second });
    let file = studio.conflict(A, Put { content: bytes(3), ..first });
    assert_eq!((sides(&file), file.content), (vec![Some(bytes(3))], bytes(2)));
}

#[test]
fn a_file_and_a_folder_with_one_name_both_stay() {
    let (mut studio, _) = with_file();
    assert_eq!(studio.folder(B, studio.project, "f").name, name("f (bob)"));
    studio.folder(A, studio.project, "d.x");
    let beside = studio.create(B, studio.project, "d.x", 2);
    assert_eq!(beside.name, name("d (bob).x"));
    let later = Put { at: place(studio.project, "d.x"), ..save_of(&beside, 3) };
    assert_eq!(studio.commit(B, later).id, beside.id);
    assert_eq!(studio.notices(B), [NoticeKind::SpareName, NoticeKind::SpareName]);
}

#[test]
fn a_rename_onto_an_unseen_file_becomes_a_side_that_later_saves_carry_on() {
    let (mut studio, source) = with_file();
    let other = studio.create(B, studio.project, "g", 2);
    let file = studio.conflict(A, rename_of(&source, studio.project, "g"));
    assert_eq!((file.id, sides(&file)), (other.id, vec![Some(bytes(1))]));
    let later = Put { at: other.place(), ..save_of(&source, 3) };
    assert_eq!(sides(&studio.conflict(A, later)), [Some(bytes(3))]);
    assert_eq!(studio.names(A, studio.project), ["g"]);
}

#[test]
fn c15_the_second_of_two_crossing_moves_is_refused_and_reported() {
    let (mut studio, file) = with_file();
    let [x, y] = ["x", "y"].map(|name| studio.folder(A, studio.project, name));
    studio.commit(A, rename_of(&x, y.id, "x"));
    assert_eq!(studio.refusal(B, rename_of(&y, x.id, "y")), Refusal::Cycle);
    studio.commit(A, rename_of(&file, x.id, "a"));
    assert_eq!(studio.refusal(B, rename_of(&file, y.id, "b")), Refusal::Moved);
    let later = Put { at: place(y.id, "b"), ..save_of(&file, 2) };
    assert_eq!(studio.commit(B, later).id, file.id);
    assert_eq!(studio.file(file.id).path.to_string(), "/film/y/x/a");
    assert_eq!(studio.notices(B), [Refusal::Cycle, Refusal::Moved].map(NoticeKind::NotMoved));
}

#[test]
fn c17_a_resolve_covers_only_the_sides_that_its_author_saw() {
    let (mut studio, v1) = with_file();
    studio.commit(B, save_of(&v1, 2));
    let seen = studio.conflict(A, save_of(&v1, 3));
    studio.conflict(C, save_of(&v1, 4));

    let file = studio.commit(A, resolve_of(&seen, Keep::Side(seen.sides[0].op)));
    assert_eq!((file.content.clone(), sides(&file)), (bytes(3), vec![Some(bytes(4))]));
    assert_eq!(studio.refusal(B, resolve_of(&seen, Keep::Current)), Refusal::Stale);

    let kept = KeptSide { side: file.sides[0].op, file: studio.new_id(), name: name("other") };
    studio.commit(C, resolve_of(&file, Keep::Both(vec![kept.clone()])));
    assert_eq!(studio.file(kept.file).entry.content, bytes(4));
    studio.commit(A, Put { base: Base::Edited(seen.sides[0].op), ..save_of(&v1, 5) });
    assert_eq!(studio.totals().conflicts, 0);
}

#[test]
fn c18_a_folder_renamed_and_deleted_offline_stays_deleted() {
    let mut studio = Studio::new();
    let old = studio.folder(A, studio.project, "old");
    let file = studio.create(A, old.id, "f", 1);
    for change in [rename_of(&old, studio.project, "new"), delete_of(&file), delete_of(&old)] {
        studio.commit(A, change);
    }
    assert!(studio.names(B, studio.project).is_empty());
    assert_eq!(studio.trash(studio.project), ["/film/new", "/film/new/f"]);
}

/// A batch whose answer is too large is sent in smaller parts, so one outcome must always fit.
#[test]
fn no_outcome_in_a_large_conflict_nears_the_size_of_a_reply() {
    const MAX_REPLY_BYTES: usize = 32 << 20;
    let (mut studio, v1) = with_file();
    let mut save = save_of(&v1, 2);
    let value = ByteBuf::from(vec![0; limits::MAX_XATTR_BYTES - 1]);
    save.attributes.xattrs.insert(ByteBuf::from("x"), value);
    studio.commit(A, save.clone());
    save.content = Content::Symlink(ByteBuf::from(vec![b'x'; limits::MAX_SYMLINK_BYTES]));
    let saves: Vec<_> =
        (0..limits::MAX_SIDES / 3).map(|_| studio.submission(save.clone())).collect();
    studio.submit(B, &saves);

    let file = studio.file(v1.id).entry;
    let keep = |side: &Side| KeptSide {
        side: side.op,
        file: studio.new_id(),
        name: name(&side.version.to_string()),
    };
    let resolve = resolve_of(&file, Keep::Both(file.sides.iter().map(keep).collect()));
    for change in [rename_of(&file, file.parent, "g"), resolve] {
        let submission = studio.submission(change);
        let bytes = rushes_format::codec::encode(&studio.submit(A, &[submission])).len();
        assert!(bytes < MAX_REPLY_BYTES / 6, "{bytes}");
    }
}

/// B has saved `f`, and A, which knows only the first version, has moved it away.
fn buried() -> (Studio, Put) {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    studio.commit(A, rename_of(&v2, studio.project, "f.bak"));
    (studio, Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 4) })
}

#[test]
fn a_slow_refill_on_an_outdated_base_shows_the_save_that_it_missed() {
    let (mut studio, refill) = buried();
    let file = studio.conflict(A, refill);
    assert_eq!((sides(&file), file.content), (vec![Some(bytes(4))], bytes(2)));
    assert_eq!(studio.names(A, studio.project), ["f", "f.bak"]);
    assert_eq!(studio.notices(B), TOLD_OF_BACKUP_AND_CONFLICT);
}

#[test]
fn a_refill_of_a_taken_name_shows_the_unseen_save() {
    let (mut studio, refill) = buried();
    studio.create(C, studio.project, "f", 3);
    let file = studio.conflict(A, refill);
    assert_eq!(sides(&file), [Some(bytes(4)), Some(bytes(2))]);
    assert_eq!(studio.notices(B), TOLD_OF_BACKUP_AND_CONFLICT);
}

#[test]
fn a_save_on_a_side_that_lost_shows_the_version_that_it_removed() {
    let (mut studio, v1) = with_file();
    studio.commit(B, save_of(&v1, 2));
    let file = studio.conflict(A, save_of(&v1, 3));
    let base = Base::Refilled(file.sides[0].op);
    let file = studio.commit(B, resolve_of(&file, Keep::Current));
    studio.commit(A, delete_of(&file));
    studio.conflict(C, save_of(&file, 5));
    let file = studio.conflict(A, Put { base, ..save_of(&v1, 4) });
    assert_eq!(sides(&file), [Some(bytes(4)), Some(bytes(2))]);
}

#[test]
fn what_a_save_missed_in_a_replaced_folder_is_shown_and_takes_no_name_back() {
    for is_taken in [false, true] {
        let (mut studio, v1) = with_file();
        let old = studio.folder(B, studio.project, "old");
        studio.create(B, old.id, "f", 2);
        studio.commit(A, delete_of(&v1));
        is_taken.then(|| studio.create(C, studio.project, "f", 3));
        let (base, replaced) = (Base::Refilled(v1.made_by), Some(old.id));
        let file = studio.conflict(A, Put { base, replaced, ..save_of(&v1, 4) });
        assert_eq!(file.content, bytes(if is_taken { 3 } else { 4 }));
        assert_eq!(sides(&file).last(), Some(&Some(bytes(2))));
    }
}

#[test]
fn a_refill_of_a_taken_name_shows_the_save_that_followed_its_file_into_the_backup() {
    for is_outdated in [false, true] {
        let (mut studio, v1) = with_file();
        let moved = if is_outdated { studio.commit(B, save_of(&v1, 2)) } else { v1.clone() };
        studio.commit(A, rename_of(&moved, studio.project, "f.bak"));
        studio.commit(B, save_of(&moved, 5));
        studio.create(C, studio.project, "f", 3);
        let file = studio.conflict(A, Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 4) });
        assert_eq!(sides(&file), [Some(bytes(4)), Some(bytes(5))], "{is_outdated}");
        assert_eq!(studio.notices(B), TOLD_OF_BACKUP_AND_CONFLICT[usize::from(!is_outdated)..]);
    }
}

#[test]
fn a_conflict_leaves_out_what_was_removed_before_its_base() {
    let (mut studio, _) = buried();
    let heir = studio.create(C, studio.project, "f", 3);
    studio.commit(C, save_of(&heir, 5));
    assert_eq!(sides(&studio.conflict(A, save_of(&heir, 4))), [Some(bytes(4))]);
}

#[test]
fn r3_a_conflict_brings_back_what_a_file_held_when_it_left_the_name() {
    let (mut studio, refill) = buried();
    let visitor = studio.create(C, studio.project, "f", 3);
    let visitor = studio.commit(C, rename_of(&visitor, studio.project, "g"));
    studio.commit(C, save_of(&visitor, 5));
    assert_eq!(studio.conflict(A, refill).content, bytes(3));
}

#[test]
fn a_refill_is_judged_by_the_file_that_left_and_not_by_a_backup_that_it_collided_with() {
    for is_outdated in [false, true] {
        let (mut studio, v1) = with_file();
        studio.create(C, studio.project, "f.bak", 9);
        if is_outdated {
            studio.commit(B, save_of(&v1, 2));
        }
        studio.conflict(A, rename_of(&v1, studio.project, "f.bak"));
        let refill = Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 4) };
        let file = studio.attempt(A, refill).unwrap().file().unwrap();
        let file = studio.file(file).entry;
        assert_eq!(file.name, name("f"));
        let expected =
            if is_outdated { (vec![Some(bytes(4))], bytes(2)) } else { (vec![], bytes(4)) };
        assert_eq!((sides(&file), file.content), expected);
    }
}

#[test]
fn s1_a_slow_unlink_and_refill_keep_one_history() {
    let (mut studio, v1) = with_file();
    studio.commit(A, delete_of(&v1));
    let file = studio.commit(A, Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 2) });
    assert_eq!(studio.history(file.id), [Some(bytes(1)), None, Some(bytes(2))]);
}

#[test]
fn c13_an_edit_stops_following_once_anyone_has_refilled_the_name() {
    let (mut studio, v1) = with_file();
    studio.commit(A, rename_of(&v1, studio.project, "f_v1"));
    let heir = studio.create(C, studio.project, "f", 2);
    assert_eq!(studio.conflict(B, save_of(&v1, 3)).id, heir.id);
    assert_eq!(studio.history(v1.id), [Some(bytes(1))]);
}

#[test]
fn c13_an_edit_that_followed_is_the_last_version_of_its_old_name() {
    let (mut studio, v1) = with_file();
    studio.commit(A, rename_of(&v1, studio.project, "f.bak"));
    studio.commit(B, save_of(&v1, 2));
    let file = studio.conflict(A, Put { base: Base::Refilled(v1.made_by), ..save_of(&v1, 3) });
    assert_eq!((sides(&file), file.content), (vec![Some(bytes(3))], bytes(2)));
}

#[test]
fn a_deletion_never_follows_a_rename_and_its_author_is_told() {
    let (mut studio, v1) = with_file();
    studio.commit(A, rename_of(&v1, studio.project, "g"));
    assert_eq!(studio.attempt(B, delete_of(&v1)), Ok(Verdict::Done));
    assert_eq!(studio.names(A, studio.project), ["g"]);
    assert_eq!(studio.notices(B), [NoticeKind::NotDeleted]);
}

#[test]
fn a_save_by_renaming_clears_its_source_in_the_same_step() {
    let (mut studio, v1) = with_file();
    let temporary = studio.create(A, studio.project, "f@", 2);
    let put = Put { from: Some(seen(&temporary)), ..save_of(&v1, 2) };
    let without_receipt = Submission { receipt: None, ..studio.submission(put) };
    assert_eq!(studio.resend(A, &without_receipt), Ok(Verdict::Committed { file: v1.id }));
    assert_eq!(studio.names(A, studio.project), ["f"]);
}

#[test]
fn a_file_in_a_folder_that_replaces_another_is_judged_by_its_name_there() {
    for (is_outdated, is_moved_in) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut studio = Studio::new();
        let [old, new] = ["cut", "cut.new"].map(|name| studio.folder(A, studio.project, name));
        let v1 = studio.create(A, old.id, "f", 1);
        if is_outdated {
            studio.commit(B, save_of(&v1, 2));
        }
        let (at, base) = (place(new.id, "f"), v1.made_by);
        let change = if is_moved_in {
            studio.create(A, new.id, "f", 3);
            Change::Succeed { at, replaced: old.id, base }
        } else {
            Put { at, replaced: Some(old.id), ..save_of(&v1, 3) }.into()
        };
        let file = studio.attempt(A, change).unwrap().file().unwrap();
        let file = studio.file(file).entry;
        let expected =
            if is_outdated { (vec![Some(bytes(3))], bytes(2)) } else { (vec![], bytes(3)) };
        assert_eq!((file.parent, (sides(&file), file.content)), (new.id, expected));
    }
}

#[test]
fn c17_a_moved_file_and_the_deletion_that_its_save_left_are_sides_that_can_be_told_apart() {
    let (mut studio, first) = with_file();
    studio.commit(B, save_of(&first, 2));
    let moved = Put { from: Some(seen(&first)), ..studio.creation(studio.project, "g", 3) };
    let moved = studio.commit(A, moved);
    let file = studio.conflict(B, rename_of(&moved, studio.project, "f"));
    assert_eq!(sides(&file), [None, Some(bytes(3))]);
    let keep = Keep::Side(file.sides[1].op);
    assert_eq!(studio.commit(B, resolve_of(&file, keep)).content, bytes(3));
}

#[test]
fn c2_a_conflict_shows_what_a_save_removed_unread_also_when_its_base_is_a_side_there() {
    let (mut studio, first) = with_file();
    let elsewhere = studio.create(B, studio.project, "g", 9);
    studio.commit(B, delete_of(&first));
    let refill =
        |base: &Entry, tag| Put { base: Base::Refilled(base.made_by), ..save_of(&first, tag) };
    let second = studio.commit(B, refill(&first, 2));
    studio.commit(A, delete_of(&second));
    studio.conflict(B, save_of(&second, 3));
    let file = studio.conflict(B, refill(&elsewhere, 4));
    assert!(sides(&file).contains(&Some(first.content.clone())));
    let file = studio.conflict(A, refill(&first, 5));
    assert!(sides(&file).contains(&Some(bytes(2))), "{:?}", sides(&file));
}

#[test]
fn w64_sides_that_are_kept_in_turn_are_numbered_under_their_authors_name() {
    let (mut studio, mut file) = with_file();
    for round in 0..3 {
        studio.commit(A, save_of(&file, 10 + round));
        let conflict = studio.conflict(B, save_of(&file, 20 + round));
        let both = Keep::Both(conflict.sides_as_files(|| studio.new_id()));
        studio.commit(A, resolve_of(&conflict, both));
        file = studio.file(file.id).entry;
    }
    assert_eq!(studio.names(A, studio.project), ["f", "f (bob 2)", "f (bob 3)", "f (bob)"]);
}
