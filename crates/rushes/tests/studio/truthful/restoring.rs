//! A restore brings back all that was there, and nothing newer.

use super::between_commits;
use crate::support::*;

const REEL: [&str; 3] = ["film/reel/edit/cut", "film/reel/edit/notes", "film/reel/plates/a"];

fn tree(workstation: &Workstation) -> String {
    workstation.shell("cd film && echo $(find * | sort)").trim().into()
}

#[test]
fn t70_the_rest_of_a_folder_comes_back_after_one_of_its_files() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, REEL);
    let whole = tree(&a);
    a.write("film/reel/reject", "x");
    a.sync();
    a.shell("rm film/reel/reject; rm -r film/reel");
    sync(&a, &b);
    b.rushes(&["restore", REEL[0]]);
    b.rushes(&["restore", "film/reel"]);
    assert_eq!(tree(&b), whole);
    assert!(b.rushes_fails(&["restore", "film/reel"]).contains("not in the trash"));
}

#[test]
fn t70_so_it_does_if_a_colleagues_file_kept_the_folder() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, REEL);
    a.shell("ls -R film");
    super::race(&studio, (&a, "rm -r film/reel"), (&b, "echo new > film/reel/edit/new"));
    a.rushes(&["restore", "film/reel"]);
    assert_eq!(names_in(a.path("film/reel/edit")), ["cut", "new", "notes"]);
    assert_eq!(names_in(a.path("film/reel/plates")), ["a"]);
}

#[test]
fn t71_newer_folders_go_unless_older_files_were_moved_into_them() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["film/grade", "film/moved", "film/remade/old"]);
    let then = between_commits();
    a.shell("rm -r film/grade film/remade");
    a.sync();
    a.shell(
        "cd film; mkdir -p grade/1 home/in home/empty remade; mv moved home/in
         echo later | tee grade/1/new remade/new",
    );
    a.rushes(&["restore", "film", "--at", &then]);
    assert_eq!(tree(&a), "grade home home/in home/in/moved remade remade/old");
    assert!(a.path("film/grade").is_file());
    assert_eq!(a.json(&["notices"]), json!([]));
}

#[test]
fn t65_a_time_during_a_trip_has_what_had_been_saved_by_then() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["film/cut", "film/reject", "film/kept"]);
    a.rushes(&["reserve", "film", "--for", "3d"]);
    studio.go_offline(&a);
    a.shell("cd film; echo good > cut; mkdir new; echo notes > new/notes; rm reject");
    let then = between_commits();
    a.shell("cd film; sleep 3; echo spoilt > cut; echo later > later; rm kept");
    studio.go_online(&a);
    a.sync();
    let saved = |at: usize| -> jiff::Timestamp {
        a.history("film/cut")[at]["saved"].as_str().unwrap().parse().unwrap()
    };
    assert!(a.rushes(&["restore", "film/new", "--at", &then]).contains("Nothing has changed"));
    a.rushes(&["restore", "film", "--at", &then]);
    assert_eq!((&*tree(&a), &*a.text("film/cut")), ("cut kept new new/notes", "good\n"));
    assert!((saved(1)..saved(2)).contains(&then.parse::<jiff::Timestamp>().unwrap()));
}

#[test]
fn limit_t65_a_colleague_restores_what_the_drive_showed_then_as_from_a_servers_snapshot() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["film/cut"]);
    studio.go_offline(&a);
    // The control is a file server's folder, and a laptop that copies its work there when it is back.
    let on_server = |script: &str| a.shell(&format!("cd {:?} && {script}", studio.scratch()));
    on_server(
        "mkdir server; printf v1 > server/cut; cp -a server laptop; printf good > laptop/cut",
    );
    a.write("film/cut", "good");
    let then = between_commits();
    let shown_then = b.text("film/cut");
    on_server("cp -a server snapshot");
    // A save that waits less than 2 s counts from its commit on any workstation.
    a.shell("sleep 3");
    studio.go_online(&a);
    sync(&a, &b);
    assert!(a.rushes(&["restore", "film", "--at", &then]).contains("Nothing has changed"));
    assert_eq!(b.text("film/cut"), "good");
    b.rushes(&["restore", "film", "--at", &then]);
    let control = on_server("cp -a laptop/cut server; cp -a snapshot/cut server; cat server/cut");
    assert_eq!([b.text("film/cut"), shown_then, control], ["v1"; 3]);
    b.rushes(&["restore", "film/cut", "--version", "2"]);
    assert_eq!(b.text("film/cut"), "good");
}

#[test]
fn t65_a_later_change_of_attributes_does_not_redate_a_queued_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["film/moded", "film/tagged", "film/touched"]);
    studio.go_offline(&a);
    a.shell("cd film; for f in *; do echo good > $f; done; mkdir new");
    let then = between_commits();
    let changed = || a.shell("cd film; stat -c %z *");
    let before = changed();
    a.shell("cd film; sleep 3; chmod 700 moded new; setfattr -n user.a tagged; touch touched");
    assert!(before.lines().zip(changed().lines()).all(|(before, after)| before < after));
    studio.go_online(&a);
    a.sync();
    a.rushes(&["restore", "film", "--at", &then]);
    assert_eq!(tree(&a), "moded new tagged touched");
    assert_eq!(a.shell("cd film; cat moded tagged touched | uniq").trim(), "good");
}

#[test]
fn t69_a_file_that_was_just_restored_can_be_overwritten() {
    let (_studio, a, b) = Studio::pair();
    for (folder, restored) in [("p", "p"), ("q", "q/f")] {
        share(&a, &b, [format!("film/{folder}/f")]);
        a.shell(&format!("rm -r film/{folder}"));
        sync(&a, &b);
        b.rushes(&["restore", &format!("film/{restored}")]);
        b.sync();
        b.shell(&format!("echo b > film/{folder}/f"));
        sync(&b, &a);
        assert_no_conflicts(&[&a, &b]);
    }
}

#[test]
fn t69_its_restorer_still_conflicts_with_a_colleagues_later_save() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["film/q/f"]);
    a.shell("rm -r film/q");
    sync(&a, &b);
    b.rushes(&["restore", "film/q"]);
    a.sync();
    a.shell("cat film/q/f; printf a > film/q/f");
    sync(&a, &b);
    b.shell("printf b > film/q/f");
    sync(&b, &a);
    assert_conflict(&[&a, &b], "film/q/f", "a", &["b"]);
}

#[test]
fn known_bug_t69_a_file_that_was_restored_elsewhere_conflicts_with_an_edit_of_the_same_bytes() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["film/q/f"]);
    a.shell("rm -r film/q");
    a.rushes(&["restore", "film/q"]);
    b.sync();
    b.shell("echo b > film/q/f");
    b.sync();
    assert_eq!(b.conflicts().len(), 1);
}
