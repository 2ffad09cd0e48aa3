//! A deletion that reaches the hub while its file is still being recorded.

use crate::support::*;

/// A's next save of a recording, on its save `base`.
fn next(file: &Entry, base: OpId, tag: u8, is_growing: bool) -> Put {
    let growth = Some(InRun { run: Run { recording: OpId::from((1, 1)), number: 0 }, is_growing });
    Put { base: Base::Edited(base), growth, ..save_of(file, tag) }
}

#[test]
fn y3_the_finished_recording_is_the_file_and_whoever_deleted_it_is_told() {
    for is_outdated in [false, true] {
        let (mut studio, file) = with_file();
        let first = studio.commit(A, next(&file, file.made_by, 2, true));
        let mut last = first.clone();
        if is_outdated {
            last = studio.commit(A, next(&file, first.made_by, 3, true));
        }
        studio.attempt(B, delete_of(&first)).unwrap();
        let mut base = last.made_by;
        for (tag, is_growing) in [(4, true), (5, false)] {
            let save = studio.submission(next(&file, base, tag, is_growing));
            studio.resend(A, &save).unwrap();
            base = save.operation.id;
        }
        assert_eq!(studio.file(file.id).entry.content, bytes(5));
        assert_eq!(studio.notices(B).len(), 1);
    }
}

#[test]
fn y3_one_whose_recorder_has_gone_can_be_deleted() {
    let (mut studio, file) = with_file();
    let last = studio.commit(A, next(&file, file.made_by, 2, true));
    studio.commit(B, delete_of(&last));
    assert!(studio.file(file.id).deleted.is_some());
}
