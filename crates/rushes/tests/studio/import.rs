//! Importing an existing tree.

mod catching_up;
mod wholes;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::*;

/// Every name's type, mode, link target and, for files, time and checksum.
fn fingerprint(folder: &Path) -> String {
    let script = r"find . -mindepth 1 -printf '%y %m %l %p\n' -type f -printf '%T@\n' -exec sha1sum {} \; | sort";
    succeed(Command::new("bash").args(["-c", script]).current_dir(folder))
}

fn make(folder: &Path, script: &str) {
    succeed(Command::new("bash").args(["-ec", script]).current_dir(folder));
}

#[test]
fn a_tree_arrives_whole_in_another_office_and_a_second_run_copies_nothing() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    fs::write(source.join("clip.mov"), random_bytes(1, 5_000_000)).unwrap();
    make(
        &source,
        r#"mkdir -p shots/010 empty; for n in $(seq 40); do echo $n > shots/010/f.$n.exr; done
           : > nothing; echo odd > $'-a\n<b> 🎬'; ln -s shots/010 latest; ln -s nowhere broken
           truncate -s 40M sparse; echo end >> sparse; truncate -s 3M zeros
           echo note > notes; setfattr -n user.tag -v red notes; chmod 444 notes; touch -d 2001-02-03 notes"#,
    );
    let import = ["import", source.to_str().unwrap(), "show/in"];
    let summary = a.json(&import);
    assert_eq!((&summary["imported"], &summary["already_there"]), (&48.into(), &0.into()));
    assert_eq!(a.status()["queued"], 0);
    b.sync();
    assert_eq!(fingerprint(&b.path("show/in")), fingerprint(&source));
    assert_eq!(b.shell("getfattr --only-values -n user.tag show/in/notes"), "red");

    let summary = a.json(&import);
    assert_eq!((&summary["imported"], &summary["already_there"]), (&0.into(), &48.into()));
    assert_eq!(b.history("show/in/clip.mov").len(), 1);
}

#[test]
fn a_stopped_import_names_no_unverified_file_and_resumes() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    for number in 0..6 {
        fs::write(source.join(format!("f{number}")), random_bytes(number, 400_000)).unwrap();
    }
    let (from, to) = (source.to_str().unwrap(), a.path("show"));
    studio.stop(&["store-1"]).unwrap();
    let mut import =
        rushes(&["import", from, to.to_str().unwrap()]).stdout(Stdio::null()).spawn().unwrap();
    wait_until("every file is copied", || {
        to.exists() && names_in(&to).len() == 6 && a.status()["open_files"] == 0
    });
    import.kill().unwrap();
    import.wait().unwrap();
    let hidden = names_in(&to);
    assert!(hidden.iter().all(|name| name.starts_with(".rushes-import-")), "{hidden:?}");

    // One copy is cut short, and one goes bad in a way that its size and time do not show.
    let time = fs::metadata(to.join(&hidden[1])).unwrap().modified().unwrap();
    make(&to, &format!("truncate -s 9 {}; echo bad 1<> {}", hidden[0], hidden[1]));
    fs::File::open(to.join(&hidden[1])).unwrap().set_modified(time).unwrap();
    studio.start(&["store-1"]).unwrap();
    let first = rushes(&["import", from, to.to_str().unwrap()]).output().unwrap();
    assert!(!first.status.success());
    assert!(String::from_utf8_lossy(&first.stdout).contains("read back differently"), "{first:?}");
    assert_eq!(names_in(&to).len(), 5);

    assert_eq!(a.json(&["import", from, "show"])["imported"], 1);
    b.sync();
    assert_eq!(fingerprint(&b.path("show")), fingerprint(&source));
    assert!(b.conflicts().is_empty());
}

#[test]
fn what_cannot_be_imported_is_named_and_newer_work_is_not_overwritten() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    make(
        &source,
        "echo old > cut; echo 1 > Shot.exr; echo 2 > shot.exr; mkfifo pipe; echo fine > fine",
    );
    b.write("show/cut", "a colleague's work");
    b.sync();
    a.sync();

    let from = source.to_str().unwrap();
    let output = rushes(&["import", from]).arg(a.path("show")).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success());
    for expected in
        ["cut: the drive has a different file", "letter case", "pipe: the drive holds no"]
    {
        assert!(report.contains(expected), "{report}");
    }
    assert_eq!(
        (a.text("show/cut"), a.text("show/fine")),
        ("a colleague's work".into(), "fine\n".into())
    );
    assert_eq!(names_in(a.path("show")).len(), 3);

    make(&source, "rm Shot.exr shot.exr pipe");
    a.rushes(&["import", from, "show", "--overwrite"]);
    b.sync();
    assert_eq!((b.text("show/cut"), b.history("show/cut").len()), ("old\n".into(), 2));
    assert!(a.rushes_fails(&["import", "show", "show/inner"]).contains("inside the source"));
    assert!(a.rushes_fails(&["import", from, "/"]).contains("not in a Rushes drive"));
}

#[test]
fn n4_a_file_that_would_stay_on_the_workstation_is_never_counted_as_imported() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    make(&source, "mkdir desktop.ini; echo 1 | tee clip Thumbs.db .DS_Store desktop.ini/inside");
    let import = ["import", source.to_str().unwrap(), "card"];
    let summary = a.json(&import);
    assert_eq!(summary["imported"], 2);
    assert_eq!(summary["left_out"], json!([source.join(".DS_Store"), source.join("Thumbs.db")]));
    b.sync();
    assert_eq!(names_in(b.path("card")), ["clip", "desktop.ini"]);

    // Nor is one that is on this workstation already.
    succeed(Command::new("cp").arg("-p").args([source.join("Thumbs.db"), a.path("card")]));
    let report = a.rushes(&import);
    assert!(report.contains("Thumbs.db") && report.contains("; 2 already there"), "{report}");
    make(&source, "echo unsaved > .notes.swp");
    assert!(a.rushes_fails(&import).contains("1 item not imported"));
}

#[test]
fn x3_what_others_could_not_read_is_left_out_and_named_unless_it_is_asked_for() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    // The access list lets everyone read but user 1001.
    let denial = "0x0200000001000600ffffffff02000000e903000004000400ffffffff10000400ffffffff20000400ffffffff";
    make(
        &source,
        &format!(
            "mkdir own team; echo 1 | tee open own/pay team/bid secret listed .DS_Store DONE
             chmod 700 own; chown 1001 own; chmod 750 team; chmod 600 secret .DS_Store; ln -s secret link
             setfattr -n system.posix_acl_access -v {denial} listed"
        ),
    );
    let from = source.to_str().unwrap();
    let output = rushes(&["import", from, "--json"]).arg(a.path("show")).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let named = Vec::from_iter(report["problems"].as_array().unwrap().iter().map(|it| &it["path"]));
    let private = ["listed", "own", "secret", "team", "DONE"].map(|it| source.join(it));
    assert_eq!((output.status.success(), json!(named)), (false, json!(private)));
    let error = a.rushes_fails(&["import", &format!("{from}/own"), "show/own"]);
    assert!(error.contains("--include-private"), "{error}");
    sync(&a, &b);
    assert_eq!(names_in(b.path("show")), ["link", "open"]);

    assert_eq!(a.json(&["import", from, "show", "--include-private"])["imported"], 5);
    b.sync();
    assert_eq!(b.text("show/own/pay"), "1\n");

    // Naming a source is not asking, whether it is closed itself or lies below another's closed folder.
    make(
        &source,
        "chmod 700 .; mkdir -m 700 mine; mkdir own/below; echo 1 | tee mine/f own/below/f
         chown 1001:1002 mine/f",
    );
    for closed in ["mine", "own/below"] {
        let error = a.rushes_fails(&["import", &format!("{from}/{closed}"), "closed"]);
        assert!(error.contains("--include-private") && !a.path("closed").exists(), "{error}");
    }
    // Each owner and right that goes is named.
    let report = a.rushes(&["import", &format!("{from}/mine"), "show/mine", "--include-private"]);
    for expected in [
        format!("can now read: {from}/mine\n"),
        format!("not everyone may enter: {from}\n"),
        format!("{from}/mine/f\n"),
    ] {
        assert!(report.contains(&expected), "{report}");
    }
    let report = a.rushes(&["import", from, "show", "--include-private"]);
    assert!(report.contains(&format!("a POSIX access list: {from}/listed")), "{report}");
}

/// The source and two desks, once `script` has filled the source and that has been imported as `p`.
fn imported(script: &str) -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    make(&studio.scratch(), script);
    assert_eq!(catch_up(&studio, &a, &[])["problems"], json!([]));
    b.sync();
    (studio, a, b)
}

fn catch_up(studio: &Studio, on: &Workstation, flags: &[&str]) -> Value {
    let mut import = rushes(&[&["import", "--json"], flags].concat());
    let output = import.arg(studio.scratch()).arg(on.path("p")).output().unwrap();
    let summary: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(output.status.success(), summary["problems"] == json!([]), "{output:?}");
    summary
}

fn contents(on: &Workstation) -> String {
    on.sync();
    on.shell("cd p; grep -r '' * | LC_ALL=C sort | xargs")
}

#[test]
fn m1_each_sides_changes_are_kept_by_the_next_import() {
    let (studio, a, b) = imported(
        "mkdir shot cut; ln -s there link
         for f in there here gone-there gone-here moved mode quiet shot/a shot/b cut/a; do echo 1 > $f; done",
    );
    make(
        &studio.scratch(),
        "echo 22 > there; rm gone-there; mv moved cut/moved; mv shot final; echo 22 > final/b
         chmod 755 mode; touch here; ln -sfn here link; echo 1 > new
         touch -r quiet time; echo 2 > quiet; touch -r time quiet; rm time",
    );
    b.shell(
        "cd p; for f in here moved mode shot/a shot/own; do echo drive >> $f; done; rm gone-here",
    );
    b.sync();

    let summary = catch_up(&studio, &a, &["--confirm-deletions"]);
    let counts = ["imported", "moved", "trashed", "changed_in_drive"].map(|it| &summary[it]);
    assert_eq!(json!(counts), json!([5, 2, 1, 4]), "{summary}");
    assert_eq!(summary["gone_from_drive"], json!([studio.scratch().join("gone-here")]));
    let expected = "cut/a:1 cut/moved:1 cut/moved:drive final/a:1 final/a:drive final/b:22 \
        final/own:drive here:1 here:drive link:1 link:drive mode:1 mode:drive new:1 quiet:2 there:22\n";
    assert_eq!(contents(&b), expected);
    assert_eq!(b.shell("stat -c %a p/mode"), "755\n");
    assert_eq!(story(&b, "p/there"), ["1\n", "22\n"]);
    assert_eq!(b.json(&["trash", "p/gone-there"]).as_array().unwrap().len(), 1);
    assert_eq!(catch_up(&studio, &a, &[])["imported"], 0);
    assert_eq!(contents(&b), expected);
    assert_no_conflicts(&[&b]);
}

#[test]
fn t3_what_the_importer_has_deleted_stays_so_and_fails_one_import() {
    let (studio, a, b) =
        imported("mkdir shot; for f in own others moved shot/a; do echo 1 > $f; done");
    b.shell("rm p/others");
    b.sync();
    a.sync();
    a.shell("cd p; rm -r own shot; mv moved kept");
    let summary = catch_up(&studio, &a, &[]);
    let mut failed =
        Vec::from_iter(summary["problems"].as_array().unwrap().iter().map(|it| &it["path"]));
    failed.sort_by_key(|it| it.as_str());
    assert_eq!(json!(failed), json!(["own", "shot"].map(|it| studio.scratch().join(it))));

    let summary = catch_up(&studio, &a, &[]);
    assert_eq!(summary["problems"], json!([]));
    assert_eq!(summary["gone_from_drive"].as_array().unwrap().len(), 4);
    b.sync();
    assert_eq!(names_in(b.path("p")), ["kept"]);
}

#[test]
fn m1_what_both_sides_have_changed_is_one_conflict() {
    let (studio, a, b) =
        imported("for f in edited own timed deleted-there deleted-here same; do echo 1 > $f; done");
    make(
        &studio.scratch(),
        "rm deleted-there; echo nas | tee edited own timed deleted-here new same",
    );
    b.shell(
        "cd p; cat *; time=$(stat -c %y timed); rm deleted-here; echo nas > same
         echo 2 | tee edited timed deleted-there new; touch -d \"$time\" timed",
    );
    b.sync();
    a.shell("cat p/own; echo 2 > p/own");
    for _ in 0..2 {
        let summary = catch_up(&studio, &a, &["--confirm-deletions"]);
        assert_eq!(summary["problems"].as_array().unwrap().len(), 6, "{summary}");
    }
    b.sync();
    for file in ["p/edited", "p/own", "p/timed", "p/new"] {
        let conflict = &b.json(&["conflicts", file])[0];
        let sides = conflict["sides"].as_array().unwrap().iter();
        let sides = Vec::from_iter(sides.map(|it| b.text(it["file"].as_str().unwrap())));
        assert_eq!((b.text(file), sides), ("2\n".into(), vec!["nas\n".into()]), "{file}");
    }
    assert_eq!((b.conflicts().len(), b.text("p/deleted-there")), (6, "2\n".into()));

    b.rushes(&["resolve", "p", "--keep", "current"]);
    assert_eq!(catch_up(&studio, &a, &[])["problems"], json!([]));
    assert_eq!(a.text("p/edited"), "2\n");
}

#[test]
fn m1_the_next_cards_clip_replaces_nothing_and_a_respelt_folder_loses_nothing() {
    let (studio, a, b) =
        imported("mkdir slot Shot; echo A > slot/clip; echo A > drop; echo 1 > Shot/x");
    make(
        &studio.scratch(),
        "mkdir next; echo BB > next/clip; rm -r slot; mv next slot; cp -a Shot shot; rm -r Shot",
    );
    catch_up(&studio, &a, &[]);
    catch_up(&studio, &a, &["--confirm-deletions"]);
    make(&studio.scratch(), "echo BB > drop");
    catch_up(&studio, &a, &["--keep-deleted"]);
    b.sync();
    for file in ["p/slot/clip", "p/drop"] {
        assert_eq!(story(&b, file), ["A\n", "side:BB\n"], "{file}");
    }
    assert_eq!(b.text("p/shot/x"), "1\n");
}

#[test]
fn an_importers_later_copy_of_an_old_file_conflicts_with_a_colleagues_edit() {
    let (studio, a, b) = imported("echo 1 > f");
    b.shell("cat p/f; echo 2 > p/f");
    sync(&b, &a);
    a.shell(&format!("cp {}/f p/f", studio.scratch().display()));
    sync(&a, &b);
    assert_conflict(&[&b], "p/f", "2\n", &["1\n"]);
}

#[test]
fn m1_nothing_is_trashed_under_a_folder_in_doubt_until_that_is_confirmed() {
    let (studio, a, b) = imported(
        "for d in missing empty other private; do mkdir -p $d/in; echo $d | tee $d/f $d/in/f; done",
    );
    let before = contents(&b);
    make(
        &studio.scratch(),
        "mkdir new; rm -r missing empty/* other private/f; chmod 700 private
         touch empty/.DS_Store new/.keep; mv new other",
    );
    let summary = catch_up(&studio, &a, &[]);
    assert_eq!((&summary["trashed"], contents(&b)), (&json!(0), before), "{summary}");
    assert!(summary["not_trashed"].to_string().contains("is empty"), "{summary}");

    make(&studio.scratch(), "chmod 755 private");
    assert_eq!(catch_up(&studio, &a, &["--confirm-deletions"])["trashed"], 7);
    assert_eq!(contents(&b), "private/in/f:private\n");
    assert_eq!(names_in(b.path("p")), ["empty", "other", "private"]);

    // Another card, in the same slot.
    let slot = studio.scratch();
    make(&slot, "mv $PWD $PWD-first; mkdir -p $PWD/private/in; echo other > $PWD/private/in/f");
    let summary = catch_up(&studio, &a, &["--confirm-deletions"]);
    assert_eq!(summary["is_another_source"], true);
    assert_eq!(contents(&b), "private/in/f:private\n");
}
