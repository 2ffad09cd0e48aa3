//! A conflict with many sides costs its watchers no more than it must.

use crate::support::*;

#[test]
fn y39_a_batch_of_saves_to_one_side_is_told_once() {
    let (mut studio, v1) = with_file();
    studio.commit(B, save_of(&v1, 2));
    studio.conflict(C, save_of(&v1, 30));
    let (mut base, mut batch) = (v1.made_by, Vec::new());
    for tag in 3..28 {
        let save = studio.submission(Put { base: Base::Edited(base), ..save_of(&v1, tag) });
        base = save.operation.id;
        batch.push(save);
    }
    studio.events.clear();
    studio.submit(A, &batch);
    let file = studio.file(v1.id).entry;
    assert_eq!(sides(&file), [Some(bytes(30)), Some(bytes(27))]);
    let news = studio.events.into_iter().map(|it| it.news);
    let of_files = Vec::from_iter(news.filter(|it| matches!(it, News::File(_) | News::Turn(..))));
    assert_eq!(of_files, [News::File(Update::Present(Box::new(file)))]);
}
