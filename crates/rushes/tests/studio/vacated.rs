//! A save belongs to the name at which it was made, also when that name's file has left.

use std::fs;

use crate::support::*;
use crate::unseen::assert_told_of;

fn renamed(file: &str) -> String {
    file.replace("f.txt", "archived.txt")
}

fn trio() -> (Studio, [Workstation; 3]) {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 2)]);
    let workstations = ["soho-1", "leith-1", "leith-2"].map(|name| studio.workstation(name));
    (studio, workstations)
}

#[test]
fn c13_an_edit_conflicts_at_the_old_name_once_anyone_has_refilled_it() {
    let (studio, [a, b, c]) = trio();
    share_by_style(&a, &b, "p");
    studio.go_offline(&b);
    for (style, file) in by_style("p") {
        style.save(&b.path(&file), b"bob").unwrap();
        fs::rename(a.path(&file), a.path(renamed(&file))).unwrap();
    }
    sync(&a, &c);
    by_style("p").for_each(|(_, file)| c.write(file, "cy"));
    c.sync();
    studio.go_online(&b);
    converge(&b, &a);
    for (_, file) in by_style("p") {
        assert_conflict(&[&a, &b], &file, "cy", &["bob"]);
        assert_eq!(a.text(renamed(&file)), "v1");
    }
}

#[test]
fn a_deletion_does_not_follow_a_colleagues_rename_and_its_author_is_told() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f.txt"]);
    studio.go_offline(&b);
    fs::remove_file(b.path("p/f.txt")).unwrap();
    fs::rename(a.path("p/f.txt"), a.path("p/archived.txt")).unwrap();
    a.sync();
    studio.go_online(&b);
    converge(&b, &a);
    assert_eq!([a.text("p/archived.txt"), b.text("p/archived.txt")], ["v1", "v1"]);
    assert_told_of(&b, ["p/archived.txt"]);
}

#[test]
fn a_program_that_finds_its_file_moved_away_saves_a_new_one_unless_it_missed_a_version() {
    let (studio, a, b) = Studio::pair();
    // No conflict takes a version from another project, so the outdated one moves within its own.
    for (project, moved_text, away) in
        [("current", "v1", "unvisited"), ("outdated", "bob", "outdated/unvisited")]
    {
        share_by_style(&b, &a, project);
        let mut editor = studio.program();
        let moved = |file: &str| format!("{away}/{file}");
        for (_, file) in by_style(project) {
            editor.read(a.path(&file)).unwrap();
            if moved_text != "v1" {
                b.write(&file, moved_text);
            }
            fs::create_dir_all(b.path(moved(folder_of(&file)))).unwrap();
            fs::rename(b.path(&file), b.path(moved(&file))).unwrap();
        }
        sync(&b, &a);
        by_style(project)
            .for_each(|(style, file)| editor.save(a.path(file), "ann", style).unwrap());
        converge(&a, &b);
        for (_, file) in by_style(project) {
            assert_eq!(b.text(moved(&file)), moved_text);
            if moved_text == "v1" {
                assert_eq!((b.text(&file), b.conflicts()), ("ann".into(), vec![]));
            } else {
                assert_conflict(&[&a, &b], &file, "bob", &["ann"]);
            }
        }
    }
}

#[test]
fn y4_an_outdated_save_takes_no_version_from_the_project_that_its_file_has_moved_to() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&b, &a, "p");
    let mut editor = studio.program();
    let moved = |file: &str| format!("other/{file}");
    for (_, file) in by_style("p") {
        editor.read(a.path(&file)).unwrap();
        b.write(&file, "bob");
        fs::create_dir_all(b.path(moved(folder_of(&file)))).unwrap();
        fs::rename(b.path(&file), b.path(moved(&file))).unwrap();
    }
    sync(&b, &a);
    by_style("p").for_each(|(style, file)| editor.save(a.path(file), "ann", style).unwrap());
    converge(&a, &b);
    for (_, file) in by_style("p") {
        assert_eq!(b.text(moved(&file)), "bob");
        assert_eq!(b.json(&["conflicts", folder_of(&file)]).as_array().unwrap().len(), 1, "{file}");
        assert_eq!(b.shell(&format!("cat {}/*", folder_of(&file))), "ann", "{file}");
    }
}

#[test]
fn a_held_save_shows_at_its_name_whatever_file_takes_it() {
    let (studio, a, b) = Studio::pair();
    let other = |file: &str| file.replace("f.txt", "other.txt");
    share(&a, &b, by_style("p").flat_map(|(_, file)| [other(&file), file]));
    studio.go_offline(&a);
    b.rushes(&["reserve", "p", "--for", "1h"]);
    for (style, file) in by_style("p") {
        a.write(other(&file), "ann's other");
        style.save(&a.path(&file), b"ann").unwrap();
        fs::rename(b.path(&file), b.path(renamed(&file))).unwrap();
    }
    b.sync();
    by_style("p").for_each(|(_, file)| fs::rename(b.path(other(&file)), b.path(&file)).unwrap());
    b.write("heard/of-it", "");
    b.sync();
    studio.go_online(&a);
    wait_until("A has heard", || names_in(a.path("")).contains(&"heard".into()));
    for (_, file) in by_style("p") {
        assert_eq!([a.text(&file), a.text(other(&file))], ["ann", "ann's other"], "{file}");
    }
}

#[test]
fn a_slow_save_is_one_side_though_a_deletion_and_an_edit_arrive_in_its_gap() {
    let (studio, [a, b, c]) = trio();
    share(&a, &b, ["p/f"]);
    share(&a, &c, ["p/f"]);
    let mut editor = studio.program();
    editor.read(a.path("p/f")).unwrap();
    [&b, &c].iter().for_each(|it| studio.go_offline(it));
    fs::remove_file(b.path("p/f")).unwrap();
    c.write("p/f", "cy");
    editor.remove(a.path("p/f")).unwrap();
    a.sync();
    studio.go_offline(&a);
    editor.save(a.path("p/f"), "ann", SaveStyle::Truncate).unwrap();
    for workstation in [&b, &c, &a] {
        studio.go_online(workstation);
        workstation.sync();
    }
    assert_conflict(&[&a], "p/f", "cy", &["ann"]);
    let sides = a.conflicts()[0]["sides"].take();
    assert_eq!(
        sides.as_array().unwrap().iter().filter(|it| it["user"] == json!(a.user)).count(),
        1
    );
}

#[test]
fn a_discarded_late_creation_does_not_come_back_at_its_programs_next_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, by_style("p").map(|(_, file)| format!("{}/other", folder_of(&file))));
    a.rushes(&["reserve", "p", "--for", "1h"]);
    studio.go_offline(&a);
    let mut editors = [studio.program(), studio.program()];
    for (style, file) in by_style("p") {
        editors[0].save(a.path(&file), "late", style).unwrap();
        editors[1].save(a.path(&file), "later", SaveStyle::Truncate).unwrap();
    }
    studio.administer(&["admin", "break", "p"]).unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    for (style, file) in by_style("p") {
        b.rushes(&["resolve", &file, "--keep", "current"]);
        sync(&b, &a);
        editors[0].save(a.path(&file), "again", style).unwrap();
        sync(&a, &b);
        assert_eq!(b.text(&file), "again", "{file}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn a_slow_save_conflicts_with_what_it_renamed_away_though_that_backup_has_been_replaced() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/x.blend"]);
    let mut editor = studio.program();
    editor.read(a.path("p/x.blend")).unwrap();
    b.write("p/x.blend", "bob");
    converge(&b, &a);
    editor.rename(a.path("p/x.blend"), a.path("p/x.blend1")).unwrap();
    sync(&a, &b);
    b.shell("echo -n other > p/other; mv p/other p/x.blend1");
    sync(&b, &a);
    editor.save(a.path("p/x.blend"), "ann", SaveStyle::Truncate).unwrap();
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/x.blend", "bob", &["ann"]);
}

#[test]
fn using_a_temporary_name_does_not_touch_the_file_that_a_colleague_made_from_it() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shot.blend@"]);
    studio.go_offline(&b);
    a.shell("cd p; mv shot.blend@ shot.blend");
    a.sync();
    b.shell("cd p; echo -n bob > shot.blend@; sleep 2.2; rm shot.blend@");
    studio.go_online(&b);
    converge(&b, &a);
    assert_eq!([a.text("p/shot.blend"), b.text("p/shot.blend")], ["v1", "v1"]);
}

#[test]
fn c23_a_restored_folder_comes_back_without_what_had_been_deleted_from_it() {
    let (_studio, a, b) = Studio::pair();
    share(
        &a,
        &b,
        ["p/r/kept", "p/r/gone", "p/r/theirs", "p/r/in/kept", "p/r/in/gone", "p/r/old/f"],
    );
    share_by_style(&a, &b, "p/r");
    by_style("p/r").for_each(|(style, file)| style.save(&a.path(file), b"v2").unwrap());
    a.shell("rm -r p/r/gone p/r/in/gone p/r/old; sleep 3");
    fs::remove_file(b.path("p/r/theirs")).unwrap();
    converge(&b, &a);
    let tree = |on: &Workstation| on.shell("find p/r | sort; grep -r . p/r | sort");
    let before = tree(&a);
    a.shell("rm -r p/r");
    sync(&a, &b);
    b.rushes(&["restore", "p/r"]);
    converge(&b, &a);
    assert_eq!([tree(&a), tree(&b)], [before.clone(), before]);
}
