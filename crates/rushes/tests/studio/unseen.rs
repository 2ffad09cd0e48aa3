//! A colleague's save that a program never read: it is a conflict if the program had looked at the
//! name before, whatever has happened since, and its author is told if not.

use std::fs;
use std::io::ErrorKind;

use crate::backup::{restore, save_recovery_key};
use crate::hub_faults::hub_command;
use crate::support::*;

/// A pair that both know the folders of [`by_style`], with no files in them.
pub fn pair_with_empty_folders() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    by_style("p").for_each(|(_, file)| fs::create_dir_all(a.path(folder_of(&file))).unwrap());
    sync(&a, &b);
    by_style("p").for_each(|(_, file)| assert!(names_in(b.path(folder_of(&file))).is_empty()));
    (studio, a, b)
}

/// Checks which paths `workstation` has notices about, in order.
#[track_caller]
pub fn assert_told_of<S: AsRef<str>>(
    workstation: &Workstation,
    paths: impl IntoIterator<Item = S>,
) {
    let expected: Vec<_> =
        paths.into_iter().map(|it| json!(workstation.path(it.as_ref()))).collect();
    let notices = workstation.status()["notices"].take();
    let told: Vec<_> = notices.as_array().unwrap().iter().map(|it| it["path"].clone()).collect();
    assert_eq!(told, expected, "{notices:#}");
}

#[track_caller]
fn miss(program: &mut Program, on: &Workstation, file: &str) {
    assert_eq!(program.read(on.path(file)).unwrap_err().kind(), ErrorKind::NotFound);
}

/// Bob saves every file, Ann hears of it, and then her `editor` saves over each.
#[track_caller]
fn assert_saves_conflict(editor: &mut Program, has_loaded: bool, a: &Workstation, b: &Workstation) {
    by_style("p").for_each(|(_, file)| b.write(file, "bob"));
    sync(b, a);
    for (style, file) in by_style("p") {
        let mut save = |style| editor.save(a.path(&file), "ann", style);
        if has_loaded { save_outdated(style, save) } else { save(style).unwrap() }
    }
    converge(a, b);
    by_style("p").for_each(|(_, file)| assert_conflict(&[a, b], &file, "bob", &["ann"]));
}

/// An editor on A that has read every file of [`by_style`].
fn loaded_editor(studio: &Studio, a: &Workstation) -> Program {
    let mut editor = studio.program();
    by_style("p").for_each(|(_, file)| assert_eq!(editor.read(a.path(file)).unwrap(), b"v1"));
    editor
}

#[test]
fn c8_the_author_of_a_file_that_is_replaced_unread_is_told() {
    let (studio, a, b) = pair_with_empty_folders();
    by_style("p").for_each(|(_, file)| b.write(file, "bob"));
    sync(&b, &a);
    for (style, file) in by_style("p") {
        studio.program().save(a.path(&file), "ann", style).unwrap();
        sync(&a, &b);
        assert_eq!(story(&b, &file), ["bob", "ann"]);
    }
    assert_told_of(&b, by_style("p").map(|(_, file)| file));
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c8_the_author_is_told_however_slow_the_save() {
    let (studio, a, b) = pair_with_empty_folders();
    for (style, file) in by_style("p") {
        b.write(&file, "bob");
        sync(&b, &a);
        let mut save = SlowSave::new(studio.program(), &a.path(&file), "ann", style);
        while save.steps_left() > 0 {
            save.step().unwrap();
            a.sync();
        }
    }
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_told_of(&b, by_style("p").map(|(_, file)| file));
}

#[test]
fn c8_nobody_is_told_of_an_append_or_of_a_save_that_read_the_file() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&b, &a, "p");
    b.write("p/log", "bob");
    sync(&b, &a);
    let mut editor = loaded_editor(&studio, &a);
    by_style("p").for_each(|(style, file)| editor.save(a.path(file), "ann", style).unwrap());
    a.shell("echo -n +ann >> p/log");
    converge(&a, &b);
    assert_eq!((b.text("p/log"), b.status()["notices"].take()), ("bob+ann".into(), json!([])));
}

#[test]
fn c19_a_program_that_found_no_file_conflicts_with_a_colleagues_new_one() {
    let (studio, a, b) = pair_with_empty_folders();
    let mut editor = studio.program();
    by_style("p").for_each(|(_, file)| miss(&mut editor, &a, &file));
    assert_saves_conflict(&mut editor, false, &a, &b);
}

#[test]
fn c19_a_miss_binds_the_users_other_programs() {
    let (studio, a, b) = pair_with_empty_folders();
    by_style("p").for_each(|(_, file)| drop(a.shell(&format!("/usr/bin/test ! -e {file}"))));
    assert_saves_conflict(&mut studio.program(), false, &a, &b);
}

#[test]
fn c19_a_miss_that_another_process_made_first_binds_too() {
    let (studio, a, b) = pair_with_empty_folders();
    let (mut viewer, mut editor) = (studio.program(), studio.program());
    for (_, file) in by_style("p") {
        miss(&mut viewer, &a, &file);
        miss(&mut editor, &a, &file);
        b.write(&file, "bob");
        sync(&b, &a);
        // That moves the user's base on, so only the editor's own miss is left.
        assert_eq!(viewer.read(a.path(file)).unwrap(), b"bob");
    }
    by_style("p").for_each(|(style, file)| editor.save(a.path(file), "ann", style).unwrap());
    converge(&a, &b);
    by_style("p").for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "bob", &["ann"]));
}

#[test]
fn c19_a_program_that_found_no_folder_conflicts_with_a_file_in_a_colleagues_new_one() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/other"]);
    let mut editor = studio.program();
    by_style("p").for_each(|(_, file)| miss(&mut editor, &a, &file));
    assert_saves_conflict(&mut editor, false, &a, &b);
}

#[test]
fn c19_reading_the_new_file_ends_the_miss() {
    let (studio, a, b) = pair_with_empty_folders();
    let mut editor = studio.program();
    for (style, file) in by_style("p") {
        miss(&mut editor, &a, &file);
        b.write(&file, "bob");
        sync(&b, &a);
        assert_eq!(editor.read(a.path(&file)).unwrap(), b"bob");
        editor.save(a.path(&file), "ann", style).unwrap();
        sync(&a, &b);
        assert_eq!(story(&b, &file), ["bob", "ann"]);
    }
}

#[test]
fn c19_a_miss_never_turns_a_rename_into_a_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    a.write("p/f", "v2");
    let mut editor = studio.program();
    miss(&mut editor, &a, "p/g");
    editor.rename(a.path("p/f"), a.path("p/g")).unwrap();
    sync(&a, &b);
    assert_eq!(story(&b, "p/g"), ["v1", "v2"]);
}

/// Under 8cbe9d0 these scans pushed the editor's bases out of memory.
#[test]
fn c22_a_base_outlasts_a_scan_of_many_files() {
    const FRAMES: usize = 10_000;
    let (studio, a, b) = Studio::pair();
    let frames = || by_style("p").map(|(style, file)| (style, file.replace("f.txt", "f.0001.exr")));
    share(&b, &a, frames().map(|(_, file)| file));
    let mut editor = studio.program();
    frames().for_each(|(_, file)| drop(editor.read(a.path(file)).unwrap()));
    frames().for_each(|(_, file)| b.write(file, "bob"));
    sync(&b, &a);

    fs::create_dir(a.path("p/scan")).unwrap();
    (0..FRAMES).for_each(|n| fs::write(a.path(format!("p/scan/s.{n:05}.exr")), "x").unwrap());
    let found = a.shell("for pass in 1 2 3 4; do grep -rl x p/scan; done | wc -l");
    assert_eq!(found.trim(), (4 * FRAMES).to_string());
    for (style, file) in frames() {
        save_outdated(style, |style| editor.save(a.path(&file), "ann", style));
    }
    converge(&a, &b);
    frames().for_each(|(_, file)| assert_conflict(&[&a, &b], &file, "bob", &["ann"]));
}

#[test]
fn c22_a_base_travels_with_its_programs_rename_to_a_free_name_or_over_a_file() {
    let (studio, a, b) = Studio::pair();
    let mut editor = studio.program();
    for (project, is_taken) in [("free", false), ("taken", true)] {
        share_by_style(&b, &a, project);
        for (style, file) in by_style(project) {
            let renamed = file.replace("f.txt", "g.txt");
            if is_taken {
                editor.save(a.path(&renamed), "old", SaveStyle::Truncate).unwrap();
            }
            editor.read(a.path(&file)).unwrap();
            b.write(&file, "bob");
            converge(&b, &a);
            editor.rename(a.path(&file), a.path(&renamed)).unwrap();
            save_outdated(style, |style| editor.save(a.path(&renamed), "ann", style));
            converge(&a, &b);
            assert_conflict(&[&a, &b], &renamed, "bob", &["ann"]);
        }
    }
}

#[test]
fn c22_a_base_is_kept_at_a_name_that_looks_temporary_however_slow_the_save() {
    let (studio, a, b) = Studio::pair();
    let begin = |(style, file): (SaveStyle, String)| {
        let (file, mut editor) = (file.replace("f.txt", "mix.temp.wav"), studio.program());
        share(&b, &a, [&file]);
        editor.read(a.path(&file)).unwrap();
        b.write(&file, "bob");
        converge(&b, &a);
        let style = match style {
            SaveStyle::InPlace => {
                assert_eq!(errno(editor.save(a.path(&file), "ann", style)), libc::ESTALE);
                SaveStyle::Truncate
            }
            other => other,
        };
        let mut save = SlowSave::new(editor, &a.path(&file), "ann", style);
        while save.steps_left() > 0
            && names_in(a.path(folder_of(&file))).contains(&"mix.temp.wav".into())
        {
            save.step().unwrap();
        }
        (file, save)
    };
    let saves: Vec<_> = by_style("p").map(begin).collect();
    converge(&a, &b);
    for (file, save) in saves {
        save.finish().unwrap();
        converge(&a, &b);
        assert_conflict(&[&a, &b], &file, "bob", &["ann"]);
    }
}

/// Ann's editor has every file loaded while `replace` puts new folders in the place of theirs.
fn assert_bases_outlast(replace: impl Fn(&Studio, &Workstation, &Workstation)) {
    let (studio, a, b) = Studio::pair();
    share_by_style(&b, &a, "p");
    let mut editor = loaded_editor(&studio, &a);
    replace(&studio, &a, &b);
    assert_saves_conflict(&mut editor, true, &a, &b);
}

fn archive_folders(on: &Workstation, ending: &str) {
    on.shell(&format!(
        "for folder in p/*[a-z]; do mv $folder $folder-{ending}; mkdir $folder; done"
    ));
}

#[test]
fn c22_a_base_outlasts_a_colleagues_replacement_of_its_folder() {
    assert_bases_outlast(|_, _, b| archive_folders(b, "1"));
}

#[test]
fn c22_a_base_outlasts_two_replacements_of_its_folder() {
    assert_bases_outlast(|_, a, b| {
        for ending in ["1", "2"] {
            archive_folders(b, ending);
            sync(b, a);
        }
    });
}

#[test]
fn c22_a_base_outlasts_the_deletion_of_its_folder_while_the_workstation_is_away() {
    assert_bases_outlast(|studio, a, b| {
        studio.go_offline(a);
        b.shell("for folder in p/*; do rm -r $folder; mkdir $folder; done");
        b.sync();
        studio.go_online(a);
    });
}

#[test]
fn c22_a_base_outlasts_the_replacement_of_a_folder_further_up() {
    assert_bases_outlast(|_, _, b| drop(b.shell("mv p old; mkdir p")));
}

/// Ann's folders merge into Bob's, who is away when the hub is restored.
#[test]
fn c22_a_base_outlasts_a_restore_of_the_hub_after_its_folder_has_merged() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/other"]);
    let key_file = save_recovery_key(&studio, "hub-1");
    succeed(&mut hub_command(&studio, "hub-1", &["backup"]));
    studio.go_offline(&a);
    by_style("p").for_each(|(_, file)| a.write(file, "v1"));
    by_style("p").for_each(|(_, file)| fs::create_dir(b.path(folder_of(&file))).unwrap());
    b.sync();
    studio.go_online(&a);
    converge(&a, &b);
    let mut editor = loaded_editor(&studio, &a);

    studio.go_offline(&b);
    studio.wipe(&["hub-1"]).unwrap();
    succeed(&mut restore(&studio, &key_file, &[]));
    studio.start(&["hub-1"]).unwrap();
    a.sync();
    studio.go_online(&b);
    converge(&b, &a);
    assert_saves_conflict(&mut editor, true, &a, &b);
}
