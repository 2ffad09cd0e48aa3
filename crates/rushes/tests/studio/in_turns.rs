//! Real programs take turns between two machines, each on the newest version. That is never a
//! conflict, and where all of a file was read, nobody gets more than a quiet notice.

use crate::support::*;

const TURNS: usize = 4;
const SHOTS: &str = "for n in 1 2 3; do mkdir sh$n; seq $n 999 > sh$n/comp.nk; done; \
                     seq 500000 > sh1/large.nk; seq 9 500000 > sh2/large.nk";
const FFMPEG: &str = "ffmpeg -nostdin -v error";
const RAW: &str = "-c:v rawvideo -pix_fmt uyvy422";

/// Runs `first` on A, and then `turn` on each in turn. `$L` is a folder on that one's own disk.
fn take_turns(first: &str, turn: &str) -> (Studio, Workstation, Workstation) {
    let ((studio, a, b), local) = (Studio::pair(), tempfile::tempdir().unwrap());
    a.shell(&format!("mkdir p; cd p; {first}"));
    converge(&a, &b);
    for (number, (here, there)) in [(&b, &a), (&a, &b)].repeat(TURNS / 2).into_iter().enumerate() {
        let local = local.path().join(&here.name);
        here.shell(&format!("cd p; L={}; TURN={number}; {turn}", local.display()));
        converge(here, there);
        assert_no_conflicts(&[here, there]);
    }
    (studio, a, b)
}

fn notices(workstation: &Workstation) -> Vec<Value> {
    workstation.status()["notices"].as_array().unwrap().clone()
}

fn assert_silent(first: &str, turn: &str, file: &str) {
    assert_turns(first, turn, file, false);
}

/// For turns in which one program reads, and another saves.
fn assert_quiet(first: &str, turn: &str, file: &str) {
    assert_turns(first, turn, file, true);
}

/// Each turn must have changed `file`.
fn assert_turns(first: &str, turn: &str, file: &str, are_told_quietly: bool) {
    let (_studio, a, b) = take_turns(first, turn);
    for workstation in [&a, &b] {
        // Midnight would begin a second line.
        let mut told = quietness(workstation);
        told.dedup();
        assert_eq!(told, vec![true; are_told_quietly.into()], "{:#?}", notices(workstation));
    }
    let mut authors = Vec::from_iter(a.history(file).into_iter().map(|it| it["user"].clone()));
    authors.dedup();
    assert_eq!(authors.len(), 1 + TURNS);
}

fn assert_copies_quietly(copy: &str) {
    let turn = format!("{copy} ./ $L/; sed -i 1d $L/*/*.nk; {copy} $L/ ./");
    assert_quiet(SHOTS, &turn, "p/sh2/large.nk");
}

#[test]
fn c26_rsync_out_and_back() {
    assert_copies_quietly("rsync -a");
}

#[test]
fn c26_rsync_out_and_back_by_differences() {
    assert_copies_quietly("rsync -ac --no-whole-file");
}

#[test]
fn c26_cp_out_and_back() {
    assert_copies_quietly("cp -rT");
}

#[test]
fn c26_shutil_out_and_back() {
    assert_copies_quietly(
        "python3 -c 'import shutil, sys; shutil.copytree(*sys.argv[1:], dirs_exist_ok=True)'",
    );
}

#[test]
fn c26_copy_file_range_to_a_working_copy_on_the_drive_and_back() {
    let copy = "python3 -c 'import os, sys; a, b = open(sys.argv[1]), open(sys.argv[2], \"w\")
while os.copy_file_range(a.fileno(), b.fileno(), 1 << 20): pass'";
    let turn = format!(
        "{copy} sh1/large.nk w$TURN.nk; sed -i 1d w$TURN.nk; {copy} w$TURN.nk sh1/large.nk"
    );
    assert_quiet(SHOTS, &turn, "p/sh1/large.nk");
}

#[test]
fn vim_with_each_kind_of_backup() {
    let turn = "vi() { vim -u NONE -i NONE -es -c \"set backupskip= writebackup $1\" \
                -c 'argdo 1d | w' -c q $2; }; vi backupcopy=no '*/large.nk'; \
                vi backupcopy=yes sh1/comp.nk; vi 'backupcopy=yes backup' sh2/comp.nk; \
                vi 'backupcopy=no backup' sh3/comp.nk";
    assert_silent(SHOTS, turn, "p/sh2/large.nk");
}

#[test]
fn filters_that_edit_in_place() {
    let turn = "sed -i.bak 1d */large.nk; python3 -c 'import fileinput
for line in fileinput.input(\"sh2/comp.nk\", inplace=True): print(line)'";
    assert_silent(SHOTS, turn, "p/sh2/comp.nk");
}

#[test]
fn a_filter_whose_output_is_moved_into_place() {
    let turn = "sed 1d sh1/comp.nk > new; mv new sh1/comp.nk; \
                sort -r sh2/comp.nk > new; mv new sh2/comp.nk";
    assert_quiet(SHOTS, turn, "p/sh1/comp.nk");
}

#[test]
fn blender_with_its_backups() {
    let blender = |file: &str, python: &str| {
        format!(
            "blender -b --factory-startup {file} --python-exit-code 1 --python-expr \"import bpy, os
bpy.context.preferences.filepaths.save_version = 2; bpy.ops.mesh.primitive_cube_add(); {python}\""
        )
    };
    let first = blender("", "bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath('x.blend'))");
    // Each save changes thousands of addresses, so its content cannot be compared (K1).
    assert_quiet(&first, &blender("x.blend", "bpy.ops.wm.save_mainfile()"), "p/x.blend");
}

#[test]
fn git_in_one_working_tree() {
    let first = "git init -q; git config user.name t; git config user.email t@example.com; \
                 seq 20000 > f; git add f; git commit -qm 0";
    let turn = "git status -s; git checkout -qb b$TURN; sed -i 1d f; git commit -qam $TURN; \
                git checkout -q HEAD~; git checkout -q b$TURN; git log --stat; git status -s";
    assert_silent(first, turn, "p/f");
}

#[test]
fn sqlite_with_small_and_large_transactions() {
    let first = "sqlite3 db 'create table t(x); insert into t values (randomblob(2000000))'; \
                 sqlite3 wal 'pragma journal_mode = wal; create table t(x)'";
    let turn = "for it in db db wal; do sqlite3 $it 'insert into t values (randomblob(9999))'; done; \
                sqlite3 db 'delete from t where rowid = 2; vacuum'";
    assert_silent(first, turn, "p/db");
}

fn movie() -> String {
    format!("{FFMPEG} -f lavfi -i testsrc=s=160x120:d=10:r=24 {RAW} shot.mov")
}

#[test]
fn ffmpeg_regrading_a_whole_movie() {
    let turn = format!("{FFMPEG} -i shot.mov -vf hue=h=70 {RAW} new.mov; mv new.mov shot.mov");
    assert_quiet(&movie(), &turn, "p/shot.mov");
}

#[test]
fn c26_ffmpeg_trimming_a_movie_commits_with_one_notice() {
    let turn = format!(
        "{FFMPEG} -t 1 -i shot.mov -vf hue=h=70,loop=9:24 {RAW} new.mov; mv new.mov shot.mov"
    );
    let (_studio, a, b) = take_turns(&movie(), &turn);
    assert_eq!([notices(&a).len(), notices(&b).len()], [TURNS / 2; 2]);
}

#[test]
fn c26_a_script_that_takes_unread_files_away_gives_one_notice_and_each_can_be_found() {
    let (_studio, a, b) = Studio::pair();
    a.shell(&format!("mkdir p; cd p; {SHOTS}"));
    sync(&a, &b);
    b.shell("cd p; for it in sh*; do (cd $it; cp /etc/passwd comp.nk; rm -f large.nk); done");
    converge(&b, &a);
    let path = |it: &Value| std::path::PathBuf::from(it["path"].as_str().unwrap());
    assert_eq!(Vec::from_iter(notices(&a).iter().map(path)), [a.path("p")]);

    let listed = |under| {
        let all: Vec<Value> = serde_json::from_value(a.json(&["notices", under])).unwrap();
        std::collections::BTreeSet::from_iter(all.iter().map(path))
    };
    assert_eq!(listed("p").len(), 5);
    assert_eq!(listed("p/sh2"), ["p/sh2/comp.nk", "p/sh2/large.nk"].map(|it| a.path(it)).into());
}

#[test]
fn c26_an_old_copy_that_is_put_back_is_never_silent() {
    let (_studio, a, b) = Studio::pair();
    let local = tempfile::tempdir().unwrap();
    let copy = "python3 -c 'import shutil, sys; shutil.copy(*sys.argv[1:])'";
    let run = |script: String| a.shell(&format!("cd p; L={}; {script}", local.path().display()));
    a.shell("mkdir p; echo v1 | tee p/unread p/backed-up p/copied");
    sync(&a, &b);
    run(format!("for it in *; do {copy} $it $L; done"));
    b.shell("for it in p/*; do echo bob >> $it; done");
    sync(&b, &a);
    run(format!("{copy} backed-up backed-up.bak; {copy} copied $L/.other; cp $L/* ."));
    converge(&a, &b);
    assert_eq!(crate::loading::conflicted(&b), ["backed-up", "copied", "unread"]);
    for name in ["p/backed-up", "p/copied", "p/unread"] {
        assert_eq!(b.text(name), "v1\nbob\n");
    }
}

#[test]
fn z71_git_checks_out_another_branch_after_its_status_has_read_a_colleagues_commit() {
    let (_studio, a, b) = Studio::pair();
    a.shell(
        "mkdir p; cd p; git init -qb main; git config user.name t; git config user.email t@example.com
seq 100 > f; git add f; git commit -qm 0; git checkout -qb side; sed -i s/^90$/side/ f
git commit -qam side; git checkout -q main",
    );
    converge(&a, &b);
    b.shell("cd p; sed -i s/^10$/bob/ f; git commit -qam bob");
    converge(&b, &a);
    a.shell("cd p; git status -s; git checkout -q side");
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert!(b.text("p/f").contains("side"));
}
