//! What counts as having loaded a colleague's version, by the calls that really reach a mount.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};

use nix::fcntl::PosixFadviseAdvice::POSIX_FADV_WILLNEED;
use nix::fcntl::posix_fadvise;

use crate::old_kernels::{on_an_old_kernel, with_preloaded};
use crate::support::*;

const PAGES: usize = 3 << 20;

fn version(letter: u8) -> Vec<u8> {
    vec![letter; PAGES]
}

/// This process has loaded each file on A, and B has saved it since.
fn behind(files: &[&str]) -> (Studio, Workstation, Workstation) {
    behind_in(Studio::pair(), files)
}

fn behind_in(
    (studio, a, b): (Studio, Workstation, Workstation),
    files: &[&str],
) -> (Studio, Workstation, Workstation) {
    let save = |letter| {
        let mut colleague = studio.program();
        for file in files {
            colleague.save(b.path(file), version(letter), SaveStyle::Truncate).unwrap();
        }
        sync(&b, &a);
    };
    fs::create_dir(b.path("p")).unwrap();
    save(b'1');
    files.iter().for_each(|file| assert_eq!(a.read(file).len(), PAGES));
    save(b'b');
    (studio, a, b)
}

pub fn conflicted(workstation: &Workstation) -> Vec<String> {
    let name = |it: &Value| it["path"].as_str().unwrap().rsplit('/').next().unwrap().to_owned();
    let mut names = Vec::from_iter(workstation.conflicts().iter().map(name));
    names.sort();
    names
}

#[test]
fn o5_an_open_a_peek_and_a_mapping_to_write_are_no_load() {
    let (_studio, a, b) = behind(&["p/mapped", "p/opened", "p/peeked", "p/rewritten"]);
    let edit = |file| File::options().read(true).write(true).open(a.path(file)).unwrap();
    drop(File::open(a.path("p/opened")).unwrap());
    a.write("p/opened", "ann");

    let peeked = File::open(a.path("p/peeked")).unwrap();
    (0..1000).for_each(|_| peeked.read_exact_at(&mut [0; 4096], 0).unwrap());
    a.write("p/peeked", "ann");

    let rewritten = edit("p/rewritten");
    rewritten.read_exact_at(&mut [0; 16], 0).unwrap();
    assert_eq!(errno(rewritten.write_all_at(&version(b'a'), 0)), libc::ESTALE);
    drop(rewritten);

    let mapped = edit("p/mapped");
    Mapping::writable(&mapped, PAGES).store(0, &version(b'a'));
    mapped.sync_all().unwrap();
    drop(mapped);
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["mapped", "opened", "peeked"]);
    assert!(b.read("p/rewritten") == version(b'b'));
}

#[test]
fn o5_a_load_counts_though_the_file_is_cached_and_under_a_lock_a_peek_is_enough_for_a_part() {
    let (_studio, a, b) = behind(&["p/cached", "p/database", "p/mapped"]);
    a.shell("head -c 100M p/* | wc -c");
    a.read("p/cached");
    a.write("p/cached", "ann");

    let file = File::open(a.path("p/mapped")).unwrap();
    assert_eq!(Mapping::new(&file, PAGES).bytes(), version(b'b'));
    a.write("p/mapped", "ann");

    let database = File::options().read(true).write(true).open(a.path("p/database")).unwrap();
    database.lock().unwrap();
    database.read_exact_at(&mut [0; 100], 0).unwrap();
    database.write_all_at(b"row", 4096).unwrap();
    drop(database);
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    let mut told = quietness(&b);
    told.dedup();
    assert_eq!(told, [true]);
}

#[test]
fn o5_a_change_in_place_under_a_lock_is_judged_by_how_much_it_replaces_unread() {
    const CHUNK: usize = 1 << 16;
    let (_studio, a, b) = behind(&["p/body", "p/shorter", "p/streamed"]);
    let peeked = |file| {
        let file = File::options().read(true).write(true).open(a.path(file)).unwrap();
        file.lock().unwrap();
        file.read_exact_at(&mut [0; 16], 0).unwrap();
        file
    };
    peeked("p/body").write_all_at(&version(b'a')[16..], 16).unwrap();
    peeked("p/shorter").write_all_at(&version(b'a')[1..], 0).unwrap();

    let (streamed, mut chunk) = (peeked("p/streamed"), vec![0; CHUNK]);
    for offset in (0..PAGES as u64).step_by(CHUNK) {
        streamed.read_exact_at(&mut chunk, offset).unwrap();
        streamed.write_all_at(&chunk.to_ascii_uppercase(), offset).unwrap();
    }
    drop(streamed);
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["body", "shorter"]);
    assert!(b.read("p/streamed") == version(b'B'));
}

#[test]
fn o5_asking_the_kernel_to_read_ahead_is_no_load() {
    let (_studio, a, b) = behind(&["p/advised", "p/mapped"]);
    for name in ["p/advised", "p/mapped"] {
        let file = File::open(a.path(name)).unwrap();
        for offset in (0..PAGES as i64).step_by(1 << 16) {
            posix_fadvise(&file, offset, 1 << 16, POSIX_FADV_WILLNEED).unwrap();
        }
        // A child's mapping waits until every page has come.
        a.shell(&format!(
            "python3 -c 'import mmap; f = open(\"{name}\"); mmap.mmap(f.fileno(), 0, prot=1)'"
        ));
        if name == "p/mapped" {
            assert!(Mapping::new(&file, PAGES).bytes() == version(b'b'));
        }
        a.write(name, "ann");
    }
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["advised"]);
}

/// Whether Bob is told when this process replaces his small file, which is new to A, after `look`.
fn is_told_after(look: impl Fn(&std::path::Path)) -> bool {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(b.path("p")).unwrap();
    studio.program().save(b.path("p/f"), vec![b'b'; SMALL], SaveStyle::Truncate).unwrap();
    sync(&b, &a);
    look(&a.path("p/f"));
    a.write("p/f", "ann");
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    b.status()["notices"] != json!([])
}

const SMALL: usize = 12_000;

#[test]
fn o100_first_peeks_at_a_small_file_are_no_load() {
    let peek = |path: &_| File::open(path).unwrap().read_exact_at(&mut [0], 0).unwrap();
    assert!(is_told_after(|path| (0..3).for_each(|_| peek(path))));
    assert!(!is_told_after(|path| {
        peek(path);
        fs::read(path).unwrap();
    }));
}

#[test]
fn o100_touching_one_byte_of_its_mapping_is_no_proof_of_a_load() {
    let touch = |path: &_| {
        assert_eq!(Mapping::new(&File::open(path).unwrap(), 1).bytes(), b"b");
    };
    assert!(is_told_after(touch), "nobody is told");
}

#[test]
fn o6_a_read_beside_a_handle_that_can_write_sets_a_base() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    let mut editor = studio.program();
    let held = editor.open(a.path("p/f"), libc::O_RDWR).unwrap();
    assert_eq!(editor.read(a.path("p/f")).unwrap(), b"v1");
    editor.close(held).unwrap();
    b.write("p/f", "bob");
    sync(&b, &a);
    studio.program().read(a.path("p/f")).unwrap();
    editor.save(a.path("p/f"), "ann", SaveStyle::Truncate).unwrap();
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
}

#[test]
fn o16_a_mount_that_cannot_see_programs_refuses_their_changes_and_says_why() {
    let folder = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("rushes");
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *mount*soho-1*) exec unshare --pid --kill-child '{RUSHES}' \"$@\";; \
         esac\nexec '{RUSHES}' \"$@\"\n"
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let studio = Studio::up(&Spec { binary: Some(program), ..Studio::spec(&[("soho", 2)]) });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    share(&b, &a, ["p/f"]);
    assert_eq!(a.text("p/f"), "v1");
    assert_eq!(errno(File::create(a.path("p/f"))), libc::EPERM);
    assert_eq!(errno(File::create(a.path("p/new"))), libc::EPERM);
    assert_eq!(errno(fs::rename(a.path("p/f"), a.path("p/g"))), libc::EPERM);
    assert_eq!(errno(fs::remove_file(a.path("p/f"))), libc::EPERM);
    assert_told(&a, "--pid=host");
}

#[test]
fn o19_a_read_just_before_a_crash_is_still_a_base() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    assert_eq!(names_in(a.path("p")), ["f"]);
    let mount = nix::unistd::Pid::from_raw(studio.node(&a.name).unwrap().pid.unwrap() as i32);
    studio.allow_death(&a.name, nix::sys::signal::SIGKILL);
    assert_eq!(a.text("p/f"), "v1");
    nix::sys::signal::kill(mount, nix::sys::signal::SIGKILL).unwrap();
    studio.crash_and_restart(&a.name);
    b.write("p/f", "bob");
    sync(&b, &a);
    a.write("p/f", "ann");
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
}

#[test]
fn everyday_tools_take_turns_between_machines_without_a_conflict() {
    let (_studio, a, b) = Studio::pair();
    a.shell(
        "mkdir -p p/repo && cd p && echo 0 | tee notes list log script > repo/f && cd repo && \
         git init -q && git config user.name t && git config user.email t@example.com && \
         git add f && git commit -qm 0 && sqlite3 ../db 'create table t(x)'",
    );
    converge(&a, &b);
    for (turn, (here, there)) in [(&a, &b), (&b, &a)].repeat(3).into_iter().enumerate() {
        here.shell(&format!(
            "cd p && vim -u NONE -i NONE -es -c 'set backupcopy={} writebackup backupskip=' \
             -c 'normal Go{turn}' -c wq notes && sed -i '$a {turn}' script && echo {turn} >> log && \
             sort -r list > list.new && mv list.new list && \
             sqlite3 db 'insert into t values (zeroblob(99999))' && \
             ffmpeg -v error -y -f lavfi -i testsrc=d=0.{turn}1:s=32x32 out.mov && \
             cd repo && git checkout -qb b{turn} && git status -s && sed -i '$a {turn}' f && \
             git commit -qam {turn} && git checkout -q HEAD~ && git checkout -q b{turn} && git gc -q",
            ["yes", "no", "auto"][turn % 3]
        ));
        converge(here, there);
        assert_no_conflicts(&[here, there]);
    }
}

/// Copies a file off the drive by `sendfile`, runs `meanwhile`, and then saves the file.
fn copy_and_save(a: &Workstation, file: &str, before: &str, meanwhile: &str) {
    a.shell(&format!(
        r#"python3 -c "import os, subprocess
def copy():
    with open('{file}') as file, open('/dev/null', 'w') as out:
        while os.sendfile(out.fileno(), file.fileno(), None, 1 << 20): pass
def run(script): subprocess.run(script, shell=True, check=True, capture_output=True)
{before}; copy(); run('''{meanwhile}'''); open('{file}', 'w').write('ann')""#
    ));
}

#[test]
fn w46_a_read_by_sendfile_is_a_first_base_whether_or_not_the_kernel_has_the_pages() {
    let (_studio, a, b) = Studio::pair();
    assert_eq!(conflicts_after_copies(a, b), ["cached", "stale", "stale-cached"]);
}

#[test]
fn w46_it_is_a_first_base_to_a_mount_that_may_not_see_which_call_a_thread_is_in() {
    let (_program, _studio, a, b) = with_preloaded(include_str!("support/yama.c"));
    assert_eq!(conflicts_after_copies(a, b), ["cached", "stale", "stale-cached"]);
}

fn conflicts_after_copies(a: Workstation, b: Workstation) -> Vec<String> {
    b.shell(&format!(
        "mkdir p; cd p; for it in plain cached stale stale-cached; do yes | head -c {PAGES} > $it || true; done"
    ));
    sync(&b, &a);
    a.shell("cat p/* > /dev/null");
    b.shell("for it in p/*; do echo more >> $it; done");
    sync(&b, &a);
    let map =
        |file: &str| format!("python3 -c 'import mmap; mmap.mmap(0, 0, prot=1).read()' < {file}");
    // Another of Ann's programs then loads that.
    let bob_saves = |file: &str| {
        let (there, mount) = (b.path(file), b.mount.display());
        format!(
            "echo more >> {}; {RUSHES} sync {mount}; {RUSHES} sync .; {}",
            there.display(),
            map(file)
        )
    };
    copy_and_save(&a, "p/plain", "pass", "true");
    copy_and_save(&a, "p/cached", &format!("copy(); run('''{}''')", bob_saves("p/cached")), "true");
    copy_and_save(&a, "p/stale", "pass", &bob_saves("p/stale"));
    a.shell(&map("p/stale-cached"));
    copy_and_save(&a, "p/stale-cached", "pass", &bob_saves("p/stale-cached"));
    converge(&a, &b);
    conflicted(&b)
}

#[test]
fn w46_a_short_sendfile_is_no_load_though_the_kernel_reads_the_whole_file() {
    let (_studio, a, b) = Studio::pair();
    assert_short_sendfile_is_no_load(a, b);
}

#[test]
fn w46_nor_is_it_to_a_mount_that_may_not_see_which_call_a_thread_is_in() {
    let (_program, _studio, a, b) = with_preloaded(include_str!("support/yama.c"));
    assert_short_sendfile_is_no_load(a, b);
}

#[test]
fn known_bug_w46_a_whole_copy_is_no_load_for_a_program_that_holds_an_older_version() {
    let (_studio, a, b) = Studio::pair();
    assert_eq!(conflicts_after_sendfile(a, b, MIB), ["f"], "Bob's save was replaced");
}

#[test]
fn w46_a_backup_by_sendfile_lets_no_stale_save_through() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (here, there) = (a.mount.display(), b.mount.display());
    a.shell(&format!(
        r#"python3 -c "import os, shutil
open('p/f').read(); os.system('echo bob >> {there}/p/f; {RUSHES} sync {there}; {RUSHES} sync {here}')
shutil.copyfile('p/f', 'p/f.bak'); open('p/f', 'w').write('stale')""#
    ));
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["f"], "Bob's save was replaced");
}

#[test]
fn w69_nor_does_one_by_copy_file_range() {
    let (_studio, a, b) = behind(&["p/copied", "p/held", "p/reloaded", "p/reread"]);
    let copy = |mut from: File, to: &str| {
        let copied = std::io::copy(&mut from, &mut File::create(a.path(to)).unwrap());
        assert_eq!(copied.unwrap(), PAGES as u64);
    };
    copy(File::open(a.path("p/copied")).unwrap(), "p/one");
    copy(File::options().read(true).write(true).open(a.path("p/held")).unwrap(), "p/two");
    copy(File::open(a.path("p/reloaded")).unwrap(), "p/three");
    a.read("p/reloaded");
    let reread = File::open(a.path("p/reread")).unwrap();
    copy(reread.try_clone().unwrap(), "p/four");
    reread.read_exact_at(&mut version(0), 0).unwrap();
    ["p/copied", "p/held", "p/reloaded", "p/reread"].iter().for_each(|it| a.write(it, "ann"));
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["copied", "held"]);
}

#[test]
fn w69_a_program_may_move_deliveries_away_by_copying() {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(b.path("p")).unwrap();
    for round in 0..3 {
        studio.program().save(b.path("p/f"), version(b'0' + round), SaveStyle::Truncate).unwrap();
        sync(&b, &a);
        fs::copy(a.path("p/f"), a.path(format!("p/take{round}"))).unwrap();
        fs::remove_file(a.path("p/f")).unwrap();
        sync(&a, &b);
    }
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(b.status()["notices"], json!([]));
}

fn assert_short_sendfile_is_no_load(a: Workstation, b: Workstation) {
    assert_eq!(conflicts_after_sendfile(a, b, 100), ["f"], "Bob's save was replaced");
}

#[test]
fn w46_only_what_a_call_is_sure_to_deliver_counts_towards_a_load() {
    let (_studio, a, b) = Studio::pair();
    assert_parts_are_no_load(a, b);
}

#[test]
fn w46_and_nothing_is_sure_to_a_mount_that_may_not_see_which_call_a_thread_is_in() {
    let (_program, _studio, a, b) = with_preloaded(include_str!("support/yama.c"));
    assert_parts_are_no_load(a, b);
}

/// A program that has loaded each file takes under half of Bob's version, and saves.
fn assert_parts_are_no_load(a: Workstation, b: Workstation) {
    let cases = [
        ("and-more", 4000, "os.sendfile(null, file, 3900, 1 << 24); os.read(zero, 3904)"),
        ("end", 4000, "os.sendfile(null, file, 3900, 1 << 24)"),
        ("headers", 60_000, "[os.sendfile(null, file, at, 100) for at in (0, 5000)]"),
        ("limit", 24_000, "os.sendfile(small, file, 0, 1 << 24)"),
        ("pipe", 200_000, "os.sendfile(os.pipe()[1], file, 0, 1 << 24)"),
        ("seek", 4000, "os.lseek(file, 3900, 0); os.sendfile(null, file, None, 1 << 24)"),
        ("splice", 200_000, "os.splice(file, os.pipe()[1], 1 << 24)"),
        ("strides", 2_000_000, "[os.sendfile(null, file, at << 14, 100) for at in range(120)]"),
        ("tenths", 200_000, "[os.sendfile(null, file, at * 20000, 20000) for at in range(3)]"),
    ];
    let mut takes = String::new();
    for (name, bytes, take) in cases {
        b.shell(&format!("mkdir -p p; head -c {bytes} /dev/zero > p/{name}"));
        takes += &format!("file = os.open('p/{name}', os.O_RDONLY); {take}; os.close(file)\n");
    }
    sync(&b, &a);
    let bob_saves = format!(
        "cd {}; echo bob | tee -a p/* > /dev/null; {RUSHES} sync .; {RUSHES} sync {}",
        b.mount.display(),
        a.mount.display()
    );
    a.shell(&format!(
        r#"python3 -c "import glob, os, resource
paths, null = glob.glob('p/*'), os.open('/dev/null', os.O_WRONLY)
for it in paths: open(it).read()
os.system('{bob_saves}')
zero, small = os.open('/dev/zero', os.O_RDONLY), os.memfd_create('small'); resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
{takes}for it in paths: open(it, 'w').write('stale')""#
    ));
    converge(&a, &b);
    assert_eq!(conflicted(&b), cases.map(|it| it.0), "Bob's save was replaced");
}

/// A program that has loaded a small file asks for `len` bytes of Bob's version, and saves.
fn conflicts_after_sendfile(a: Workstation, b: Workstation, len: u64) -> Vec<String> {
    b.shell("mkdir p; seq 1000 > p/f");
    sync(&b, &a);
    let bob_saves = format!(
        "cd {}; echo bob >> p/f; {RUSHES} sync .; {RUSHES} sync {}",
        b.mount.display(),
        a.mount.display()
    );
    a.shell(&format!(
        r#"python3 -c "import os
open('p/f').read(); os.system('{bob_saves}')
os.sendfile(os.open('/dev/null', os.O_WRONLY), os.open('p/f', os.O_RDONLY), 0, {len})
open('p/f', 'w').write('stale')""#
    ));
    converge(&a, &b);
    conflicted(&b)
}

#[test]
fn o160_on_an_old_kernel_a_mapping_to_write_is_no_load_and_a_read_is_one() {
    let (_program, studio, a, b) = on_an_old_kernel();
    let (_studio, a, b) = behind_in((studio, a, b), &["p/mapped", "p/read"]);
    for name in ["p/mapped", "p/read"] {
        let file = File::options().read(true).write(true).open(a.path(name)).unwrap();
        if name == "p/read" {
            file.read_exact_at(&mut version(0), 0).unwrap();
        }
        Mapping::writable(&file, PAGES).store(0, &version(b'a'));
        file.sync_all().unwrap();
    }
    converge(&a, &b);
    assert_eq!(conflicted(&b), ["mapped"]);
}
