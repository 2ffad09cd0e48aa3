//! Named snapshots.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::collecting::{PLATE, Years, footage};
use crate::support::*;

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
