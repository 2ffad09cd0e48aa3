//! Saves that take more than one step at the hub, or that meet something unusual there.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::support::*;

#[test]
fn l5_a_file_created_too_late_is_only_a_conflict_until_it_is_resolved() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, by_style("p").map(|(_, file)| format!("{}/other", folder_of(&file))));
    a.rushes(&["reserve", "p", "--for", "1h"]);
    studio.go_offline(&a);
    by_style("p").for_each(|(style, file)| style.save(&a.path(file), b"late").unwrap());
    studio.administer(&["admin", "break", "p"]).unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    for (style, file) in by_style("p") {
        assert_eq!(story(&b, &file), ["side:late"], "{file}");
        let conflict = &b.json(&["conflicts", &file])[0];
        assert_eq!(conflict["current"]["deleted"], true);
        let [side, _other] = &names_in(b.path(folder_of(&file)))[..] else { panic!("{file}") };
        assert_eq!(b.text(format!("{}/{side}", folder_of(&file))), "late");
        assert_eq!(errno(File::create(b.path(&file))), libc::EBUSY);

        let is_kept = style != SaveStyle::InPlace;
        a.rushes(&["resolve", &file, "--keep", if is_kept { "mine" } else { "current" }]);
        b.sync();
        assert_eq!(fs::read_to_string(b.path(&file)).ok(), is_kept.then(|| "late".into()));
    }
    assert!(b.conflicts().is_empty());
}

/// A program's own unlink of a version that it has missed is a conflict at once (C25).
fn unlink_through_child(program: &mut Program, on: &Workstation, file: &str) {
    program.run(&["rm", on.path(file).to_str().unwrap()]).unwrap();
}

#[test]
fn c25_a_slow_save_whose_own_unlink_is_contested_joins_that_conflict() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let mut editor = studio.program();
    editor.read(a.path("p/f")).unwrap();
    b.write("p/f", "bob");
    converge(&b, &a);
    editor.remove(a.path("p/f")).unwrap();
    wait_until("the hub has heard", || !b.conflicts().is_empty());
    converge(&a, &b);
    editor.save(a.path("p/f"), "ann", SaveStyle::Truncate).unwrap();
    converge(&a, &b);
    assert_eq!((b.text("p/f"), b.conflicts().len()), ("bob".into(), 1));
    assert_eq!(story(&b, "p/f").last().unwrap(), "side:ann");
}

#[test]
fn c2_a_program_that_thinks_between_emptying_a_name_and_refilling_it_still_conflicts() {
    let (studio, a, b) = Studio::pair();
    let files = ["p/unlinked/f", "p/renamed/f"];
    share(&b, &a, files);
    let mut editor = studio.program();
    for file in files {
        editor.read(a.path(file)).unwrap();
        b.write(file, "bob");
    }
    converge(&b, &a);
    unlink_through_child(&mut editor, &a, files[0]);
    editor.rename(a.path(files[1]), a.path("p/renamed/f.bak")).unwrap();
    wait_until("the hub has heard", || files.iter().all(|file| !b.path(file).exists()));
    files.iter().for_each(|file| editor.save(a.path(file), "ann", SaveStyle::Truncate).unwrap());
    converge(&a, &b);
    files.iter().for_each(|file| assert_conflict(&[&a, &b], file, "bob", &["ann"]));
}

#[test]
fn c13_a_save_that_was_open_during_a_slow_one_does_not_follow_the_file_into_its_backup() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let bobs = SlowSave::begun(studio.program(), &b.path("p/f"), "bob", SaveStyle::Truncate);
    fs::rename(a.path("p/f"), a.path("p/f.bak")).unwrap();
    wait_until("B has heard", || b.path("p/f.bak").exists());
    a.write("p/f", "ann");
    a.sync();
    bobs.finish().unwrap();
    converge(&b, &a);
    assert_conflict(&[&a, &b], "p/f", "ann", &["bob"]);
    assert_eq!([a.text("p/f.bak"), b.text("p/f.bak")], ["v1", "v1"]);
}

/// Ann's editors have read each file and missed Bob's save, and have emptied its name long ago.
fn stalled_saves(studio: &Studio, a: &Workstation, b: &Workstation) -> Vec<(String, SlowSave)> {
    use SaveStyle::*;
    let styles = [(RenameAwayAndCreate, 1), (Truncate, 0), (RenameAwayAndOnto, 4)];
    let stall = |(style, steps)| {
        let (file, mut editor) = (format!("p/{style:?}/f"), studio.program());
        share(b, a, [&file]);
        editor.read(a.path(&file)).unwrap();
        b.write(&file, "bob");
        converge(b, a);
        if style == Truncate {
            unlink_through_child(&mut editor, a, &file);
        }
        let mut save = SlowSave::new(editor, &a.path(&file), "ann", style);
        (0..steps).for_each(|_| save.step().unwrap());
        wait_until("B has heard", || !b.path(&file).exists());
        (file, save)
    };
    styles.map(stall).into()
}

#[test]
fn r3_a_slow_save_does_not_take_its_name_back_past_a_file_that_came_and_went() {
    let (studio, a, b) = Studio::pair();
    for (file, save) in stalled_saves(&studio, &a, &b) {
        b.write(&file, "later");
        converge(&b, &a);
        fs::remove_file(b.path(&file)).unwrap();
        converge(&b, &a);
        save.finish().unwrap();
        converge(&a, &b);
        assert_conflict(&[&a, &b], &file, "later", &["ann", "bob"]);
    }
}

#[test]
fn c2_a_slow_save_that_finds_its_name_taken_still_shows_the_save_that_it_removed() {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 2)]);
    let [a, b, c] = ["soho-1", "leith-1", "leith-2"].map(|name| studio.workstation(name));
    for (file, save) in stalled_saves(&studio, &a, &b) {
        c.write(&file, "cy");
        converge(&c, &a);
        save.finish().unwrap();
        converge(&a, &b);
        assert_conflict(&[&a, &b], &file, "cy", &["ann", "bob"]);
    }
    assert_told(&b, "conflict");
}

#[test]
fn c11_a_save_of_a_deleted_file_does_not_bring_back_the_backup_of_a_slow_one() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let mut editor = studio.program();
    editor.read(a.path("p/f")).unwrap();
    b.shell("cd p; mv f f~; sleep 2.2; echo -n bob > f; rm f~ f");
    converge(&b, &a);
    editor.save(a.path("p/f"), "ann", SaveStyle::Truncate).unwrap();
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
    assert!(!b.path("p/f~").exists());
}

#[test]
fn c9_removing_the_backup_of_a_slow_offline_save_does_not_delete_the_file() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    studio.go_offline(&a);
    b.write("p/f", "bob");
    b.sync();
    a.shell("cd p; echo -n 1 > f; mv f f~; sleep 2.2; echo -n 2 > f; rm f~");
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!(story(&b, "p/f"), ["v1", "bob", "side:1", "side:2"]);
    a.rushes(&["resolve", "p/f", "--keep", "mine"]);
    assert_eq!(a.text("p/f"), "2");
}

#[test]
fn c10_a_file_that_two_people_refilled_slowly_is_busy_and_can_be_resolved() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    studio.go_offline(&b);
    let refill = |text| format!("cd p; rm f; sleep 2.2; echo -n {text} > f");
    a.shell(&refill("ann"));
    a.sync();
    b.write("p/f", "edit");
    b.shell(&refill("bob"));
    studio.go_online(&b);
    converge(&b, &a);
    assert_eq!(b.text("p/f"), "ann");
    assert_eq!(errno(File::create(b.path("p/f"))), libc::EBUSY);
    b.rushes(&["resolve", "p/f", "--keep", "current"]);
    b.write("p/f", "again");
    converge(&b, &a);
    assert_eq!(a.text("p/f"), "again");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c2_a_folder_that_replaces_another_conflicts_over_what_a_colleague_saved_there() {
    let (_studio, a, b) = Studio::pair();
    share(&b, &a, ["p/cut/index", "p/cut/media/clip"]);
    a.shell("cp -r p/cut p/new; echo -n ann | tee p/new/index > p/new/media/clip");
    b.write("p/cut/media/clip", "bob");
    converge(&b, &a);
    a.shell("mv p/cut p/old; mv p/new p/cut; rm -r p/old");
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/cut/media/clip", "bob", &["ann"]);
    assert_eq!((b.text("p/cut/index"), b.conflicts().len()), ("ann".into(), 1));
}

#[test]
fn c13_a_late_save_conflicts_with_the_file_that_has_its_path_in_a_new_folder() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/cut/index", "p/cut/notes"]);
    studio.go_offline(&a);
    b.shell("mv p/cut p/old; mkdir p/cut; echo -n bob > p/cut/index");
    b.sync();
    a.shell("echo -n ann | tee p/cut/index > p/cut/notes");
    studio.go_online(&a);
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/cut/index", "bob", &["ann"]);
    assert_eq!([b.text("p/old/index"), b.text("p/old/notes")], ["v1", "ann"]);
}

#[test]
fn s1_whoever_sees_the_new_version_sees_its_backup() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/x.blend"]);
    for [old, new] in [["v1", "v2"], ["v2", "v3"]] {
        SaveStyle::RenameAwayAndOnto.save(&a.path("p/x.blend"), new.as_bytes()).unwrap();
        wait_until("B sees the save", || b.text("p/x.blend") == new);
        assert_eq!(a.history("p/x.blend1").last().map(|it| it["time"].clone()), {
            a.history("p/x.blend").last().map(|it| it["time"].clone())
        });
        assert_eq!(b.text("p/x.blend1"), old);
    }
}

#[test]
fn n4_an_open_swap_file_outlives_a_colleagues_deletion_of_its_folder() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/d/notes"]);
    a.write("p/d/.DS_Store", "icons");
    let mut swap = File::create(a.path("p/d/.notes.swp")).unwrap();
    swap.write_all(b"unsaved").and_then(|()| swap.sync_all()).unwrap();
    fs::remove_dir_all(b.path("p/d")).unwrap();
    converge(&b, &a);
    assert_told(&a, "top of the drive");
    swap.write_all(b" work").unwrap();
    drop(swap);
    assert_eq!(names_in(a.path("")), [".notes.swp", "p"]);
    assert_eq!(a.text(".notes.swp"), "unsaved work");
}

/// Each outcome carries its file's attributes, so one small batch has an answer of over 32 MiB.
#[test]
fn a_batch_whose_answer_is_too_large_for_one_message_is_still_decided() {
    const FILES: usize = 320;
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/first"]);
    let value = "x".repeat(60_000);
    a.shell(&format!(
        "cd p; seq {FILES} | xargs touch; for name in a b; do setfattr -n user.$name -v {value} \
         $(seq {FILES}); done"
    ));
    converge(&a, &b);
    studio.go_offline(&a);
    a.shell("chmod 600 p/*");
    studio.go_online(&a);
    a.wait_for_status("queued", 0);
    b.sync();
    assert_eq!(b.shell("stat -c %a p/* | sort -u").trim(), "600");
}

#[test]
fn opens_that_race_with_saves_in_every_style_never_fail_as_stale() {
    const RACE: Duration = Duration::from_secs(4);
    let (_studio, a, _b) = Studio::pair();
    a.write("p/f", "first");
    let (path, is_over) = (a.path("p/f"), AtomicBool::new(false));
    let race = |step: &(dyn Fn() -> std::io::Result<()> + Sync)| {
        let mut failures = Vec::new();
        while !is_over.load(Ordering::Relaxed) {
            // On a local disk too, a name can be missing while another program saves.
            failures.extend(step().err().filter(|error| error.kind() != ErrorKind::NotFound));
        }
        failures
    };
    let open = |options: &mut OpenOptions| options.open(&path);
    let steps: [&(dyn Fn() -> std::io::Result<()> + Sync); 6] = [
        &|| SaveStyle::RenameOver.save(&path, b"renamed"),
        &|| SaveStyle::UnlinkAndCreate.save(&path, b"created"),
        &|| fs::write(&path, "truncated"),
        &|| open(File::options().append(true).create(true))?.write_all(b"appended"),
        &|| open(File::options().read(true).write(true))?.read_to_end(&mut Vec::new()).map(drop),
        &|| fs::read(&path).map(drop),
    ];
    let failures = std::thread::scope(|scope| {
        let racers = steps.map(|step| scope.spawn(move || race(step)));
        std::thread::sleep(RACE);
        is_over.store(true, Ordering::Relaxed);
        racers.map(|racer| racer.join().unwrap())
    });
    let counts = failures.each_ref().map(|it| (it.len(), it.first()));
    assert!(failures.iter().all(Vec::is_empty), "{counts:?}");
}
