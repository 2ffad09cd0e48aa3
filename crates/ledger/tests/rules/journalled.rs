//! A database with a journal applied that someone has put beside it.

use crate::support::*;

fn applied(to: &Entry, tag: u8) -> Put {
    Put { kind: SaveKind::Journalled, purpose: Purpose::Database, ..save_of(to, tag) }
}

/// Submits it, and returns the current content and then each side's.
fn readings(studio: &mut Studio, of: &Entry, put: Put) -> Vec<Content> {
    let reason = ConflictReason::ForeignJournal;
    assert_eq!(studio.attempt(B, put), Ok(Verdict::Conflict { file: of.id, reason }));
    let entry = studio.file(of.id).entry;
    [entry.content].into_iter().chain(entry.sides.into_iter().flat_map(|it| it.content)).collect()
}

#[test]
fn w106_a_whole_database_stays_current() {
    let (mut studio, v1) = with_file();
    let whole = studio.commit(A, Put { purpose: Purpose::Database, ..save_of(&v1, 2) });
    assert_eq!(readings(&mut studio, &v1, applied(&whole, 3)), [2, 3].map(bytes));
}

#[test]
fn w106_a_copy_gives_way_to_the_version_before_it_and_only_once() {
    let (mut studio, v1) = with_file();
    let v2 = studio.commit(A, save_of(&v1, 2));
    studio.attempt(A, Put { kind: SaveKind::Unfinished, ..save_of(&v2, 9) }).unwrap();
    let copy = studio.commit(A, save_of(&v2, 3));
    assert_eq!(readings(&mut studio, &v1, applied(&copy, 4)), [2, 3, 4].map(bytes));
    assert!(studio.notices(A).contains(&NoticeKind::Conflict(ConflictReason::ForeignJournal)));
    assert_eq!(readings(&mut studio, &v1, applied(&v2, 5)), [2, 3, 4, 5].map(bytes));
}

#[test]
fn w106_a_later_version_stays_and_so_does_one_with_none_before_it() {
    let (mut studio, v1) = with_file();
    let copy = studio.commit(A, save_of(&v1, 2));
    studio.commit(A, save_of(&copy, 3));
    assert_eq!(readings(&mut studio, &v1, applied(&copy, 4)), [3, 4].map(bytes));
    let (mut studio, v1) = with_file();
    assert_eq!(readings(&mut studio, &v1, applied(&v1, 2)), [1, 2].map(bytes));
}

#[test]
fn w106_it_is_only_kept_if_its_database_has_been_deleted() {
    let (mut studio, v1) = with_file();
    studio.attempt(A, delete_of(&v1)).unwrap();
    let verdict = studio.attempt(B, applied(&v1, 2));
    assert_eq!(verdict, Ok(Verdict::Kept { file: v1.id, version: 3 }));
}
