//! What was deleted before its folder moved is kept, and purged, with the project that it was in.

use super::*;

/// `/closed`, the folder `cut` that has moved from there to `/open`, and `/open`. The file `secret 1`
/// (77) and the folder `secret 2` (with 78) were deleted in `cut` before that, and `late` (79) after.
fn after_a_move(studio: &mut Studio) -> [Entry; 3] {
    let [closed, open] = ["closed", "open"].map(|it| studio.folder(A, FileId::ROOT, it));
    let cut = studio.folder(A, closed.id, "cut");
    let inner = studio.folder(A, cut.id, "secret 2");
    let files = [(cut.id, "secret 1", 77), (inner.id, "secret 3", 78), (cut.id, "late", 79)];
    let [first, second, late] = files.map(|(at, name, tag)| studio.create(A, at, name, tag));
    let roots = Vec::from_iter((77..80).map(|it| BlockId([it; 32])));
    studio.run(Command::Archived { roots, epoch: 0 });
    [&first, &second, &inner].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    let cut = studio.commit(A, rename_of(&cut, open.id, "cut"));
    studio.commit(A, delete_of(&late));
    [closed, cut, open]
}

fn purge(studio: &mut Studio, project: &Entry) {
    studio.commit(A, delete_of(project));
    let order = Keeping::Purge { project: project.id, is_now: true };
    assert_eq!(studio.keep(HUB, order), Reply::Done);
    for _ in 0..2 {
        studio.pass(1, &[]);
        studio.run_round();
    }
}

fn has_trace(studio: &Studio, bytes: &[u8]) -> bool {
    let has = |it: &Vec<u8>| it.windows(bytes.len()).any(|it| it == bytes);
    studio.tables.iter().any(|(key, row)| has(key) || has(row))
}

fn trash_of(studio: &Studio, under: FileId) -> Vec<Entry> {
    let question = Query::Trash { under, from: Cursor::default() };
    let Ok(Answer::Files(page)) = studio.ask(A, question) else { panic!() };
    page.items.into_iter().map(|it| it.entry).collect()
}

#[test]
fn z69_it_has_its_own_projects_retention() {
    for (retained, due) in [(0, vec![77, 78]), (2, vec![79])] {
        let (mut studio, _) = with_store();
        studio.project = after_a_move(&mut studio)[retained].id;
        studio.retain(A_WEEK);
        studio.pass(30, &[]);
        assert_eq!(studio.expire(), due);
    }
}

#[test]
fn z69_its_own_projects_purge_destroys_it() {
    let (mut studio, _) = with_store();
    let [closed, _, open] = after_a_move(&mut studio);
    purge(&mut studio, &closed);
    for trace in [&b"secret"[..], &[77; 32], &[78; 32]] {
        assert!(!has_trace(&studio, trace), "{}", trace.escape_ascii());
    }
    assert_eq!(studio.tenure(79), Tenure::Kept);
    assert_eq!(trash_of(&studio, open.id).len(), 1);
}

#[test]
fn z69_the_other_projects_purge_leaves_it_in_its_own_trash() {
    let (mut studio, _) = with_store();
    let [closed, cut, open] = after_a_move(&mut studio);
    studio.commit(A, delete_of(&cut));
    purge(&mut studio, &open);
    assert!(!has_trace(&studio, &[79; 32]));
    assert_eq!([77, 78].map(|it| studio.tenure(it)), [Tenure::Kept; 2]);
    let trash = trash_of(&studio, closed.id);
    assert_eq!(trash.len(), 3);
    for file in trash.into_iter().filter(|it| !it.is_folder()) {
        let back = studio.commit(A, Change::Restore { file: file.id, version: 1, base: None });
        assert_eq!((back.parent, back.content), (file.parent, file.content));
    }
}

#[test]
fn z69_a_whole_project_that_was_moved_into_another_goes_with_that() {
    let (mut studio, _) = with_store();
    let [closed, cut, open] = after_a_move(&mut studio);
    let closed = studio.commit(A, rename_of(&closed, open.id, "closed"));
    [&cut, &closed].into_iter().for_each(|it| _ = studio.commit(A, delete_of(it)));
    purge(&mut studio, &open);
    assert!(!has_trace(&studio, b"secret") && !has_trace(&studio, &[77; 32]));
}
