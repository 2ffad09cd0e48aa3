//! Open bugs of the hub's rules. Each test asks for the right outcome, and is expected to fail.

use crate::support::*;

#[test]
#[should_panic(expected = "an editor of all projects renamed a colleague's")]
fn known_bug_a13_only_its_admin_renames_a_colleagues_project() {
    let mut studio = Studio::new();
    let film = studio.file(studio.project).entry;
    let _ = studio.attempt(B, rename_of(&film, FileId::ROOT, "renamed"));
    let names = studio.names(A, FileId::ROOT);
    assert_eq!(names, ["film"], "an editor of all projects renamed a colleague's");
}

#[test]
#[should_panic(expected = "a move nested folders past the limit")]
fn known_bug_t28_a_move_does_not_nest_folders_past_the_limit() {
    let mut studio = Studio::new();
    let mut chain = |name| {
        let top = studio.folder(A, studio.project, name);
        let nest = |folder, _| studio.folder(A, folder, "d").id;
        ((0..limits::MAX_FOLDER_DEPTH / 2).fold(top.id, nest), top)
    };
    let [(bottom, _), (deepest, top)] = ["one", "two"].map(&mut chain);
    let _ = studio.attempt(A, rename_of(&top, bottom, "two"));
    let depth = studio.file(deepest).path.0.len();
    assert!(depth <= limits::MAX_FOLDER_DEPTH, "a move nested folders past the limit");
}
