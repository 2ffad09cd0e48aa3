use crate::support::*;

fn placeholder(studio: &mut Studio) -> Put {
    let creation = studio.creation(studio.project, "f", 0);
    Put { content: Content::Empty, purpose: Purpose::Placeholder, ..creation }
}

/// Returns the put that will fill it.
fn hold_place(studio: &mut Studio, machine: MachineId, tag: u8) -> Put {
    let put = placeholder(studio);
    let submission = studio.submission(put);
    assert!(matches!(
        studio.resend(machine, &submission),
        Ok(Verdict::Committed { .. } | Verdict::Kept { .. })
    ));
    let base = Base::Edited(submission.operation.id);
    Put { base, ..studio.creation(studio.project, "f", tag) }
}

#[test]
fn c8_whoever_made_a_version_that_is_replaced_unread_is_told() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, Put { base: Base::Unread(v1.made_by), ..save_of(&v1, 2) });
    studio.commit(B, Put { base: Base::Unread(v2.made_by), ..save_of(&v1, 3) });
    assert_eq!(studio.notices(A), [NoticeKind::ReplacedUnread { version: 1 }]);
    assert_eq!(studio.notices(B), []);
}

#[test]
fn c8_the_author_is_told_also_if_the_name_was_emptied_first() {
    let (mut studio, v1) = with_file();
    studio.commit(B, rename_of(&v1, studio.project, "f~"));
    studio.commit(B, Put { base: Base::Unread(v1.made_by), ..save_of(&v1, 2) });
    assert_eq!(studio.names(A, studio.project), ["f", "f~"]);
    assert_eq!(studio.notices(A), [NoticeKind::ReplacedUnread { version: 1 }]);
}

#[test]
fn c20_each_render_of_a_folder_is_one_notice() {
    let mut studio = Studio::new();
    let mut frames = ["1.exr", "2.exr", "3.exr"].map(|name| {
        let put = Put { purpose: Purpose::Render, ..studio.creation(studio.project, name, 1) };
        studio.commit(A, put)
    });
    for (machine, tag) in [(B, 2), (A, 3), (B, 4)] {
        studio.now = studio.now + HOUR;
        frames = frames.map(|frame| {
            let (base, purpose) = (Base::Unread(frame.made_by), Purpose::Render);
            studio.commit(machine, Put { base, purpose, ..save_of(&frame, tag) })
        });
    }
    assert_eq!(studio.notices(A), [NoticeKind::Rerendered, NoticeKind::Rerendered]);
    assert_eq!(studio.notices(B), [NoticeKind::Rerendered]);
    assert_eq!(
        studio.commit(A, rename_of(&frames[0], studio.project, "x.exr")).purpose,
        Purpose::Edit
    );
}

#[test]
fn c21_placeholders_yield_to_the_first_fill_and_a_second_fill_conflicts() {
    for [first, second] in [[0, 1], [1, 0]] {
        let mut studio = Studio::new();
        let fills = [(A, 1), (B, 2)].map(|(who, tag)| (who, hold_place(&mut studio, who, tag)));
        let frame = studio.commit(fills[first].0, fills[first].1.clone());
        hold_place(&mut studio, C, 3);
        assert_eq!(studio.file(frame.id).entry, frame);
        let file = studio.conflict(fills[second].0, fills[second].1.clone());
        assert_eq!(file.sides[0].reason, ConflictReason::BothCreated);
    }
}

#[test]
fn c21_removing_a_placeholder_leaves_the_frame_that_filled_it() {
    let mut studio = Studio::new();
    let version = hold_place(&mut studio, A, 1).base.version().unwrap();
    let frame = studio.create(B, studio.project, "f", 2);
    assert_eq!(
        studio.attempt(A, Change::Clear(Seen { version, ..seen(&frame) })),
        Ok(Verdict::Done)
    );
    assert_eq!(studio.file(frame.id).entry, frame);
}

#[test]
fn c21_a_workstation_can_remove_a_placeholder_that_it_made_twice() {
    let mut studio = Studio::new();
    let put = placeholder(&mut studio);
    let first = studio.commit(A, put);
    let version = hold_place(&mut studio, A, 1).base.version().unwrap();
    assert_eq!(
        studio.attempt(A, Change::Clear(Seen { version, ..seen(&first) })),
        Ok(Verdict::Committed { file: first.id })
    );
}

#[test]
fn c21_a_placeholder_does_not_hide_a_version_that_a_save_has_missed() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    studio.commit(A, delete_of(&v2));
    hold_place(&mut studio, A, 0);
    let file = studio.conflict(A, save_of(&v1, 3));
    assert_eq!((sides(&file), file.content), (vec![Some(bytes(3))], bytes(2)));
}

#[test]
fn c21_choosing_a_placeholder_deletes_the_content_and_an_outdated_save_still_conflicts() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(B, save_of(&v1, 2));
    let held = studio.reserve(A, studio.project);
    (studio.now, studio.reservation) = (held.until, Some(held.id));
    let late = placeholder(&mut studio);
    let conflicted = studio.conflict(A, late);
    studio.reservation = None;
    studio.commit(A, resolve_of(&conflicted, Keep::Side(conflicted.sides[0].op)));
    let contested = studio.conflict(A, save_of(&v1, 3));
    assert_eq!((sides(&contested), contested.content), (vec![Some(bytes(3))], v2.content));
}
