//! What someone who may not see or change a project can learn of it, or leave in it, by asking.

use rushes_format::codec;

use crate::outsiders::{GUEST, grant, with_guest_editor};
use crate::support::*;

/// The guest edits `/film`, which has `own`. It knows the ids in `/closed`, which has `secret`.
fn with_closed_project() -> (Studio, Entry, Entry) {
    let mut studio = with_guest_editor();
    let closed = studio.folder(A, FileId::ROOT, "closed").id;
    let own = studio.create(GUEST, studio.project, "own", 1);
    let secret = studio.create(A, closed, "secret", 77);
    (studio, own, secret)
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
        studio.manage(A, Action::Warm { office: None, scope, at: None });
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
