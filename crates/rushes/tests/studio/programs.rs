//! Real programs: alone each works as on a local disk, and interleaved none loses an edit.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::support::*;

/// A pair whose project `p` both know.
fn pair() -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(a.path("p")).unwrap();
    sync(&a, &b);
    (studio, a, b)
}

/// The file that opens the losing side of the studio's only conflict, which must be at `name`.
#[track_caller]
fn losing_side(workstation: &Workstation, name: &str) -> String {
    let conflicts = workstation.conflicts();
    let [conflict] = &conflicts[..] else { panic!("not one conflict: {conflicts:?}") };
    assert!(conflict["path"].as_str().unwrap().ends_with(name), "{conflict}");
    assert_eq!(conflict["sides"].as_array().unwrap().len(), 1, "{conflict}");
    conflict["sides"][0]["file"].as_str().unwrap().into()
}

/// A script that makes B's edit, and returns once A has heard of it. A's editor runs it while it
/// has the file loaded.
fn colleague(studio: &Studio, a: &Workstation, b: &Workstation, edit: &str) -> String {
    let script = studio.scratch().join("colleague");
    let (a, b) = (a.mount.display(), b.mount.display());
    fs::write(&script, format!("set -e; cd {b}; {edit}; {RUSHES} sync {b}; {RUSHES} sync {a}"))
        .unwrap();
    format!("bash {}", script.display())
}

fn blender(file: &str, python: &str) -> String {
    format!(
        "blender -b --factory-startup {file} --python-exit-code 1 --python-expr \"import bpy, os; {python}\""
    )
}

/// Adds a text block, which keeps its name in the file, and saves.
fn blender_edit(name: &str, meanwhile: &str) -> String {
    let edit = format!("bpy.data.texts.new('{name}'); bpy.ops.wm.save_mainfile()");
    blender("p/x.blend", &format!("assert os.system('{meanwhile}') == 0; {edit}"))
}

#[test]
fn blender_saves_in_turn_make_versions_and_a_stale_save_a_conflict() {
    let (studio, a, b) = pair();
    let edits_in = |file: &str| {
        let listing = "print('EDITS', *sorted(bpy.data.texts.keys()))";
        b.shell(&format!("{} | grep ^EDITS", blender(&format!("'{file}'"), listing)))
    };
    a.shell(&blender("", "bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath('p/x.blend'))"));
    a.shell(&blender_edit("a1", "true"));
    sync(&a, &b);
    b.shell(&blender_edit("b1", "true"));
    sync(&b, &a);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!((a.history("p/x.blend").len(), edits_in("p/x.blend1")), (3, "EDITS a1\n".into()));

    a.shell(&blender_edit("a2", &colleague(&studio, &a, &b, &blender_edit("b2", "true"))));
    sync(&a, &b);
    assert_eq!(edits_in("p/x.blend"), "EDITS a1 b1 b2\n");
    assert_eq!(edits_in(&losing_side(&b, "x.blend")), "EDITS a1 a2 b1\n");
}

fn vim_edit(line: &str, meanwhile: &str) -> String {
    // Vim treats /tmp specially, and that is where the tests' mounts are.
    let settings = "set backupskip= backupcopy=auto";
    let edit = format!("call system('{meanwhile}') | call append('$', '{line}')");
    // It asks before writing over a file that has changed, and people say yes.
    format!("vim -N -u NONE -i NONE -es -c '{settings}' -c \"{edit}\" -c 'w!' -c q p/notes <<< y")
}

#[test]
fn vim_saves_in_turn_make_versions_and_a_stale_save_a_conflict() {
    let (studio, a, b) = pair();
    a.write("p/notes", "start\n");
    a.shell(&vim_edit("a1", "true"));
    sync(&a, &b);
    b.shell(&vim_edit("b1", "true"));
    sync(&b, &a);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!((a.history("p/notes").len(), names_in(a.path("p"))), (3, vec!["notes".into()]));

    a.shell(&vim_edit("a2", &colleague(&studio, &a, &b, &vim_edit("b2", "true"))));
    sync(&a, &b);
    assert_eq!(b.text("p/notes"), "start\na1\nb1\nb2\n");
    assert_eq!(fs::read_to_string(losing_side(&b, "notes")).unwrap(), "start\na1\nb1\na2\n");
}

/// Takes `p/f.wav` to a local disk, changes it there, and has `put_back` replace the original.
/// Done in turn that makes versions; with B saving in between, a conflict that keeps both.
fn check_round_trip(put_back: &str) {
    check_round_trip_against(put_back, put_back);
}

/// `interruption` is how B saves in between.
fn check_round_trip_against(put_back: &str, interruption: &str) {
    let (studio, a, b) = pair();
    let local = studio.scratch();
    let take = |on: &Workstation| on.shell(&format!("cp p/f.wav {}/f.wav", local.display()));
    let mut tones = 1..;
    let mut put = |on: &Workstation, put_back: &str| {
        let (tone, work) = (tones.next().unwrap(), local.display());
        let source = format!("sine=f={tone}00:d={tone}");
        on.shell(&format!("ffmpeg -v error -y -f lavfi -i {source} -bitexact {work}/f.wav"));
        let content = fs::read(local.join("f.wav")).unwrap();
        on.shell(&format!("work={work}; {put_back}"));
        content
    };

    put(&a, put_back);
    for (editor, other) in [(&a, &b), (&b, &a), (&a, &b)] {
        take(editor);
        fs::write(local.join("put.wav"), put(editor, put_back)).unwrap();
        sync(editor, other);
        // If this process read it, its children would save for a program that holds that version.
        other.shell(&format!("cmp p/f.wav {}/put.wav", local.display()));
    }
    assert_no_conflicts(&[&a, &b]);
    assert_eq!((b.history("p/f.wav").len(), names_in(b.path("p"))), (4, vec!["f.wav".into()]));

    take(&a);
    let from_b = put(&b, interruption);
    sync(&b, &a);
    let from_a = put(&a, put_back);
    sync(&a, &b);
    assert!(a.read("p/f.wav") == from_b && fs::read(losing_side(&b, "f.wav")).unwrap() == from_a);
}

#[test]
fn cp_loses_no_edit() {
    check_round_trip("cp -a $work/f.wav p/");
}

#[test]
fn mv_loses_no_edit() {
    check_round_trip("mv $work/f.wav p/");
}

#[test]
fn rsync_loses_no_edit() {
    check_round_trip("rsync -a $work/f.wav p/");
}

#[test]
fn rsync_in_place_loses_no_edit() {
    check_round_trip("rsync -a --inplace $work/f.wav p/");
}

#[test]
fn s4_a_killed_rsync_leaves_the_last_save_and_its_own_work_in_history() {
    let (studio, a, b) = pair();
    share(&a, &b, ["p/f.wav"]);
    let (source, new) = (studio.scratch().join("f.wav"), random_bytes(1, 32 * MIB));
    fs::write(&source, &new).unwrap();
    let mut rsync = Command::new("rsync");
    rsync.arg("--bwlimit=500").arg(source).arg(a.path("p")).process_group(0);
    let mut rsync = rsync.spawn().unwrap();
    wait_until("some is written", || {
        !a.shell("find p -ignore_readdir_race -name '.f.wav.*' -size +0").is_empty()
    });
    // Its receiver is the one that writes, and would tidy up if it outlived the others.
    let group = Pid::from_raw(rsync.id() as i32);
    [Signal::SIGSTOP, Signal::SIGKILL].into_iter().for_each(|it| killpg(group, it).unwrap());
    rsync.wait().unwrap();

    assert_told(&a, "was left unfinished");
    b.sync();
    assert_eq!(b.text("p/f.wav"), "v1");
    let [_, unfinished] = &b.history("p/f.wav")[..] else { panic!("not two items") };
    let kept = fs::read(unfinished["file"].as_str().unwrap()).unwrap();
    assert!(unfinished["kind"] == "unfinished" && !kept.is_empty() && new.starts_with(&kept));
}

#[test]
fn tar_loses_no_edit() {
    check_round_trip("tar -C $work -c f.wav | tar -C p -x");
}

#[test]
fn ffmpeg_loses_no_edit() {
    // One render may replace another (C20), so the edit in between is put there by `cp`.
    let render = "ffmpeg -v error -y -i $work/f.wav -c copy -bitexact p/f.wav";
    check_round_trip_against(render, "cp $work/f.wav p/");
}

#[test]
fn trees_copied_in_by_tar_rsync_cp_and_mv_arrive_whole() {
    let (studio, a, b) = pair();
    let tree = studio.scratch().join("tree");
    for index in 0..40 {
        let path = tree.join(format!("reel {}/take {}/{index}.bin", index % 3, index % 2));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, random_bytes(index, index.pow(4))).unwrap();
    }
    let tree = tree.display();
    a.shell(&format!(
        "ln -s 'reel 0' {tree}/latest; mkdir {tree}/empty; chmod 444 {tree}/*/*/1.bin
         find {tree} -exec touch -h -d @1500000000 {{}} +
         mkdir p/tar; tar -C {tree} -c . | tar -C p/tar -x
         rsync -a {tree}/ p/rsync; cp -a {tree} p/cp; cp -a {tree} {tree}.2; mv {tree}.2 p/mv"
    ));
    sync(&a, &b);
    for copy in ["tar", "rsync", "cp", "mv"] {
        for workstation in [&a, &b] {
            let differences = workstation.shell(&format!("rsync -acni --delete {tree}/ p/{copy}"));
            assert_eq!(differences, "", "{copy} on {}", workstation.name);
        }
    }
    b.shell("rm -r p/*");
    sync(&b, &a);
    assert!(names_in(a.path("p")).is_empty());
    assert_no_conflicts(&[&a, &b]);
}

const GIT: &str = "export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 EMAIL=a@example.org \
                   GIT_AUTHOR_NAME=a GIT_COMMITTER_NAME=a";

#[test]
fn git_works_in_one_repository_from_two_workstations_in_turn() {
    let (_studio, a, b) = pair();
    a.shell(&format!("{GIT}; git init -q -b main p/repo"));
    for (turn, (editor, other)) in [(&a, &b), (&b, &a), (&a, &b), (&b, &a)].into_iter().enumerate()
    {
        editor.shell(&format!(
            "{GIT}; cd p/repo; git checkout -q -b turn{turn}; echo {turn} | tee -a log > {turn}
             git add .; git commit -qm {turn}; git checkout -q -B main; git branch -qd turn{turn}
             [ {turn} != 2 ] || git gc -q"
        ));
        sync(editor, other);
        let seen = other.shell(&format!(
            "{GIT}; cd p/repo; git fsck --strict; git status --porcelain; git rev-list --count main"
        ));
        assert_eq!(seen, format!("{}\n", turn + 1));
    }
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn git_pushes_from_two_workstations_at_once_all_land() {
    const COMMITS: usize = 5;
    let (studio, a, b) = pair();
    let scratch = studio.scratch();
    a.shell(&format!(
        "{GIT}; git init -q -b main {0}/seed; git -C {0}/seed commit -q --allow-empty -m start
         git clone -q --bare {0}/seed p/shared.git",
        scratch.display()
    ));
    sync(&a, &b);
    std::thread::scope(|scope| {
        for Workstation { name, .. } in [&a, &b] {
            let (workstation, clone) = (studio.workstation(name), scratch.join(name));
            scope.spawn(move || {
                workstation.shell(&format!(
                    "{GIT}; git clone -q --no-local p/shared.git {0}; cd {0}
                     for i in $(seq {COMMITS}); do
                         touch {name}-$i; git add .; git commit -qm $i
                         until git push -q; do (( SECONDS < {1} )); git pull -q --rebase || true; done
                     done",
                    clone.display(),
                    PATIENCE.as_secs(),
                ))
            });
        }
    });
    sync(&b, &a);
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    let files =
        b.shell(&format!("{GIT}; cd p/shared.git; git fsck --no-dangling; git ls-tree main"));
    assert_eq!(files.lines().count(), 2 * COMMITS);
}

fn sqlite(database: &Path, sql: &str) -> Command {
    let mut command = Command::new("sqlite3");
    command.args(["-bail", "-cmd", ".timeout 10000"]).arg(database).arg(sql);
    command
}

#[test]
fn sqlite_works_on_one_workstation_in_either_journal_mode() {
    let (_studio, a, b) = pair();
    for mode in ["delete", "wal"] {
        let name = format!("p/{mode}.db");
        let database = a.path(&name);
        succeed(&mut sqlite(
            &database,
            &format!("pragma journal_mode = {mode}; create table t(x)"),
        ));
        let inserts = "insert into t values (randomblob(3000));".repeat(25);
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| succeed(&mut sqlite(&database, &inserts)));
            }
        });
        succeed(&mut sqlite(&database, "vacuum"));
        sync(&a, &b);
        let check = "pragma integrity_check; select count(*) from t";
        assert_eq!(succeed(&mut sqlite(&b.path(&name), check)), "ok\n75\n", "{mode}");
    }
    sync(&b, &a);
    assert_no_conflicts(&[&a, &b]);
}

/// A transaction that meets a colleague's commit is refused, and the program must open the
/// database again. One that reports success is never lost.
#[test]
fn sqlite_inserts_from_two_workstations_at_once_all_land() {
    const ROWS: usize = 20;
    let (_studio, a, b) = pair();
    succeed(&mut sqlite(&a.path("p/db"), "create table t(who, n)"));
    sync(&a, &b);
    std::thread::scope(|scope| {
        for workstation in [&a, &b] {
            scope.spawn(|| {
                for row in 0..ROWS {
                    let insert = format!("insert into t values ('{}', {row})", workstation.name);
                    let mut insert = sqlite(&workstation.path("p/db"), &insert);
                    wait_until("the row is in", || insert.output().unwrap().status.success());
                }
            });
        }
    });
    sync(&b, &a);
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    let check = "pragma integrity_check; select count(*), count(distinct who || n) from t";
    for workstation in [&a, &b] {
        let found = succeed(&mut sqlite(&workstation.path("p/db"), check));
        assert_eq!(found, format!("ok\n{0}|{0}\n", 2 * ROWS));
    }
}
