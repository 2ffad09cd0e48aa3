//! A later import touches only what it brought.

use std::io::Write;

use redb::{ReadableTable, TableDefinition};
use rushes_lab::studio::calendar::Calendar;

use super::*;
use crate::backup::later_log::{back_up, lose_hub};
use crate::backup::save_recovery_key;

pub fn problems(studio: &Studio, summary: &Value) -> String {
    let paths =
        summary["problems"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap());
    let mut names = Vec::from_iter(
        paths.map(|it| Path::new(it).strip_prefix(studio.scratch()).unwrap().to_str().unwrap()),
    );
    names.sort_unstable();
    names.join(" ")
}

#[test]
fn y15_a_cleared_drop_folder_loses_nothing_and_a_name_that_comes_again_conflicts() {
    let (studio, a, b) = imported("echo 1 | tee a.mov first.mhl");
    make(&studio.scratch(), "mv a.mov first.mhl ..; echo 2 > b.mov");
    let summary = catch_up(&studio, &a, &[]);
    assert_eq!(problems(&studio, &summary), "");
    assert!(summary["not_trashed"].to_string().contains("a.mov"), "{summary}");
    assert_eq!(contents(&b), "a.mov:1 b.mov:2 first.mhl:1\n");

    make(&studio.scratch(), "echo 33 > a.mov");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "a.mov");
    b.sync();
    assert_eq!(story(&b, "p/a.mov"), ["1\n", "side:33\n"]);
}

#[test]
fn y15_what_a_colleague_has_put_in_place_of_an_imported_file_is_left_alone() {
    let (studio, a, b) =
        imported("mkdir cache.lock cut; : > edit.lock; echo 1 | tee notes cut/f same");
    b.shell("cd p; mkdir old; mv notes cut same old; rm -r *.lock");
    b.sync();
    b.shell("cd p; mkdir cache.lock cut; touch edit.lock; echo 1 | tee notes cut/own same");
    b.sync();
    make(&studio.scratch(), "rm -r *.lock; mv notes rejected; mv cut rejected-cut; echo 22 > same");
    let summary = catch_up(&studio, &a, &["--confirm-deletions"]);
    assert_eq!(problems(&studio, &summary), "same");
    b.sync();
    assert_eq!(
        b.shell("cd p; ls -d *.lock cut/* notes | xargs"),
        "cache.lock cut/own edit.lock notes\n"
    );
    assert_eq!(b.text("p/same"), "1\n");
}

#[test]
fn y15_another_disk_at_the_same_place_is_a_first_import() {
    let (studio, a, b) = Studio::pair();
    for title in ["feature", "trailer-b"] {
        // Inodes of this size have no birth time.
        make(
            &studio.scratch(),
            &format!(
                "mkdir -p bay ../{title}; echo {title} | tee ../{title}/{{map,{title}}}
                 mke2fs -q -t ext2 -I 128 -d ../{title} ../{title}.img 2M
                 mount -o loop ../{title}.img bay; rmdir bay/lost+found"
            ),
        );
        catch_up(&studio, &a, &["--confirm-deletions"]);
        make(&studio.scratch(), "umount --lazy bay");
    }
    b.sync();
    assert_eq!(b.text("p/bay/feature"), "feature\n");
    assert_eq!(story(&b, "p/bay/map"), ["feature\n", "side:trailer-b\n"]);
}

#[test]
fn y16_two_imports_into_one_folder_have_copies_of_their_own() {
    let (studio, a, _) = Studio::pair();
    make(&studio.scratch(), "mkdir one two; echo 1 > one/clip; echo 22 > two/clip");
    fs::create_dir(a.path("p")).unwrap();
    a.sync();
    studio.stop(&["store-1"]).unwrap();
    let imports = ["one", "two"].map(|disk| {
        let mut import = rushes(&["import"]);
        import.arg(studio.scratch().join(disk)).arg(a.path("p")).stdout(Stdio::null());
        import.spawn().unwrap()
    });
    wait_until("each has made a copy", || names_in(a.path("p")).len() == 2);
    studio.start(&["store-1"]).unwrap();
    let succeeded = imports.map(|mut it| it.wait().unwrap().success());
    let clip = a.text("p/clip");
    assert!(succeeded.iter().zip(["1\n", "22\n"]).all(|(is_in, own)| !is_in || clip == own));
}

#[test]
fn y16_a_file_that_is_open_to_write_is_not_replaced_and_nor_is_any_without_an_order() {
    let (studio, a, b) = imported("echo 1 > log");
    let mut log = fs::File::options().append(true).open(a.path("p/log")).unwrap();
    log.write_all(b"drive\n").unwrap();
    make(&studio.scratch(), "echo source >> log");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "log");
    log.sync_all().unwrap();
    drop(log);
    a.sync();
    b.sync();
    assert_eq!(b.text("p/log"), "1\ndrive\n");

    // As after a crash of the mount, which forgets what the rename was to be built on.
    a.write("p/.rushes-import-1234", "source");
    assert!(fs::rename(a.path("p/.rushes-import-1234"), a.path("p/log")).is_err());
    assert_eq!(a.text("p/log"), "1\ndrive\n");
}

#[test]
fn y17_renumbered_frames_and_undated_stores_are_brought() {
    let (studio, a, b) = Studio::pair();
    let source = studio.scratch();
    make(&source, "for n in 1 2; do echo $n > f.$n; touch -d 2020-02-02 f.$n; done");
    succeed(Command::new("cp").arg("-a").args([source.clone(), a.path("p")]));
    a.sync();
    make(&source, "echo 0 > mapped");
    let script = "import mmap, os, subprocess, sys
page = mmap.mmap(os.open('mapped', os.O_RDWR), 0)
page[:1] = b'1'
subprocess.run([sys.argv[1], 'import', '.', sys.argv[2]], check=True)
page[:1] = b'2'";
    let mut python = Command::new("python3");
    succeed(
        python
            .args(["-c", script])
            .arg(rushes(&[]).get_program())
            .arg(a.path("p"))
            .current_dir(&source),
    );
    make(&source, "mv f.2 f.3; mv f.1 f.2");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--confirm-deletions"])), "");
    assert_eq!(contents(&b), "f.2:1 f.3:2 mapped:2\n");
}

#[test]
fn z81_a_name_that_had_gone_on_both_sides_is_new_when_it_comes_again() {
    let (studio, a, b) = imported("mkdir in; echo 1 | tee keep in/look; : > in/DONE");
    b.shell("mv p/in p/day1");
    b.sync();
    make(&studio.scratch(), "mv in ../sent");
    catch_up(&studio, &a, &[]);
    make(&studio.scratch(), "cp -r ../sent in");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");
    b.sync();
    assert_eq!(names_in(b.path("p/in")), ["DONE", "look"]);
}

#[test]
fn z83_a_file_that_the_drive_had_already_is_compared_with_that_version() {
    let (studio, a, b) = Studio::pair();
    make(&studio.scratch(), "echo 1 | tee opened moved forged");
    a.shell(&format!("cp -a {} p", studio.scratch().display()));
    a.sync();
    // A file that has only just changed is hashed at once.
    let mut import = rushes(&["import"]);
    import.env("LD_PRELOAD", Calendar::library().unwrap()).env("FAKETIME", "+1h");
    import.env("NO_FAKE_STAT", "1").env("DONT_FAKE_MONOTONIC", "1");
    succeed(import.arg(studio.scratch()).arg(a.path("p")));
    b.sync();
    b.shell("for it in p/*; do cat $it; echo 2 >> $it; done");
    b.sync();

    let forge = "cp -p forged ../was; echo 3 1<> forged; touch -r ../was forged";
    make(&studio.scratch(), &format!("chmod g+w opened; mv moved renamed; {forge}"));
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "forged");
    b.sync();
    assert!(!b.path("p/moved").exists());
    for name in ["p/opened", "p/renamed"] {
        assert_eq!(story(&b, name), ["1\n", "1\n2\n"]);
    }
    assert_eq!(story(&b, "p/forged"), ["1\n", "1\n2\n", "side:3\n"]);
}

#[test]
fn z142_a_move_takes_along_an_edit_from_before_imports_remembered_ids() {
    let (studio, a, b) = imported("mkdir shot; echo 1 | tee cut shot/comp");
    let imports = studio.node("soho-1").unwrap().data.join("imports");
    let memory = succeed(Command::new("find").arg(imports).args(["-mindepth", "2"]));
    let change = redb::Database::open(memory.trim()).unwrap().begin_write().unwrap();
    let mut rows = change.open_table(TableDefinition::<&[u8], &[u8]>::new("rows 1")).unwrap();
    for path in ["cut", "shot", "shot/comp"].map(str::as_bytes) {
        // Release 1 wrote no such field, and one of another name is ignored.
        let mut row = rows.get(path).unwrap().unwrap().value().to_vec();
        let field = row.windows(5).rposition(|it| it == b"\xa4file").unwrap();
        row[field + 1] = b'_';
        rows.insert(path, &row[..]).unwrap();
    }
    drop(rows);
    change.commit().unwrap();

    b.shell("for it in p/cut p/shot/comp; do cat $it; echo 2 >> $it; done");
    b.sync();
    make(&studio.scratch(), "mv cut final; mv shot done");
    assert_eq!(catch_up(&studio, &a, &[])["moved"], 2);
    b.sync();
    assert_eq!(b.shell("cd p; ls; cat final done/comp"), "done\nfinal\n1\n2\n1\n2\n");
}

#[test]
fn z143_what_the_hub_has_lost_is_brought_again() {
    let (studio, a, b) = imported("echo 1 | tee cut edited");
    b.shell("cat p/edited; echo 2 >> p/edited");
    b.sync();
    let source = studio.scratch();
    let key_file = source.with_file_name("key");
    fs::rename(save_recovery_key(&studio, "hub-1"), &key_file).unwrap();
    let backup = back_up(&studio);
    make(&source, "echo 22 > cut; mkdir day; echo 3 > day/clip");
    assert_eq!(catch_up(&studio, &a, &[])["imported"], 2);

    lose_hub(&studio, &key_file, &["--backup", &backup]);
    wait_until("its saves are recovered", || {
        a.sync();
        names_in(a.path("p")).iter().any(|it| it.starts_with("cut (recovered"))
    });
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "cut");
    b.sync();
    assert_eq!(story(&b, "p/cut"), ["1\n", "side:22\n"]);
    assert_eq!(b.shell("cat p/day/clip p/edited"), "3\n1\n2\n");
}

#[test]
fn z152_z153_renumbered_shots_take_their_edits_along_and_leave_their_names_free() {
    let (studio, a, b) =
        imported("mkdir a b; for it in 1 2 a/nk a/own b/nk; do echo $it > $it; done");
    b.shell("for it in p/1 p/a/nk; do cat $it; echo edit >> $it; done");
    b.sync();
    make(&studio.scratch(), "mv 2 3; mv 1 2; mv b c; mv a b");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");
    make(&studio.scratch(), "echo new > 1");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");
    b.sync();
    let all = "1:new 2:1 2:edit 3:2 b/nk:a/nk b/nk:edit b/own:a/own c/nk:b/nk\n";
    assert_eq!(b.shell("cd p; grep -r '' * | sort | xargs"), all);
}

#[test]
fn z183_a_file_that_has_moved_to_anothers_name_is_still_known() {
    let (studio, a, b) =
        imported("mkdir x y; echo 1 | tee {x,y}/recut.mov; echo 22 | tee {x,y}/final.mov");
    let shift =
        "for it in x y; do mv $it/final.mov $it/old.mov; mv $it/recut.mov $it/final.mov; done";
    for step in [shift, "rm x/final.mov; echo 3 >> y/final.mov"] {
        make(&studio.scratch(), step);
        assert_eq!(problems(&studio, &catch_up(&studio, &a, &["--confirm-deletions"])), "");
    }
    b.sync();
    let all = "x/old.mov:22 y/final.mov:1 y/final.mov:3 y/old.mov:22\n";
    assert_eq!(b.shell("cd p; grep -r '' * | sort | xargs"), all);
}

#[test]
fn z153_an_edit_does_not_go_with_a_backup() {
    let (studio, a, b) = imported("echo 1 > comp");
    b.shell("cat p/comp; echo 2 >> p/comp");
    b.sync();
    make(&studio.scratch(), "mv comp comp.old; echo 33 > comp");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "comp");
}

#[test]
fn z154_a_colleagues_own_file_keeps_its_mode() {
    let (studio, a, b) = imported("echo 1 > cut");
    b.shell("mkdir filed; mv p/cut filed/; echo own > p/own; mv p/own p/cut");
    b.sync();
    make(&studio.scratch(), "chmod 444 cut");
    assert_eq!(problems(&studio, &catch_up(&studio, &a, &[])), "");
    b.sync();
    assert_eq!(b.shell("stat -c %a p/cut"), "644\n");
}
