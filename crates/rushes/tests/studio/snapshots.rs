//! Named snapshots.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

#[test]
fn a_restored_snapshot_has_its_own_names_whatever_has_been_moved_or_has_expired() {
    let changes = [
        "mv r/a r/z",
        "mv r/a r/sub out/",
        "mv r/sub r/old; mkdir r/sub; echo new > r/sub/c",
        "echo later > out/x; mv out/x r/",
        "mv r/a r/t; mv r/b r/a; mv r/t r/b",
        "rm -r r/a r/sub; mkdir -p r/a/deep; echo i > r/a/deep/i; echo s > r/sub",
        "chmod +x r/a; chmod 700 r/sub; rm r/link; echo f > r/link",
        "rm -r r",
        "rm -r r; mkdir r; echo q > r/a",
        "mv r/a r/A; echo new >> r/A; chmod +x r/A; mv r/sub r/SUB; mv r/b r/B",
    ];
    let it = Years::up(|spec| spec);
    for (number, change) in changes.iter().enumerate() {
        it.a.shell(&format!(
            "mkdir -p film/{number}; cd film/{number}; mkdir -p r/sub r/empty out; ln -s a r/link
             for f in r/a r/b r/sub/c out/x; do echo $f {number} > $f; done"
        ));
        it.a.rushes(&["snapshot", &format!("film/{number}/r"), "--name", &number.to_string()]);
        it.a.shell(&format!("cd film/{number}; {change}"));
    }
    it.a.rushes(&["sync", ".", "--archived"]);
    it.retain_a_week();
    it.pass(30, &[]);
    it.admin(&["collect"]);
    for number in 0..changes.len() {
        it.b.rushes(&["restore", &format!("film/{number}/r"), "--snapshot", &number.to_string()]);
        let [now, then] = [format!("film/{number}/r"), format!(".rushes-snapshots/film/{number}")]
            .map(|at| {
                it.b.shell(&format!("cd {at}; (find -printf '%p %M %l\\n'; grep -r .) | sort"))
            });
        assert_eq!(now.replace('w', "-"), then.replace('w', "-"), "case {number}");
    }
    it.a.sync();
    assert_eq!(names_in(it.a.path("film/1/out")), ["a", "sub", "x"]);
    assert_eq!(it.a.history("film/7/r/a").len(), 3);

    it.a.shell("rm -r film/0/r/a film/0/r/sub");
    it.a.rushes(&["restore", "film/0/r/sub/c", "--snapshot", "0"]);
    assert_eq!(names_in(it.a.path("film/0/r")), ["b", "empty", "link", "sub"]);
    it.a.shell("chmod 700 film/0/r/sub; echo later >> film/0/r/sub/c");
    it.a.rushes(&["restore", "film/0/r/sub/c", "--snapshot", "0"]);
    assert_eq!(
        it.a.shell("cd film/0/r/sub; echo $(stat -c %a .) $(cat c)").trim(),
        "700 r/sub/c 0"
    );
    assert_no_conflicts(&[&it.a, &it.b]);
    it.admin(&["verify"]);
}

#[test]
fn a_snapshot_outlasts_the_retention_opens_read_only_everywhere_and_is_restored_and_dropped() {
    const NAME: &str = "Bild fertig ü";
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    it.a.shell(
        "mkdir -p film/cut/empty; echo one > film/cut/edit.txt; ln -s cut/edit.txt film/link",
    );
    assert_eq!(names_in(it.b.path(".rushes-snapshots")), [""; 0]);
    it.a.rushes(&["snapshot", "film", "--name", NAME]);
    assert!(
        it.a.rushes_fails(&["snapshot", "film/cut", "--name", NAME]).contains("choose another")
    );
    it.a.shell("mv film/cut/edit.txt film/cut/renamed.txt; echo new > film/new.txt");
    it.save(PLATE, 2);
    it.save(PLATE, 3);
    it.retain_a_week();
    it.pass(30, &[]);
    assert_eq!(it.admin(&["collect"])["expired_versions"], 1);

    let listed = it.b.json(&["snapshots", "film/cut"]);
    assert_eq!(listed[0]["name"], NAME);
    let folder = PathBuf::from(listed[0]["folder"].as_str().unwrap());
    assert_eq!(names_in(it.b.path(".rushes-snapshots")), ["film"]);
    assert_eq!(names_in(&folder), ["cut", "link", "plate.mov"]);
    it.studio.crash_and_restart("leith-1");
    assert_eq!(names_in(folder.join("cut")), ["edit.txt", "empty"]);
    assert_eq!(fs::read_to_string(folder.join("link")).unwrap(), "one\n");
    assert!(fs::read(folder.join("plate.mov")).unwrap() == footage(1));
    let changes: [fn(&Path, &Path) -> std::io::Result<()>; 8] = [
        |it, _| fs::write(it.join("plate.mov"), "x"),
        |it, _| fs::write(it.join("cut/more"), "x"),
        |it, _| fs::create_dir(it.join("../more")),
        |it, _| fs::remove_file(it.join("link")),
        |it, _| fs::remove_dir(it.join("cut/empty")),
        |it, _| {
            fs::set_permissions(it.join("cut"), fs::metadata(it.join("plate.mov"))?.permissions())
        },
        |it, film| fs::rename(it.join("cut"), film.join("taken")),
        |it, film| fs::rename(film.join("new.txt"), it.join("new.txt")),
    ];
    assert_eq!(changes.map(|change| errno(change(&folder, &it.b.path("film")))), [libc::EACCES; 8]);
    it.b.shell(&format!("cp -r '{}' copy", folder.display()));
    sync(&it.b, &it.a);
    assert!(it.a.read("copy/plate.mov") == footage(1));

    it.b.rushes(&["restore", "film", "--snapshot", NAME]);
    assert!(it.b.read(PLATE) == footage(1) && !it.b.path("film/new.txt").exists());
    assert!(it.b.rushes_fails(&["snapshot", "film", "--name", NAME, "--drop"]).contains("access"));
    it.a.rushes(&["snapshot", "film", "--name", NAME, "--drop"]);
    it.b.sync();
    assert!(!folder.exists());
    assert_eq!(it.b.json(&["snapshots"]), json!([]));
    wait_until("it has expired", || it.admin(&["collect"])["expired_versions"] == 1);
    it.admin(&["verify"]);
}

#[test]
fn e44_a_path_never_names_the_snapshot_of_a_deleted_namesake() {
    let it = Years::up(|spec| spec);
    for project in ["recut", "spot"] {
        it.a.shell(&format!("mkdir {project}; echo one > {project}/{project}.edl"));
        it.a.rushes(&["snapshot", project, "--name", "lock"]);
    }
    it.a.shell("rm -r spot; mv recut spot; rm spot/recut.edl");
    let restore = ["restore", "spot", "--snapshot", "lock"];
    let drop = ["snapshot", "spot", "--name", "lock", "--drop"];
    it.a.rushes(&restore);
    assert_eq!(names_in(it.a.path("spot")), ["recut.edl"]);

    it.a.shell("rm -r spot");
    it.a.sync();
    assert!(it.a.rushes_fails(&drop).contains("several deleted projects"));
    assert!(it.a.rushes_fails(&restore).contains("several deleted projects"));
    it.a.rushes(&["restore", "spot"]);
    it.a.rushes(&drop);
    assert!(it.a.rushes_fails(&drop).contains("a deleted project"));
    assert!(it.a.rushes_fails(&restore).contains("a deleted project"));

    let left = it.a.json(&["snapshots"]);
    let folder = left[0]["folder"].as_str().unwrap();
    assert_eq!(names_in(folder), ["spot.edl"]);
    it.a.rushes_fails(&["snapshot", folder, "--name", "other", "--drop"]);
    it.a.rushes(&["snapshot", folder, "--name", "lock", "--drop"]);
    assert_eq!(it.a.json(&["snapshots"]), json!([]));
}

#[test]
fn t92_a_restore_reports_the_name_that_the_folder_came_back_under() {
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir -p film/reel; echo one > film/reel/take");
    it.a.rushes(&["snapshot", "film/reel", "--name", "lock"]);
    it.a.shell("rm -r film/reel; echo other > film/reel");
    let restored = it.a.json(&["restore", "film/reel", "--snapshot", "lock"]);
    let last = restored.as_array().unwrap().last().unwrap();
    assert_eq!(fs::read_to_string(last["path"].as_str().unwrap()).unwrap(), "one\n");
    assert_eq!(it.a.read("film/reel"), b"other\n");
}

#[test]
fn a40_a_moved_snapshot_does_not_show_what_stayed_in_a_closed_project() {
    let it = Years::up(|spec| spec);
    it.a.shell(
        "mkdir -p film closed/reel/deals; cd closed/reel; echo x | tee deals/fee memo plate old",
    );
    it.a.rushes(&["snapshot", "closed/reel", "--name", "lock"]);
    let vendor = viewer_of_film(&it);
    it.a.shell("cd closed; mv reel/deals reel/memo .; rm reel/old; mv reel ../film/");
    sync(&it.a, vendor);
    let folder = ".rushes-snapshots/film/lock";
    assert_eq!(names_in(vendor.path(folder)), ["plate"]);
    assert_eq!(names_in(it.a.path(folder)), ["deals", "memo", "old", "plate"]);
}

#[test]
fn t93_a_snapshot_that_is_partly_withheld_is_not_restored() {
    let it = Years::up(|spec| spec);
    it.a.shell(
        "mkdir -p film closed/{reel/deep,whole}; echo x | tee closed/{reel/deep,whole}/memo",
    );
    for name in ["reel", "whole"] {
        it.a.rushes(&["snapshot", &format!("closed/{name}"), "--name", name]);
    }
    let vendor = viewer_of_film(&it);
    it.studio.administer(&["admin", "grant", &vendor.user, "film", "editor"]).unwrap();
    it.a.shell("cd closed; mv reel/deep/memo .");
    it.a.sync();
    it.a.shell("cd closed; echo x > reel/deep/memo; echo y > whole/new; mv reel whole ../film/");
    sync(&it.a, vendor);
    let told = vendor.rushes_fails(&["restore", "film/reel", "--snapshot", "reel"]);
    assert!(told.contains("a project that you may not see"), "{told}");
    assert_eq!(names_in(vendor.path("film/reel/deep")), ["memo"]);
    vendor.rushes(&["restore", "film/whole", "--snapshot", "whole"]);
    assert_eq!(names_in(vendor.path("film/whole")), ["memo"]);
}

#[test]
fn z50_restoring_a_folder_frees_no_lock_file() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut.prproj"]);
    a.rushes(&["snapshot", "p", "--name", "before"]);
    b.write("p/cut.prlock", "bob");
    b.write("p/newer", "bob");
    converge(&b, &a);
    let told = a.rushes_fails(&["restore", "p", "--snapshot", "before"]);
    assert!(told.contains("cut.prlock"), "{told}");
    converge(&a, &b);
    assert_eq!(names_in(b.path("p")), ["cut.prlock", "cut.prproj"]);
}

fn viewer_of_film(it: &Years) -> &Workstation {
    it.a.sync();
    it.studio.administer(&["admin", "grant", &it.b.user, "film", "viewer"]).unwrap();
    it.studio.administer(&["admin", "user", &it.b.user, "--all-projects", "off"]).unwrap();
    it.b.sync();
    &it.b
}

#[test]
fn a41_a_program_in_a_snapshot_opens_nothing_more_once_access_has_ended() {
    let it = Years::up(|spec| spec);
    let reels = ["moved", "withdrawn"];
    for reel in reels {
        it.a.shell(&format!("mkdir -p closed film/{reel}; echo x > film/{reel}/take"));
        it.a.rushes(&["snapshot", &format!("film/{reel}"), "--name", reel]);
    }
    let snapshots = viewer_of_film(&it).path(".rushes-snapshots/film");
    let [moved, withdrawn] = reels.map(|reel| fs::File::open(snapshots.join(reel)).unwrap());
    let reads = |it: &fs::File| fs::read(format!("/proc/self/fd/{}/take", it.as_raw_fd())).is_ok();
    assert!(reads(&moved) && reads(&withdrawn));
    it.a.shell("mv film/moved closed/");
    sync(&it.a, &it.b);
    wait_until("the moved one is closed", || !reads(&moved));
    assert!(reads(&withdrawn));
    it.studio.administer(&["admin", "grant", &it.b.user, "film", "none"]).unwrap();
    wait_until("the other is closed", || !reads(&withdrawn));
    viewer_of_film(&it);
    assert!(reads(&withdrawn));
}

#[test]
fn z41_z48_y42_a_restore_marks_last_and_keeps_recordings_and_renamed_histories() {
    use std::io::Write;
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir -p film/out/left film/edit film/ingest; cd film; echo 1 > edit/cut; echo 1 > out/left/z.exr");
    it.a.sync();
    it.a.shell("cd film; cat edit/cut; echo 2 > edit/cut; echo 1 > out/m.exr; echo 1 | tee out/DONE out/z.done");
    it.a.sync();
    it.a.rushes(&["snapshot", "film", "--name", "lock"]);
    for point in [&["film/out"][..], &["film", "--snapshot", "lock"]] {
        it.a.shell("rm -r film/out; [ ! -e film/edit ] || mv film/edit film/old");
        it.a.sync();
        it.a.rushes(&[&["restore"], point].concat());
        let audit = it.admin(&["audit"]);
        let restored = audit.as_array().unwrap().iter().filter(|it| it["action"] == "restore");
        let lines = Vec::from_iter(restored.map(|it| it.to_string()));
        let last = |name| lines.iter().rposition(|it| it.contains(name)).unwrap();
        assert!(last("z.exr").max(last("m.exr")) < last("DONE").min(last("z.done")), "{lines:?}");
    }
    let history = it.a.rushes(&["history", "film/edit/cut", "--json"]);
    assert!(history.matches("\"version\"").count() >= 2, "{history}");

    it.a.rushes(&["live", "film/ingest"]);
    let mut recorder = fs::File::create(it.a.path("film/ingest/take.ts")).unwrap();
    recorder.write_all(b"first").and_then(|()| recorder.sync_all()).unwrap();
    it.a.sync();
    let then = jiff::Timestamp::now() + std::time::Duration::from_millis(1);
    std::thread::sleep(std::time::Duration::from_millis(20));
    recorder.write_all(b", second").unwrap();
    drop(recorder);
    it.a.sync();
    for path in ["film/ingest/take.ts", "film/ingest"] {
        it.a.rushes(&["restore", path, "--at", &then.to_string()]);
    }
    assert!(it.a.read("film/ingest/take.ts") == b"first, second");
}

#[test]
fn z49_a_restore_of_an_earlier_files_expired_version_changes_nothing() {
    let it = Years::up(|spec| spec);
    it.a.write("film/cut", "first");
    it.a.write("film/next", "second");
    for step in ["true", "rm film/cut", "mv film/next film/cut"] {
        it.a.sync();
        it.a.shell(step);
    }
    it.a.sync();
    it.admin(&["retain", "film", "--versions", "7d", "--trash", "7d"]);
    it.pass(30, &[]);
    it.admin(&["collect"]);
    let earlier = &it.a.history("film/cut")[0]["earlier"][0];
    assert_eq!(earlier["kind"], "expired");
    it.a.rushes_fails(&["restore", "film/cut", &format!("--version={}", earlier["version"])]);
    it.a.sync();
    assert_eq!(it.a.text("film/cut"), "second");
}
