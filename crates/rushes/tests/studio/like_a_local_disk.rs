//! Limits of saves that take several steps. Each story is told on a local disk and on the drive, and
//! must end the same on both.

use std::fs;
use std::path::PathBuf;

use crate::support::*;

/// One folder as two people reach it. It starts with `f`, which holds `v1`.
struct Folder<'a> {
    studio: &'a Studio,
    ann: PathBuf,
    bob: PathBuf,
    /// Returns once each sees what the other has done.
    settle: &'a dyn Fn(),
}

impl Folder<'_> {
    fn bob_sees(&self) -> Vec<String> {
        (self.settle)();
        let text = |name: &String| fs::read_to_string(self.bob.join(name)).unwrap();
        let files = names_in(&self.bob).into_iter().flat_map(|name| match self.bob.join(&name) {
            it if it.is_dir() => names_in(it).iter().map(|it| format!("{name}/{it}")).collect(),
            _ => vec![name],
        });
        files.map(|it| format!("{it}: {}", text(&it))).collect()
    }
}

fn on_both((studio, a, b): &(Studio, Workstation, Workstation), story: impl Fn(&Folder)) {
    let local = studio.scratch();
    fs::write(local.join("f"), "v1").unwrap();
    story(&Folder { studio, ann: local.clone(), bob: local, settle: &|| () });
    share(a, b, ["p/f"]);
    story(&Folder { studio, ann: a.path("p"), bob: b.path("p"), settle: &|| converge(a, b) });
    assert_no_conflicts(&[a, b]);
}

/// A colleague looks between the two steps of a save, and after it.
fn save_by_way_of(folder: &Folder, aside: &str) {
    let (mut editor, file) = (folder.studio.program(), folder.ann.join("f"));
    editor.read(&file).unwrap();
    editor.rename(&file, folder.ann.join(aside)).unwrap();
    let old = format!("{aside}: v1");
    assert_eq!(folder.bob_sees(), [&*old]);
    let new = editor.open(&file, libc::O_WRONLY | libc::O_CREAT).unwrap();
    editor.write(new, "v2").unwrap();
    editor.close(new).unwrap();
    assert_eq!(folder.bob_sees(), ["f: v2", &*old]);
}

#[test]
fn limit_o31_a_program_that_is_killed_long_after_its_first_step_leaves_only_its_backup() {
    on_both(&Studio::pair(), |folder| {
        let (mut editor, file) = (folder.studio.program(), folder.ann.join("f"));
        editor.read(&file).unwrap();
        editor.rename(&file, folder.ann.join("f1")).unwrap();
        (folder.settle)();
        editor.kill().unwrap();
        assert_eq!(folder.bob_sees(), ["f1: v1"]);
    });
}

#[test]
fn limit_o43_a_colleague_finds_no_file_between_the_steps_of_a_slow_save() {
    let pair = Studio::pair();
    on_both(&pair, |folder| save_by_way_of(folder, "f~"));
    assert_eq!(story(&pair.2, "p/f"), ["v1", "deleted", "v2"]);
}

#[test]
fn limit_o166_a_save_by_way_of_an_unrelated_name_leaves_the_old_file_there() {
    let pair = Studio::pair();
    on_both(&pair, |folder| save_by_way_of(folder, "x3d4a"));
    assert_eq!([story(&pair.2, "p/x3d4a"), story(&pair.2, "p/f")], [["v1"], ["v2"]]);
}

#[test]
fn limit_o166_so_does_one_by_way_of_its_own_name_in_another_folder() {
    let pair = Studio::pair();
    on_both(&pair, |folder| {
        fs::create_dir(folder.ann.join("sent")).unwrap();
        save_by_way_of(folder, "sent/f");
    });
    assert_eq!([story(&pair.2, "p/sent/f"), story(&pair.2, "p/f")], [["v1"], ["v2"]]);
}

#[test]
fn limit_f9_waiting_for_the_hub_shows_each_step_of_a_save_as_a_local_disk_does() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.mount_arguments.push("--wait-for-hub=saves".into());
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let pair = (studio, a, b);
    on_both(&pair, |folder| {
        // Only the colleague catches up, so nothing hurries the saver's queue.
        let settle = || pair.2.sync();
        let (ann, bob) = (folder.ann.clone(), folder.bob.clone());
        save_by_way_of(&Folder { ann, bob, settle: &settle, ..*folder }, "f_bak1");
    });
    assert_eq!([story(&pair.2, "p/f_bak1"), story(&pair.2, "p/f")], [["v1"], ["v2"]]);
}

#[test]
fn limit_o167_an_older_file_takes_the_number_of_an_edit_that_was_moved_to_a_lasting_name() {
    on_both(&Studio::pair(), |folder| {
        let (mut ann, mut bob) = (folder.studio.program(), folder.studio.program());
        let write = |program: &mut Program, path: PathBuf, text| {
            let file = program.open(path, libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND).unwrap();
            program.write(file, text).unwrap();
            program.close(file).unwrap();
            (folder.settle)();
        };
        let [v0, v1, v2] = ["v0.nk", "v1.nk", "v2.nk"].map(|it| folder.ann.join(it));
        write(&mut ann, v1.clone(), "first");
        write(&mut ann, v2.clone(), "second");
        write(&mut bob, folder.bob.join("v1.nk"), "+bob");
        ann.rename(&v1, v0).unwrap();
        ann.rename(v2, v1).unwrap();
        assert_eq!(folder.bob_sees(), ["f: v1", "v0.nk: first+bob", "v1.nk: second"]);
    });
}
