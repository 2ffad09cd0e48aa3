//! Folders nest no deeper than the limit, however they come there.

use limits::MAX_FOLDER_DEPTH;

use crate::support::*;

/// The top and the bottom of `length` new folders in the project.
fn chain(studio: &mut Studio, name: &str, length: usize) -> (Entry, Entry) {
    let top = studio.folder(A, studio.project, name);
    let bottom = (1..length).fold(top.clone(), |above, _| studio.folder(A, above.id, "d"));
    (top, bottom)
}

#[test]
fn t28_a_move_nests_folders_up_to_the_limit_and_no_further() {
    let mut studio = Studio::new();
    let (_, bottom) = chain(&mut studio, "one", MAX_FOLDER_DEPTH - 10);
    let (top, deepest) = chain(&mut studio, "two", 10);
    let too_deep = |studio: &mut Studio, folder: &Entry| {
        matches!(studio.refusal(A, rename_of(folder, bottom.id, "two")), Refusal::Invalid(_))
    };
    assert!(too_deep(&mut studio, &top));
    assert!(matches!(studio.notices(A)[..], [NoticeKind::NotMoved(_)]));

    // What is in the trash can come back, and what was moved in counts too.
    studio.commit(A, delete_of(&deepest));
    assert!(too_deep(&mut studio, &top));
    let outer = studio.folder(A, studio.project, "outer");
    let inner = studio.file(deepest.parent).entry;
    let top = studio.commit(A, rename_of(&top, outer.id, "two"));
    assert!(too_deep(&mut studio, &outer));

    studio.commit(A, rename_of(&inner, studio.project, "inner"));
    let last = studio.folder(A, inner.parent, "last");
    studio.commit(A, rename_of(&top, bottom.id, "two"));
    assert_eq!(studio.file(last.id).path.0.len(), MAX_FOLDER_DEPTH);
}

#[test]
fn t28_a_project_that_an_earlier_release_nested_too_deeply_can_be_restored() {
    let mut studio = Studio::new();
    let file = studio.create(A, studio.project, "scene", 1);
    let mut chains = ["one", "two", "three"].map(|name| chain(&mut studio, name, 1400));
    chains.reverse();
    // Each goes to a place within the limit, as the last one's top is still at the top.
    for pair in chains.windows(2) {
        studio.tables.retain(|key, _| key[0] != b'T');
        studio.commit(A, rename_of(&pair[0].0, pair[1].1.id, "d"));
    }
    let (under, at) = (studio.project, studio.now);
    studio.now = studio.now + HOUR;
    studio.commit(A, save_of(&file, 2));
    let (mut steps, mut next) = (0, Some(Cursor::default()));
    while let Some(from) = next {
        let answer =
            studio.ask(A, Query::RestorePlan { under, at, lag: Default::default(), from }).unwrap();
        let Answer::RestorePlan(page) = answer else { panic!() };
        (steps, next) = (steps + page.items.len(), page.next);
    }
    assert_eq!(steps, 1);
}
