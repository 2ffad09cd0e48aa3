//! A command does all of its job, in the right order, or says what it could not do.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::Command;
use std::time::Duration;

use crate::support::*;

#[test]
fn t61_a_folder_comes_back_whole_though_its_remover_climbed_back_into_it() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/top/first", "p/top/sub/second", "p/top/last"]);
    let rest = || std::thread::sleep(Duration::from_millis(1200));
    fs::remove_file(a.path("p/top/first")).unwrap();
    rest();
    fs::remove_dir_all(a.path("p/top/sub")).unwrap();
    rest();
    drop(fs::File::open(a.path("p/top")).unwrap());
    fs::remove_file(a.path("p/top/last")).unwrap();
    fs::remove_dir(a.path("p/top")).unwrap();
    a.rushes(&["restore", "p/top"]);
    assert_eq!(a.shell("cd p/top; find * -type f"), "first\nlast\nsub/second\n");
}

#[test]
fn t62_a_command_behind_a_queued_save_gives_up_with_the_bucket_away() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    studio.kill(&["store-1"]).unwrap();
    a.write("p/cut", "v2");
    let mut restore = Command::new("timeout");
    restore.args(["90", env!("CARGO_BIN_EXE_rushes"), "restore", "--version", "1"]);
    assert!(fail(restore.arg(a.path("p/cut"))).contains("nothing can be committed"));
}

/// A card whose marker sorts before its clip, and is far smaller.
fn card(studio: &Studio) -> String {
    let card = studio.scratch().join("card");
    for (file, size) in [("ascmhl/ascmhl_chain.xml", 10), ("clips/1.mxf", 30 * MIB)] {
        fs::create_dir_all(card.join(folder_of(file))).unwrap();
        fs::write(card.join(file), random_bytes(1, size)).unwrap();
    }
    card.to_str().unwrap().into()
}

#[test]
fn t66_an_import_leaves_its_marker_out_until_all_that_it_marks_is_in() {
    let (studio, a, _) = Studio::pair();
    let card = card(&studio);
    a.shell("mkdir -p p/card/clips; printf other > p/card/clips/1.mxf");
    a.rushes_fails(&["import", &card, "p/card"]);
    assert_eq!(names_in(a.path("p/card/ascmhl")), [""; 0]);
    a.rushes(&["import", &card, "p/card", "--overwrite"]);
    assert_eq!(names_in(a.path("p/card/ascmhl")), ["ascmhl_chain.xml"]);
}

#[test]
fn t73_a_snapshot_restores_the_deepest_tree() {
    let (_studio, a, _) = Studio::pair();
    let at_the_bottom = |action: &str| {
        let descend = "for _ in range(1900): os.makedirs('d', exist_ok=True); os.chdir('d')";
        let script = format!("import os\n{descend}\n{action}");
        succeed(Command::new("python3").args(["-c", &script]).current_dir(a.path("p")))
    };
    a.shell("mkdir p");
    at_the_bottom("open('f', 'w').write('v1')");
    a.rushes(&["snapshot", "p", "--name", "before"]);
    at_the_bottom("open('f', 'w').write('v2')");
    a.rushes(&["restore", "p", "--snapshot", "before"]);
    assert_eq!(at_the_bottom("print(open('f').read())"), "v1\n");
}

fn export_after(script: &str) -> (Studio, std::path::PathBuf) {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/cut"]);
    studio.go_offline(&a);
    a.shell(script);
    studio.stop(&[&a.name]).unwrap();
    let (folder, data) = (studio.scratch().join("rescued"), studio.node(&a.name).unwrap().data);
    succeed(rushes(&["export-queue", folder.to_str().unwrap(), "--data"]).arg(data));
    (studio, folder)
}

#[test]
fn t74_a_save_at_a_very_long_path_is_exported() {
    let (_studio, folder) = export_after(
        "cd p; name=$(printf %0250d 0); for _ in {1..18}; do mkdir $name; cd $name; done; printf deep > f",
    );
    let sizes = succeed(Command::new("find").arg(folder).args(["-name", "f", "-printf", "%s"]));
    assert_eq!(sizes, "4");
}

#[test]
fn t75_an_exported_save_has_its_time_mode_and_attributes() {
    let (_studio, folder) = export_after(
        "cd p; printf x > f; chmod 700 f; setfattr -n user.tag -v red f; touch -d @1000 f",
    );
    let found = fs::metadata(folder.join("p/f")).unwrap();
    assert_eq!((found.mode() & 0o777, found.mtime()), (0o700, 1000));
    assert!(succeed(Command::new("getfattr").arg("-d").arg(folder.join("p/f"))).contains("red"));
}

#[test]
fn t76_a_second_import_gives_a_folder_the_rest_of_its_attributes() {
    let (studio, a, _) = Studio::pair();
    let card = card(&studio);
    a.shell(&format!(
        "mkdir -p p/card/clips; setfattr -n user.a -v 1 {card}/clips p/card/clips
         setfattr -n user.b -v 2 {card}/clips"
    ));
    a.rushes(&["import", &card, "p/card"]);
    assert_eq!(a.shell("getfattr --only-values -n user.b p/card/clips"), "2");
}

#[test]
fn t77_a_cache_on_the_drive_is_refused_under_any_name() {
    let (studio, a, _) = Studio::pair();
    studio.stop(&[&a.name]).unwrap();
    let link = studio.scratch().join("link");
    symlink(&a.mount, &link).unwrap();
    let mut mount = Command::new("timeout");
    mount.args(["20", env!("CARGO_BIN_EXE_rushes"), "mount"]).arg(&a.mount);
    mount.arg("--data").arg(studio.node(&a.name).unwrap().data);
    assert!(
        fail(mount.arg("--cache-folder").arg(link.join("cache"))).contains("on the drive itself")
    );
}
