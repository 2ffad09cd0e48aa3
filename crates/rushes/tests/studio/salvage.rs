//! B4: the hub is lost, and the bucket goes back to last night's copy.

mod blocks;

use std::fs;
use std::process::Command;

use crate::backup::{restore, save_recovery_key};
use crate::hub_faults::hub_command;
use crate::support::*;

fn pair() -> (Studio, Workstation, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 1), ("oslo", 1)]);
    let [a, b] = ["soho-1", "leith-1"].map(|name| studio.workstation(name));
    (studio, a, b)
}

/// Copies the bucket. What it returns destroys the hub, puts that copy back, and restores from it.
fn nightly_copy(studio: &Studio) -> impl Fn() {
    let key_file = save_recovery_key(studio, "hub-1");
    succeed(&mut hub_command(studio, "hub-1", &["backup"]));
    let (bucket, copy) = (studio.node("store-1").unwrap().bucket(), studio.scratch().join("copy"));
    studio.stop(&["store-1"]).unwrap();
    studio.back_up_disk("store-1").unwrap();
    succeed(Command::new("cp").arg("-a").args([&bucket, &copy]));
    studio.start(&["store-1"]).unwrap();
    move || {
        studio.wipe(&["hub-1"]).unwrap();
        studio.roll_back_disk("store-1").unwrap();
        fs::remove_dir_all(&bucket).unwrap();
        succeed(Command::new("cp").arg("-a").args([&copy, &bucket]));
        studio.start(&["store-1"]).unwrap();
        succeed(&mut restore(studio, &key_file, &[]));
        studio.start(&["hub-1"]).unwrap();
    }
}

/// The files that `file`'s lost saves have come back as.
pub fn recovered(on: &Workstation, file: &str) -> Vec<String> {
    let (stem, extension) = file.split_at(file.rfind('.').unwrap_or(file.len()));
    let folder = folder_of(file);
    let paths = names_in(on.path(folder)).into_iter().map(|name| format!("{folder}/{name}"));
    paths
        .filter(|it| it.starts_with(&format!("{stem} (recovered, ")) && it.ends_with(extension))
        .collect()
}

fn recovered_stories(on: &Workstation, file: &str) -> Vec<Vec<String>> {
    let mut stories = Vec::from_iter(recovered(on, file).iter().map(|it| story(on, it)));
    stories.sort();
    stories
}

fn edit(by: &Workstation, file: &str, content: &str) {
    by.sync();
    by.read(file);
    by.write(file, content);
    by.sync();
}

/// It is in an office of its own, so it reads only what the bucket has.
fn newcomer(studio: &Studio) -> Workstation {
    let name = studio.add(Role::Workstation, Some("oslo")).unwrap().name;
    studio.start(&[&name]).unwrap();
    studio.workstation(&name)
}

#[test]
fn b4_everyone_is_told_and_each_lost_save_comes_back_beside_its_file() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut.txt", "film/old-name", "film/doomed"]);
    let go_back = nightly_copy(&studio);
    edit(&a, "film/cut.txt", "v2");
    edit(&b, "film/cut.txt", "v3");
    edit(&a, "film/cut.txt", "v4");
    a.shell("mv film/old-name film/new-name; rm film/doomed; mkdir -p film/shots/10");
    let plate = random_bytes(1, 3 << 20);
    a.write("film/shots/10/plate.exr", &plate);
    a.rushes(&["reserve", "--for", "1h", "film/shots/10/plate.exr"]);
    sync(&a, &b);
    assert_eq!((b.text("film/cut.txt"), names_in(b.path("film/shots/10")).len()), ("v4".into(), 1));
    studio.go_offline(&b);
    b.write("film/cut.txt", "queued");
    b.write("film/shots/10/notes", "queued");

    go_back();
    a.sync();
    studio.crash_and_restart(&a.name);
    studio.crash_and_restart(&b.name);
    studio.go_online(&b);
    converge(&b, &a);
    for on in [&a, &b, &newcomer(&studio)] {
        assert_eq!(recovered_stories(on, "film/cut.txt"), [&["v2", "v4"][..], &["v3"]]);
        assert_eq!(story(on, "film/cut.txt"), ["v1", "side:queued"]);
        let texts = ["cut.txt", "old-name", "doomed", "shots/10/notes"];
        assert_eq!(texts.map(|it| on.text(format!("film/{it}"))), ["v1", "v1", "v1", "queued"]);
        let [back] = &recovered(on, "film/shots/10/plate.exr")[..] else { panic!("not one plate") };
        assert!(on.read(back) == plate);
        assert!(!on.path("film/new-name").exists() && !on.path("film/shots/10/plate.exr").exists());
        assert_eq!(on.json(&["reservations"]), json!([]));
    }
    assert_told(&b, "has gone back in time");
    for words in [
        "has gone back in time",
        "rename from /film/old-name",
        "deletion undone",
        "reservation undone",
    ] {
        assert_told(&a, words);
    }
}

#[test]
fn b4_a_second_loss_brings_the_recovered_saves_back_too() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut"]);
    let go_back = nightly_copy(&studio);
    for content in ["first", "second"] {
        edit(&a, "film/cut", content);
        go_back();
    }
    sync(&a, &b);
    assert_eq!(recovered_stories(&b, "film/cut"), [["first"], ["second"]]);
    assert_eq!(story(&b, "film/cut"), ["v1"]);
}

#[test]
fn h83_a_save_whose_blocks_are_gone_too_is_named_and_later_ones_come_back() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut"]);
    studio.stop(&[&b.name]).unwrap();
    let go_back = nightly_copy(&studio);
    edit(&a, "film/cut", "gone");
    studio.stop(&[&a.name]).unwrap();
    fs::remove_dir_all(studio.node(&a.name).unwrap().data.join("cache")).unwrap();
    studio.start(&[&a.name]).unwrap();
    for content in ["sound", "last"] {
        a.write("film/cut", content);
    }
    a.sync();
    go_back();
    a.write("film/notes", "later");
    a.sync();
    assert_told(&a, "has lost its save");
    let reader = newcomer(&studio);
    assert_eq!(recovered_stories(&reader, "film/cut"), [["sound", "last"]]);
    assert_eq!(names_in(a.path("film")), names_in(reader.path("film")));
    assert_eq!(reader.text("film/notes"), "later");
    a.wait_for_status("safe_to_shut_down", true);

    a.write("film/DONE", "");
    wait_until("the marker is held for the lost save", || {
        a.json(&["status"]).to_string().contains("the hub has lost /film/cut")
    });
}

#[test]
fn b4_a_save_that_was_named_as_lost_comes_back_when_a_machine_with_its_blocks_does() {
    let studio = Studio::with_offices(&[("soho", 2), ("oslo", 1)]);
    let [a, b, far] = ["soho-1", "soho-2", "oslo-1"].map(|name| studio.workstation(name));
    share(&a, &b, ["film/cut"]);
    let go_back = nightly_copy(&studio);
    edit(&a, "film/cut", "v2");
    b.sync();
    b.rushes(&["pin", "film/cut"]);
    assert_eq!(b.text("film/cut"), "v2");
    studio.stop(&[&a.name, &b.name]).unwrap();
    fs::remove_dir_all(studio.node(&a.name).unwrap().data.join("cache")).unwrap();
    go_back();
    studio.start(&[&a.name]).unwrap();
    a.sync();
    assert_told(&a, "has lost its save");
    studio.crash_and_restart(&a.name);
    studio.start(&[&b.name]).unwrap();
    wait_until("the save is back", || !recovered(&far, "film/cut").is_empty());
    assert_eq!(recovered_stories(&far, "film/cut"), [["v2"]]);
}

#[test]
fn b4_a_held_save_whose_receipt_is_for_lost_blocks_is_uploaded_again() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut"]);
    studio.go_offline(&a);
    b.rushes(&["reserve", "--for", "1h", "film/cut"]);
    let go_back = nightly_copy(&studio);
    a.write("film/cut", "held");
    studio.go_online(&a);
    a.wait_for_status("held", 1);
    go_back();
    b.sync();
    b.rushes(&["release", "film/cut"]);
    a.wait_for_status("queued", 0);
    studio.wipe(&[&a.name]).unwrap();
    assert_eq!(story(&newcomer(&studio), "film/cut"), ["v1", "held"]);
}

#[test]
fn b4_a_workstation_whose_joining_was_lost_joins_again_with_its_queue() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut"]);
    let go_back = nightly_copy(&studio);
    let late = newcomer(&studio);
    edit(&late, "film/cut", "committed");
    studio.go_offline(&late);
    late.write("film/notes", "queued");
    go_back();
    studio.heal(&[&late.name]).unwrap();
    assert_told(&late, "rushes join");
    studio.kill(&[&late.name]).unwrap();
    let invite = ["invite", "--office", "oslo", "--user", &late.user, "--all-projects"];
    let (token, data) =
        (studio.administer(&invite).unwrap(), studio.node(&late.name).unwrap().data);
    succeed(rushes(&["join", token.trim(), "--data"]).arg(data));
    studio.start(&[&late.name]).unwrap();
    sync(&late, &a);
    assert_eq!(recovered_stories(&a, "film/cut"), [["committed"]]);
    assert_eq!([a.text("film/cut"), a.text("film/notes")], ["v1", "queued"]);
}

#[test]
fn b4_a_git_repository_works_with_its_recovered_files_in_it() {
    let (studio, a, b) = pair();
    share(&a, &b, ["film/cut"]);
    let git = "cd film; git -c user.name=t -c user.email=t@example.com";
    a.shell(&format!("git init -q -b main film; git -C film add cut; {git} commit -qm first"));
    a.sync();
    let go_back = nightly_copy(&studio);
    a.shell(&format!("echo v2 > film/cut; {git} commit -qam second; git branch look/warm"));
    a.sync();
    go_back();
    sync(&a, &b);
    assert_eq!(b.shell("cd film; git fsck && git log --all --format=%s").trim(), "first");
    assert_eq!(recovered_stories(&b, "film/cut"), [["v2\n"]]);
    assert!(names_in(b.path("film/.git/refs/heads"))[0].starts_with(".main (recovered, "));
}
