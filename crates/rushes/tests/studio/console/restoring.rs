//! Sizes, finding, the trash and restoring, and who is offered what.

use super::{HOSTILE, Visit};
use crate::support::*;

impl Visit {
    fn search_for(&self, name: &str) {
        self.fill("name", name);
        self.click("Find");
    }

    /// Checks that the page fits a phone, and then that its menu fits one line of a laptop.
    #[track_caller]
    fn look(&self, name: &str) {
        for (width, fits) in [
            (390, "document.documentElement.scrollWidth <= innerWidth"),
            (1280, "document.querySelector('header').offsetHeight < 60"),
        ] {
            let size =
                json!({ "width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false });
            let size: headless_chrome::protocol::cdp::Emulation::SetDeviceMetricsOverride =
                serde_json::from_value(size).unwrap();
            self.tab.call_method(size).unwrap();
            wait_until("it is resized", || self.evaluate("innerWidth") == Some(json!(width)));
            self.screenshot(&format!("{name}-{width}"));
            assert_eq!(self.evaluate(fits), Some(json!(true)), "{name} at {width}");
        }
    }
}

#[test]
fn projects_show_their_sizes_and_growth_and_a_version_is_found_and_restored() {
    let visit = Visit::start();
    let Visit { a, b, studio, .. } = &visit;
    let file = format!("film/reel 1/{HOSTILE}");
    for (path, bytes) in [(&*file, 3000), (&*file, 5000), ("advert/logo.png", 70_000)] {
        a.write(path, vec![1; bytes]);
        a.sync();
    }
    studio.administer(&["admin", "quota", "film", "20kB"]).unwrap();
    visit.sign_in_from("hub-1");
    visit.open("/files", "film\t1\t5.0 kB\t3.0 kB\t0 B\t+8.0 kB\t20.0 kB");
    visit.look("projects");
    visit.click("film");
    visit.wait_for_text("5.0 kB of 20.0 kB");
    assert_eq!(visit.evaluate("document.querySelectorAll('.plot polygon').length"), Some(json!(3)));
    visit.look("project");

    visit.search_for("logo");
    visit.wait_for_text("Nothing here has such a name");
    visit.search_for(" ONERROR ");
    visit.expect_inert("find");
    visit.look("find");
    visit.click(HOSTILE);
    visit.wait_for_text("What happened");
    visit.look("history");
    a.write(&file, "saved while the page was open");
    a.sync();
    visit.click("Restore");
    visit.wait_for_text("That cannot be done");

    visit.open(visit.current_path().strip_suffix("/restore").unwrap(), "What happened");
    visit.send_twice("Restore");
    let text = visit.wait_for_text("has been restored");
    assert_eq!(text.matches("Restored from version 1").count(), 1);
    b.sync();
    assert_eq!(b.read(&file), [1; 3000]);
}

#[test]
fn the_trash_gives_back_a_folder_with_what_went_with_it_and_a_file_by_itself() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/shot/reject.exr", "film/shot/v1/1001.exr", "film/shot/v1/1002.exr"]);
    a.shell("rm film/shot/reject.exr");
    sync(a, b);
    b.shell("rm -r film/shot");
    b.sync();
    visit.sign_in_from("soho-1");
    visit.open("/files", "Projects");
    visit.click("Look in the trash");
    let text = visit.wait_for_text("/film/shot/reject.exr");
    assert!(!text.contains("1001"), "{text}");
    visit.look("trash");
    visit.click_in_row("folder", "Restore");
    visit.wait_for_text("has been restored");
    a.sync();
    assert_eq!(names_in(a.path("film/shot")), ["v1"]);
    assert_eq!(names_in(a.path("film/shot/v1")), ["1001.exr", "1002.exr"]);

    visit.click("Look in the trash");
    visit.wait_for_text("Deleted by");
    visit.search_for("*.dpx");
    visit.wait_for_text("No such file");
    visit.search_for("reject");
    visit.click_in_row("reject.exr", "Restore");
    visit.wait_for_text("has been restored");
    a.sync();
    assert_eq!(names_in(a.path("film/shot")), ["reject.exr", "v1"]);
}

#[test]
fn k8_a_viewer_is_offered_no_change_and_finds_nothing_of_other_projects() {
    let visit = Visit::start();
    let Visit { a, b, studio, .. } = &visit;
    visit.make_conflict("film/cut.otio");
    share(a, b, ["film/gone.otio", "film/held", "secret/cut.otio", "secret/gone.otio"]);
    a.shell("rm */gone.otio");
    a.rushes(&["reserve", "film/held", "--for", "1h"]);
    a.sync();
    studio.administer(&["admin", "user", &b.user, "--all-projects", "off"]).unwrap();
    studio.administer(&["admin", "grant", &b.user, "film", "viewer"]).unwrap();
    visit.sign_in_from(&b.name);
    for (list, file) in [
        ("/files/0/find?name=otio", "/film/cut.otio"),
        ("/files/0/trash", "/film/gone.otio"),
        ("/reservations", "/film/held"),
    ] {
        visit.open(list, file);
        let mut text = visit.wait_for_text(file);
        visit.click(file);
        text += &visit.wait_for_text("What happened");
        for word in ["secret", "Restore", "Keep", "Break"] {
            assert!(!text.contains(word), "{text}");
        }
    }
}

#[test]
fn k8_keeping_all_names_the_new_file_and_a_wrong_address_gets_a_page() {
    let visit = Visit::start();
    visit.make_conflict("film/cut.otio");
    visit.sign_in_from("hub-1");
    visit.open("/conflicts", "/film/cut.otio");
    visit.click("/film/cut.otio");
    visit.send_twice("Keep all");
    let text = visit.wait_for_text("Kept beside it as ");
    let name = text.split_once("Kept beside it as ").unwrap().1.lines().next().unwrap();
    visit.a.sync();
    assert_eq!(visit.a.text(format!("film/{name}")), "from B");

    for (path, status) in [("/nowhere", 404), ("/files?page=0", 400), ("/files/%ff", 400)] {
        visit.open(path, "no page has that address");
        assert_eq!(visit.status_of(path, None, true), status);
    }
}

#[test]
fn t67_a_folder_that_a_save_has_revived_since_the_page_was_drawn_comes_back_whole() {
    let visit = Visit::start();
    let Visit { a, b, studio, .. } = &visit;
    share(a, b, ["film/shot/v1/1001.exr", "film/shot/1002.exr"]);
    studio.go_offline(b);
    b.write("film/shot/notes", "late");
    a.shell("rm -r film/shot");
    a.sync();
    visit.sign_in_from("soho-1");
    visit.open("/files/0/trash", "/film/shot");
    studio.go_online(b);
    b.sync();
    visit.send_twice("Restore");
    visit.wait_for_text("has been restored");
    a.sync();
    assert_eq!(names_in(a.path("film/shot")), ["1002.exr", "notes", "v1"]);
    assert_eq!(names_in(a.path("film/shot/v1")), ["1001.exr"]);
}

#[test]
fn t67_one_button_brings_the_rest_of_a_folder_and_what_stays_in_the_trash_is_mentioned() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/shot/reject", "film/shot/1", "film/shot/2", "film/shot/v1/3"]);
    a.shell("rm film/shot/reject; rm -r film/shot");
    a.rushes(&["restore", "film/shot/1"]);
    visit.sign_in_from("soho-1");
    visit.open("/files/0/trash", "the rest of /film/shot");
    assert!(!visit.wait_for_text("reject").contains("/film/shot/2"));
    visit.click_in_row("the rest of", "Restore");
    visit.wait_for_text("still in its trash");
    a.sync();
    assert_eq!(names_in(a.path("film/shot")), ["1", "2", "v1"]);
}

#[test]
fn t67_a_folder_whose_name_was_made_again_names_what_it_renamed_and_leaves_the_trash() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/shot/f1.exr", "film/shot/f2.exr"]);
    a.shell("rm -r film/shot");
    sync(a, b);
    b.write("film/shot/f1.exr", "new");
    b.sync();
    visit.sign_in_from("soho-1");
    visit.open("/files/0/trash", "/film/shot");
    visit.click_in_row("folder", "Restore");
    visit.wait_for_text(&format!("came back as f1 ({}).exr", a.user));
    visit.open("/files/0/trash", "No such file");
}

#[test]
fn t78_a_trash_page_that_has_missed_a_later_save_restores_nothing() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/cut"]);
    a.shell("rm film/cut");
    a.sync();
    visit.sign_in_from("soho-1");
    visit.open("/files/0/trash", "/film/cut");
    a.rushes(&["restore", "film/cut"]);
    for step in ["echo more >> film/cut", "rm film/cut"] {
        a.shell(step);
        a.sync();
    }
    visit.click("Restore");
    visit.wait_for_text("That cannot be done");
}

#[test]
fn t68_deleted_projects_and_a_paths_earlier_files_are_shown() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["old/reel", "film/shot/cut"]);
    a.shell("rm -r old film/shot");
    sync(a, b);
    b.write("film/shot/cut", "again");
    b.sync();
    visit.sign_in_from("hub-1");
    visit.open("/files", "old\t2 B\t+2 B");
    visit.search_for("/mnt/film/shot/cut");
    visit.click("/film/shot/cut");
    visit.wait_for_text("Other files that had this path");

    visit.open("/files", "Projects");
    visit.fill("name", "reel");
    visit.click("Look in the trash");
    visit.wait_for_text("/old/reel");
}

#[test]
fn x7_a_folders_trash_has_what_was_deleted_with_an_earlier_folder_at_its_path() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/out/f1.exr", "film/out/f2.exr"]);
    a.shell("rm -r film/out");
    sync(a, b);
    b.shell("mkdir film/out");
    b.sync();
    visit.sign_in_from("soho-1");
    visit.open("/files/0/find?name=out", "/film/out");
    visit.click("/film/out");
    visit.wait_for_text("Look in the trash");
    let trash = format!("{}/trash", visit.current_path());
    visit.open(&format!("{trash}?name=f2"), "/film/out/f2.exr");
    visit.open(&trash, "Deleted by");
    visit.click_in_row("folder", "Restore");
    visit.wait_for_text("has been restored");
    a.sync();
    assert_eq!(names_in(a.path("film/out")), ["f1.exr", "f2.exr"]);
}

#[test]
fn x7_a_restore_says_that_it_has_suspended_or_cancelled_a_purge() {
    let visit = Visit::start();
    let Visit { a, b, studio, .. } = &visit;
    share(a, b, ["film/cut", "ad/spot"]);
    a.shell("rm -r film ad");
    a.sync();
    visit.sign_in_from("soho-1");
    for (project, name, said) in
        [("film", "film", "been cancelled"), ("ad", "spot", "is suspended")]
    {
        studio.administer(&["admin", "purge", project]).unwrap();
        visit.open(&format!("/files/0/trash?name={name}"), "Deleted by");
        visit.click("Restore");
        assert!(visit.wait_for_text("has been restored").contains(said));
    }
}

#[test]
fn x7_a_restore_that_is_refused_in_part_says_what_came_back_and_what_did_not() {
    let visit = Visit::start();
    let Visit { a, b, .. } = &visit;
    share(a, b, ["film/shot/f1.exr", "film/shot/held/f2.exr"]);
    a.shell("rm -r film/shot");
    sync(a, b);
    b.shell("mkdir -p film/shot/held");
    b.rushes(&["reserve", "film/shot/held", "--for", "1h"]);
    visit.sign_in_from("soho-1");
    visit.open("/files/0/trash", "/film/shot");
    visit.click_in_row("folder", "Restore");
    let text = visit.wait_for_text("restored in part");
    assert!(text.contains("/film/shot/held/f2.exr did not: ") && text.contains(&b.user), "{text}");
    a.sync();
    assert_eq!(names_in(a.path("film/shot")), ["f1.exr", "held"]);
}

#[test]
fn t72_no_kind_of_restore_counts_as_growth_and_a_remade_folder_shows_its_trash() {
    let visit = Visit::start();
    let Visit { a, .. } = &visit;
    a.shell("mkdir -p film/out; head -c 3000 /dev/urandom > film/out/a; head -c 5000 /dev/urandom > film/b");
    a.rushes(&["snapshot", "film", "--name", "lock"]);
    visit.sign_in_from("hub-1");
    let change = |script: &str| script.split(';').for_each(|it| _ = (a.shell(it), a.sync()));
    for script in
        ["rm -r film/out; mkdir film/out", "mv film/out/a film", "rm film/b; touch film/b"]
    {
        change(script);
        a.rushes(&["restore", "film", "--snapshot", "lock"]);
        visit.open("/files", "film\t2\t8.0 kB\t0 B\t0 B\t+8.0 kB");
    }
    assert_eq!(a.history("film/out/a").iter().filter(|it| it["kind"] == "deleted").count(), 2);

    change("rm -r film; mkdir film");
    let usage: Value = serde_json::from_str(&a.rushes(&["usage", "film", "--json"])).unwrap();
    assert_eq!(usage["trash_bytes"], 8000);
    visit.open("/files", "Deleted projects");
    let deleted = visit.evaluate("[...document.querySelectorAll('td a')].pop().pathname").unwrap();
    visit.open(deleted.as_str().unwrap(), "Deleted by");
    visit.click("Restore");
    visit.wait_for_text("quota and retention have not come back");
    visit.open("/files", "film\t2\t8.0 kB\t0 B\t0 B\t+8.0 kB");
    change("rm -r film/out; mkdir film/out");
    visit.open("/files/0/find?name=out", "/film/out");
    visit.click("/film/out");
    visit.wait_for_text("Trash\n3.0 kB");
}
