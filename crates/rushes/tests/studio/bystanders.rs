//! What another program does here, or a rename that the hub refuses, costs nobody a save.

use libc::{O_CREAT, O_TRUNC, O_WRONLY};

use crate::support::*;

const REPLACE: i32 = O_WRONLY | O_CREAT | O_TRUNC;

/// Bob takes the name `p/old` while Ann is offline, and she then gives it to `p/d`.
fn lose_a_folders_rename(studio: &Studio, a: &Workstation, b: &Workstation) {
    share(a, b, ["p/d/f"]);
    assert_eq!(a.text("p/d/f"), "v1");
    studio.go_offline(a);
    b.write("p/old/f", "bob");
    b.sync();
    a.shell("mv p/d p/old");
}

#[test]
fn r2_an_outdated_program_gains_no_base_from_one_that_joins_its_draft() {
    let (studio, a, b) = Studio::pair();
    let (path, mut outdated, mut current) = (a.path("p/f"), studio.program(), studio.program());
    share(&a, &b, ["p/f"]);
    outdated.read(&path).unwrap();
    b.write("p/f", "bob");
    sync(&b, &a);
    current.read(&path).unwrap();
    a.shell("mv p/f p/f~");
    a.sync();

    let first = outdated.open(&path, REPLACE).unwrap();
    let second = current.open(&path, REPLACE).unwrap();
    current.write(second, "new").unwrap();
    current.close(second).unwrap();
    outdated.write(first, "outdated").unwrap();
    outdated.close(first).unwrap();
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["outdated"]);
}

#[test]
fn a_save_that_only_looks_temporary_reaches_history_if_another_program_deletes_it() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    a.write("p/mix.temp.wav", "mix");
    a.shell("rm p/mix.temp.wav");
    a.sync();
    assert_eq!(story(&a, "p/mix.temp.wav"), ["mix", "deleted"]);
}

#[test]
fn s4_half_a_new_file_does_not_replace_content_whose_removal_came_to_nothing() {
    let (studio, a, b) = Studio::pair();
    lose_a_folders_rename(&studio, &a, &b);
    a.shell("mkdir p/d");
    let mut program = studio.program();
    let file = program.open(a.path("p/d/f"), REPLACE).unwrap();
    program.write(file, "half").unwrap();
    program.kill().unwrap();
    studio.go_online(&a);
    converge(&a, &b);
    assert_eq!([a.text("p/d/f"), b.text("p/d/f")], ["v1"; 2]);
    assert_eq!(b.history("p/d/f").len(), 1);
    // The new folder has a spare name, as the old one never left.
    assert_eq!(b.text("p/d (user-soho-1)/f"), "half");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn c15_c22_a_save_at_the_path_that_a_folder_was_refused_conflicts_there() {
    let (studio, a, b) = Studio::pair();
    lose_a_folders_rename(&studio, &a, &b);
    studio.go_online(&a);
    converge(&a, &b);
    a.write("p/old/f", "ann");
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/old/f", "bob", &["ann"]);
}

#[test]
fn o31_a_program_killed_between_the_steps_of_a_save_leaves_the_last_save() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/killed", "p/stopped", "p/done", "p/archived", "p/last", "p/deleted"]);
    let run = |steps: &str| {
        let back_up = "def back_up(f): open(f).read(); os.rename(f, f + '.bak')";
        a.shell(&format!("cd p; python3 -c \"import os\n{back_up}\n{steps}\" || true"));
    };
    run("back_up('killed'); os.kill(os.getpid(), 9)");
    run("back_up('stopped'); os.kill(os.getpid(), 15)");
    run("back_up('done')");
    run("back_up('archived'); back_up('last'); os.kill(os.getpid(), 9)");
    run("open('deleted').read(); os.unlink('deleted'); os.kill(os.getpid(), 9)");
    let kept = ["p/killed", "p/stopped", "p/last"];
    wait_until("no file is missing", || kept.iter().all(|name| a.path(name).exists()));
    converge(&a, &b);
    for name in kept {
        assert!(b.path(name).exists(), "{name} is missing");
        assert_eq!([a.text(name), b.text(format!("{name}.bak"))], ["v1"; 2]);
        assert_eq!(story(&b, name), ["v1"]);
    }
    for name in ["p/done", "p/archived", "p/deleted"] {
        assert!(!b.path(name).exists(), "{name} is back");
    }
}

#[test]
fn y36_so_do_a_hundred_that_are_killed_together() {
    let (_studio, a, b) = Studio::pair();
    let names = Vec::from_iter((0..100).map(|it| format!("p/shot{it}x.nk")));
    share(&a, &b, &names);
    // Each says whether it is dying well within the wait for its next step.
    let script = "import os, sys, time
(ready, sign), (go, opener) = os.pipe(), os.pipe()
for name in sys.argv[1:]:
    if os.fork() == 0:
        open(name).read(), os.write(sign, b'.'), os.read(go, 1)
        began = time.monotonic()
        os.rename(name, name + '~'), time.sleep(0.5)
        if time.monotonic() < began + 1: os.write(1, name.encode() + b' ')
        os.kill(os.getpid(), 9)
for _ in sys.argv[1:]: os.read(ready, 1)
os.write(opener, bytes(100))
for _ in sys.argv[1:]: os.wait()";
    let killed = a.shell(&format!("python3 -c \"{script}\" {}", names.join(" ")));
    let are_there = |desk: &Workstation| killed.split_whitespace().all(|it| desk.path(it).exists());
    wait_until("no file is missing", || are_there(&a));
    converge(&a, &b);
    assert!(are_there(&b));
}

#[test]
fn o31_a_mount_that_is_slow_to_see_the_kill_still_leaves_the_last_save() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/shot.blend"]);
    let mount = studio.node(&a.name).unwrap().pid.unwrap();
    let steps = format!(
        "import os, signal; f = '{}'; open(f).read(); os.rename(f, f + '1'); \
         os.kill({mount}, signal.SIGSTOP); os.kill(os.getpid(), signal.SIGKILL)",
        a.path("p/shot.blend").display()
    );
    // Longer than a first step waits for a refill.
    a.shell(&format!("cd /; python3 -c \"{steps}\" || sleep 3; kill -CONT {mount}"));
    wait_until("the file is back", || a.path("p/shot.blend").exists());
    converge(&a, &b);
    assert_eq!(story(&b, "p/shot.blend"), ["v1"]);
}
