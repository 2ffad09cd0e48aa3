//! Who may read and write each project.

use std::fs;
use std::process::Command;

use crate::support::*;

const SECRET: &str = "the butler did it, with the candlestick";

/// A makes the projects `film` and `advert`. B, in the same office, has access to neither.
fn studio_with_an_outsider() -> (Studio, Workstation, Workstation) {
    let studio = Studio::with_offices(&[("soho", 2)]);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    studio.administer(&["admin", "user", &b.user, "--all-projects", "off"]).unwrap();
    a.write("film/ending.txt", SECRET);
    a.write("advert/cut.txt", "buy");
    a.sync();
    (studio, a, b)
}

fn grant(studio: &Studio, to: &Workstation, project: &str, access: &str) {
    studio.administer(&["admin", "grant", &to.user, project, access]).unwrap();
    to.sync();
}

fn as_admin_of(workstation: &Workstation, arguments: &[&str]) -> Command {
    let mut command = rushes(&["admin", "--data"]);
    command.arg(&workstation.data).args(arguments);
    command
}

#[test]
fn a_non_member_holds_a_projects_blocks_and_cannot_list_or_read_it() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "advert", "editor");
    assert_eq!(names_in(&b.mount), ["advert"]);
    assert_eq!(errno(fs::read(b.path("film/ending.txt"))), libc::ENOENT);
    assert_eq!(errno(fs::create_dir(b.path("another"))), libc::EACCES);

    wait_until("the outsider has a copy", || a.json(&["copies", "film"])["min_copies"] == 2);
    for text in [SECRET, "ending.txt"] {
        let search = Command::new("grep").args(["-rqF", text]).arg(&b.data).status().unwrap();
        assert_eq!(search.code(), Some(1), "{text:?} is on the outsider's disk");
    }
}

#[test]
fn a_reservation_that_moves_to_a_hidden_project_leaves_its_old_name_free() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "advert", "editor");
    a.rushes(&["reserve", "advert/cut.txt", "--for", "1h"]);
    b.sync();
    assert_eq!(errno(fs::write(b.path("advert/cut.txt"), "bob")), libc::EBUSY);
    fs::rename(a.path("advert/cut.txt"), a.path("film/cut.txt")).unwrap();
    sync(&a, &b);
    b.write("advert/cut.txt", "bob");
    sync(&b, &a);
    assert_eq!([a.text("advert/cut.txt"), a.text("film/cut.txt")], ["bob", "buy"]);
}

#[test]
fn a_viewer_reads_and_changes_nothing() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "film", "viewer");
    let file = b.path("film/ending.txt");
    assert_eq!(b.text("film/ending.txt"), SECRET);
    for refused in [
        fs::write(&file, "x"),
        fs::write(b.path("film/new"), "x"),
        fs::create_dir(b.path("film/folder")),
        fs::rename(&file, b.path("film/moved")),
        fs::remove_file(&file),
    ] {
        assert_eq!(errno(refused), libc::EACCES);
    }
    b.rushes_fails(&["reserve", "film", "--for", "1h"]);
    fail(&mut as_admin_of(&b, &["grant", &b.user, "film", "editor"]));
    fail(&mut as_admin_of(&b, &["audit"]));
    b.sync();
    assert_eq!(a.history("film/ending.txt").len(), 1);
}

#[test]
fn access_given_and_taken_away_reaches_a_running_mount() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "film", "editor");
    b.write("film/notes.txt", "from B");
    b.sync();
    a.sync();
    assert_eq!(a.text("film/notes.txt"), "from B");

    grant(&studio, &b, "film", "none");
    assert_eq!(names_in(&b.mount), Vec::<String>::new());
    assert!(fs::read(b.path("film/ending.txt")).is_err());
}

#[test]
fn a_save_queued_before_access_was_lost_is_held_until_it_returns() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "film", "editor");
    assert_eq!(b.text("film/ending.txt"), SECRET);
    studio.go_offline(&b);
    b.write("film/ending.txt", "rewritten");
    studio.administer(&["admin", "grant", &b.user, "film", "viewer"]).unwrap();
    studio.go_online(&b);
    b.wait_for_status("held", 1);
    a.sync();
    assert_eq!(a.text("film/ending.txt"), SECRET);

    studio.administer(&["admin", "grant", &b.user, "film", "editor"]).unwrap();
    wait_until("the held save commits", || a.text("film/ending.txt") == "rewritten");
}

#[test]
fn a_projects_admin_manages_that_project_only() {
    let (studio, a, b) = studio_with_an_outsider();
    grant(&studio, &b, "advert", "viewer");
    grant(&studio, &b, "film", "admin");
    for project in ["film", "advert"] {
        a.rushes(&["reserve", project, "--for", "1h"]);
    }
    succeed(&mut as_admin_of(&b, &["grant", "colourist", "film", "viewer"]));
    succeed(&mut as_admin_of(&b, &["break", "film"]));
    fail(&mut as_admin_of(&b, &["grant", "colourist", "advert", "viewer"]));
    fail(&mut as_admin_of(&b, &["break", "advert"]));
    fail(&mut as_admin_of(&b, &["revoke", &a.name]));
    assert_eq!(a.json(&["reservations"]).as_array().unwrap().len(), 1);
}

#[test]
fn the_audit_log_says_who_did_what_and_keeps_names_as_text() {
    let (studio, a, b) = studio_with_an_outsider();
    let hostile = "film/\x1b[2J\nforged line\u{202e}";
    a.write(hostile, "x");
    a.sync();
    a.rushes(&["reserve", hostile, "--for", "1h"]);
    studio.administer(&["admin", "break", hostile]).unwrap();
    grant(&studio, &b, "film", "viewer");

    let json = studio.administer(&["admin", "audit", "--json"]).unwrap();
    let records: Vec<Value> = serde_json::from_str(&json).unwrap();
    for (machine, action) in
        [("soho-1", "save"), ("soho-1", "reserve"), ("hub-1", "break"), ("hub-1", "grant")]
    {
        let is_it = |record: &Value| record["machine"] == machine && record["action"] == action;
        assert!(records.iter().any(is_it), "no {action} by {machine} in {json}");
    }
    let table = studio.administer(&["admin", "audit"]).unwrap();
    assert_eq!(table.trim_end().lines().count(), records.len() + 1);
    assert!(!(table + &json).contains(['\x1b', '\u{202e}']));
}

#[test]
fn taking_access_away_says_what_is_left_however_the_name_is_typed() {
    let (studio, a, _b) = studio_with_an_outsider();
    let said = studio.administer(&["admin", "grant", &a.user.to_uppercase(), "film", "none"]);
    assert!(said.unwrap().contains("still an editor of every project"));
    let said = studio.administer(&["admin", "grant", "nobody", "film", "none"]);
    assert!(format!("{:#}", said.unwrap_err()).contains("nobody is called nobody"));
}

#[test]
fn a5_a_grant_is_listed_and_can_be_withdrawn_whatever_became_of_its_project() {
    let (studio, a, b) = studio_with_an_outsider();
    ["film", "advert"].into_iter().for_each(|project| grant(&studio, &b, project, "editor"));
    a.shell("rm -r film && mkdir archive && mv advert archive/");
    a.sync();
    a.write("film/sequel.txt", "new");
    a.sync();
    let listed = || {
        let users = studio.administer(&["admin", "users", "--json"]).unwrap();
        let users: Vec<Value> = serde_json::from_str(&users).unwrap();
        users.into_iter().find(|it| it["user"] == b.user).unwrap()["projects"].take()
    };
    assert_eq!(listed(), json!({"film (deleted)": "editor", "archive/advert (moved)": "editor"}));
    ["film", "archive/advert"].into_iter().for_each(|project| grant(&studio, &b, project, "none"));
    assert_eq!((listed(), b.json(&["trash"])), (json!({}), json!([])));
}

#[test]
fn t23_a_command_whose_output_is_full_says_so() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let commands = [
        "admin status",
        "admin verify",
        "admin sign-in",
        "invite --office soho",
        "hub recovery-key",
    ];
    for words in commands {
        let mut command = rushes(&Vec::from_iter(words.split(' ')));
        command.arg("--data").arg(studio.node("hub-1").unwrap().data);
        let done = command.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(done.status.code() == Some(1) && said.contains("No space"), "{words}: {said}");
    }
}

#[test]
fn someone_given_access_learns_what_was_reserved_and_released_without_them() {
    let (studio, a, b) = studio_with_an_outsider();
    b.sync();
    a.rushes(&["reserve", "film", "--for", "1h"]);
    for _twice in 0..2 {
        grant(&studio, &b, "film", "editor");
        assert_eq!(errno(fs::write(b.path("film/new.txt"), "bob")), libc::EBUSY);
        grant(&studio, &b, "film", "none");
    }
    a.rushes(&["release", "film"]);
    grant(&studio, &b, "film", "editor");
    b.write("film/new.txt", "bob");
}
