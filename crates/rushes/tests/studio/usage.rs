//! `rushes usage`, `rushes find`, and quotas.

use std::fs;
use std::io::Write;

use crate::support::*;

#[test]
fn usage_and_find_follow_saves_deletions_and_a_move_between_projects() {
    let (studio, a, b) = Studio::pair();
    a.write("film/reel 1/Sh010.1001.exr", [1; 100]);
    a.write("film/reel 1/sh010.1002.exr", [2; 20]);
    a.write("advert/sh010.mov", [3; 3]);
    a.sync();
    a.write("film/reel 1/Sh010.1001.exr", [4; 4000]);
    a.shell("rm 'film/reel 1/sh010.1002.exr'");
    a.sync();
    let figures = |path| {
        let report = b.json(&["usage", path]);
        json!(["files", "current_bytes", "history_bytes", "trash_bytes"].map(|it| &report[it]))
    };
    assert_eq!(figures("film"), json!([1, 4000, 100, 20]));
    assert_eq!(figures("."), json!([2, 4003, 100, 20]));
    let found = b.json(&["find", "--name", "SH010.*"]);
    assert_eq!(
        found,
        json!(["advert/sh010.mov", "film/reel 1/Sh010.1001.exr"].map(|it| b.path(it)))
    );

    a.shell("mv 'film/reel 1' advert/");
    a.sync();
    assert_eq!([figures("film"), figures("advert")], [json!([0, 0, 0, 0]), figures(".")]);
    assert_eq!(b.json(&["find", "film", "--name", "*"]), json!([]));
    assert_eq!(
        b.rushes(&["find", "--name", "*.mov"]).trim(),
        b.path("advert/sh010.mov").as_os_str()
    );
    assert!(b.rushes(&["usage", "advert"]).contains("advert/reel 1"));
    assert!(b.rushes_fails(&["find", "--name", "a/b"]).contains("not for a path"));
    studio.go_offline(&b);
    assert!(b.rushes_fails(&["usage"]).contains("hub"));
}

#[test]
fn t72_a_restored_file_counts_once() {
    let (_studio, a, _) = Studio::pair();
    a.write("film/cut", [1; 100]);
    a.sync();
    a.shell("rm film/cut");
    a.sync();
    a.rushes(&["restore", "film/cut"]);
    let report = a.json(&["usage", "film"]);
    assert_eq!([&report["current_bytes"], &report["history_bytes"]], [100, 0]);
}

#[test]
fn g5_a_full_project_refuses_new_writers_and_keeps_every_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["film/cut", "advert/cut"]);
    studio.administer(&["admin", "quota", "film", "4MiB"]).unwrap();
    a.write("film/plates/first", random_bytes(1, MIB));
    sync(&a, &b);
    let df = |path: &str| b.shell(&format!("df -BM --output=size,avail {path} | tail -1 | xargs"));
    assert_eq!(df("film/plates").trim(), "4M 3M");
    assert_ne!(df("advert"), df("film"));

    studio.go_offline(&b);
    b.write("film/queued", "made offline");
    let mut open = fs::File::create(a.path("film/open")).unwrap();
    a.write("film/plates/second", random_bytes(2, 3 * MIB));
    wait_until("it is full", || {
        fs::OpenOptions::new().append(true).open(a.path("film/cut")).is_err()
    });
    let before = a.read("film/cut");
    for path in ["film/new", "film/cut"] {
        assert_eq!(errno(fs::write(a.path(path), "refused")), libc::EDQUOT);
    }
    assert_eq!(a.read("film/cut"), before);
    assert!(a.rushes(&["status"]).contains("quota"));
    a.write("advert/new", "another project");
    open.write_all(b"opened in time").unwrap();
    drop(open);
    studio.go_online(&b);
    converge(&a, &b);
    assert_eq!([a.text("film/queued"), b.text("film/open")], ["made offline", "opened in time"]);

    studio.crash_and_restart(&b.name);
    b.sync();
    assert_eq!(errno(fs::write(b.path("film/new"), "refused")), libc::EDQUOT);
    assert_eq!(df("film").trim(), "4M 0M");
    b.shell("rm film/plates/second");
    b.sync();
    b.write("film/new", "there is room");
}

#[test]
fn w103_u11_a_full_project_lets_a_save_that_has_begun_be_finished() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["film/one", "film/two", "film/cut"]);
    studio.administer(&["admin", "quota", "film", "4MiB"]).unwrap();
    a.write("film/movie", random_bytes(1, 5 * MIB));
    wait_until("it is full", || fs::File::options().append(true).open(a.path("film/cut")).is_err());
    fs::File::options().write(true).open(a.path("film/movie")).unwrap().write_all(b"size").unwrap();
    a.shell("cd film; rm one; sh -c 'printf new > one'; mv two two.bak; sh -c 'printf new > two'");
    sync(&a, &b);
    assert_eq!([b.text("film/one"), b.text("film/two")], ["new"; 2]);
    assert!(b.read("film/movie").starts_with(b"size"));
    wait_until("it is full", || fs::File::options().append(true).open(b.path("film/cut")).is_err());
    assert_eq!(errno(fs::File::options().write(true).open(b.path("film/movie"))), libc::EDQUOT);
}

#[test]
fn t64_find_takes_any_letter_for_one_and_may_match_the_folder_itself() {
    let (_studio, a, _b) = Studio::pair();
    a.shell(r"mkdir film; cd film; touch Straße.mov Strasze.mov $(printf 'caf\351.mov')");
    for (pattern, count) in
        [("stra?e.mov", 1), ("stra[!f]e.*", 1), ("caf?.mov", 1), ("f?lm", 1), ("caf??.mov", 0)]
    {
        let found = a.json(&["find", "film", "--name", pattern]);
        assert_eq!(found.as_array().unwrap().len(), count, "{pattern}");
    }
}
