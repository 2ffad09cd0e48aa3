//! Programs outlive their mount's process, whether it crashes or is restarted.

mod unnoticed;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use crate::old_kernels::on_an_old_kernel;
use crate::support::*;

fn pid_of(studio: &Studio, desk: &Workstation) -> Option<u32> {
    studio.node(&desk.name).unwrap().pid
}

fn restart(studio: &Studio, desk: &Workstation) {
    let before = pid_of(studio, desk);
    desk.rushes(&["restart"]);
    wait_until("lab.json has the new process", || pid_of(studio, desk) != before);
}

fn crash(studio: &Studio, desk: &Workstation) {
    studio.crash(&[&desk.name]).unwrap();
}

fn piece(file: &File, mebibyte: u64) -> Vec<u8> {
    let mut bytes = vec![0; MIB as usize];
    file.read_exact_at(&mut bytes, mebibyte * MIB).unwrap();
    bytes
}

#[test]
fn readers_keep_the_versions_that_they_opened_and_paths_lead_to_new_ones() {
    let (studio, a, b) = Studio::pair();
    let (reel, library) = (random_bytes(1, 4 * MIB), random_bytes(2, MIB / 2));
    b.write("p/reel", &reel);
    b.write("p/library", &library);
    b.write("p/seen", "one");
    sync(&b, &a);
    a.shell("cd p; echo mine > scratch; mv scratch own");
    let [player, mapped, own] =
        ["p/reel", "p/library", "p/own"].map(|it| File::open(a.path(it)).unwrap());
    let mapping = Mapping::new(&mapped, library.len());
    assert_eq!(a.text("p/seen"), "one");
    a.sync();

    for (round, hand_over) in [crash, restart, crash].into_iter().enumerate() {
        let newer = random_bytes(10 + round as u64, 4 * MIB);
        hand_over(&studio, &a);
        for name in ["p/reel", "p/library", "p/seen"] {
            b.write(name, &newer);
        }
        sync(&b, &a);
        assert_eq!(fs::metadata(a.path("p/seen")).unwrap().len(), 4 * MIB);
        assert!(a.read("p/reel") == newer && a.read("p/library") == newer);
        assert!(piece(&player, round as u64) == reel[round * MIB as usize..][..MIB as usize]);
        assert_eq!(mapped.metadata().unwrap().len(), MIB / 2);
    }
    assert!(mapping.bytes() == library);
    assert_eq!(std::io::read_to_string(own).unwrap(), "mine\n");
}

#[test]
fn working_folders_listings_and_watches_carry_on() {
    let (studio, a, b) = Studio::pair();
    b.shell(
        "mkdir -p p/shots/many; cd p/shots; echo v1 > f; cd many; seq -f %0250g 300 | xargs touch",
    );
    sync(&b, &a);
    let folder = a.json(&["snapshot", "p/shots", "--name", "then"])["folder"].clone();
    let script = "while read -r line; do eval \"$line\" 2>&1; done";
    let mut shells = [a.path("p/shots"), folder.as_str().unwrap().into()].map(|folder| {
        let mut shell = Command::new("bash");
        shell.args(["-c", script]).current_dir(folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        shell.spawn().unwrap()
    });
    let mut ask = |shell: usize, line: &str| {
        let (shell, mut answer) = (&mut shells[shell], String::new());
        writeln!(shell.stdin.as_mut().unwrap(), "{line}").unwrap();
        BufReader::new(shell.stdout.as_mut().unwrap()).read_line(&mut answer).unwrap();
        answer
    };
    let watcher = Watcher::inotifywait(&a.mount, &["p/shots"]);
    let mut listing =
        fs::read_dir(a.path("p/shots/many")).unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(listing.by_ref().take(10));

    crash(&studio, &a);
    names.extend(listing.by_ref().take(150));
    restart(&studio, &a);
    names.extend(listing);
    assert!(
        names.iter().map(|it| it.to_str().unwrap()).eq((1..=300).map(|it| format!("{it:0250}")))
    );
    assert_eq!(ask(0, "/bin/pwd -P").trim(), a.path("p/shots").to_str().unwrap());
    assert_eq!([ask(0, "echo v2 >> f; tail -1 f"), ask(1, "cat f")], ["v2\n", "v1\n"]);
    b.write("p/shots/new", "theirs");
    watcher.until("new");
    for mut shell in shells {
        drop(shell.stdin.take());
        shell.wait().unwrap();
    }
}

#[test]
fn a_lock_has_no_second_holder_here_or_elsewhere() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/bin", "p/log"]);
    a.shell("cd p; cat bin > scratch; echo more >> scratch; mv scratch bin");
    sync(&a, &b);
    let mut holder = studio.program();
    let is_free =
        |desk: &Workstation, name| File::open(desk.path(name)).unwrap().try_lock().is_ok();
    let reader = holder.open(a.path("p/bin"), libc::O_RDONLY).unwrap();
    holder.try_lock(reader).unwrap();
    restart(&studio, &a);
    let writer = holder.open(a.path("p/log"), libc::O_RDWR).unwrap();
    holder.try_lock(writer).unwrap();
    let mut next = studio.program();
    let nexts = next.open(a.path("p/log"), libc::O_WRONLY | libc::O_APPEND).unwrap();
    crash(&studio, &a);
    assert_eq!(errno(next.try_lock(nexts)), libc::EAGAIN);

    for name in ["p/bin", "p/log"] {
        assert_eq!([is_free(&a, name), is_free(&b, name)], [false; 2], "{name}");
    }
    a.sync();
    assert_eq!(holder.read_at(reader, 0, 2).unwrap(), b"v1");
    holder.unlock(reader).unwrap();
    assert_eq!(errno(holder.close(writer)), libc::EIO);
    wait_until("the next has the lock", || next.try_lock(nexts).is_ok());
    assert!(!is_free(&b, "p/log"));
    drop(next);
    // Well within the lease, which would free them in any case.
    b.shell("flock -w 15 p/bin true; flock -w 15 p/log true");
}

#[test]
fn w124_stores_through_a_mapping_that_a_crash_has_ended_are_kept_and_the_next_gives_sigbus() {
    store_across_a_crash(0);
}

#[test]
fn z86_so_are_those_that_a_third_crash_has_ended() {
    store_across_a_crash(2);
}

fn store_across_a_crash(earlier_crashes: usize) {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/plate"]);
    (0..earlier_crashes).for_each(|_| crash(&studio, &a));
    // Linux may drop a page that is not locked, and the store would then give SIGBUS anyway.
    let script = "import ctypes, mmap; f = open('p/plate', 'r+b'); m = mmap.mmap(f.fileno(), 2); \
                  assert ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(m)), 2) == 0; \
                  m[:] = b'v2'; print(flush=True); input(); m[:] = b'v3'";
    let mut editor = Command::new("python3");
    editor.args(["-c", script]).current_dir(&a.mount).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut editor = editor.spawn().unwrap();
    BufReader::new(editor.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    crash(&studio, &a);
    wait_until("its stores are kept", || a.history("p/plate").len() > 1);
    writeln!(editor.stdin.as_mut().unwrap()).unwrap();
    assert_eq!(editor.wait().unwrap().signal(), Some(libc::SIGBUS));
    sync(&a, &b);
    assert!(story(&b, "p/plate").iter().any(|it| it.ends_with("v2")));
    assert!(a.status()["notices"].to_string().contains("mapping"));
    assert_eq!(a.text("p/plate"), "v1");
}

#[test]
fn y25_a_crash_marks_only_what_it_has_cut_short_and_only_a_rewrite_clears_that() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (a, mut program) = (studio.workstation("soho-1"), studio.program());
    a.shell("for f in idle late bound first second; do echo whole > $f; done");
    let bound =
        File::options().read(true).custom_flags(libc::O_PATH).open(a.path("bound")).unwrap();
    let [idle, late] = ["idle", "late"].map(|it| program.open(a.path(it), libc::O_RDWR).unwrap());
    let begun = program.open(a.path("begun"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    program.sync(begun).unwrap();
    crash(&studio, &a);
    assert_eq!(errno(program.write(late, "lost")), libc::EIO);
    [idle, late, begun].into_iter().for_each(|it| drop(program.close(it)));
    a.shell("echo end >> begun");
    for cut_short in ["late", "begun"] {
        assert_eq!(errno(fs::rename(a.path(cut_short), a.path("first"))), libc::EIO);
    }
    fs::rename(a.path("idle"), a.path("second")).unwrap();
    // Y23: no path leads the kernel back to it.
    assert_eq!(fs::read(format!("/proc/self/fd/{}", bound.as_raw_fd())).unwrap(), b"whole\n");
}

#[test]
fn a_crash_fails_each_writer_and_its_half_replaces_nothing() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/cut", "p/comp"]);
    let mut program = studio.program();
    program.read(a.path("p/cut")).unwrap();
    let in_place = program.open(a.path("p/cut"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    let beside = program.open(a.path("p/next"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    program.write(beside, "first half").unwrap();
    program.sync(beside).unwrap();
    program.write(in_place, "half").unwrap();
    crash(&studio, &a);

    for file in [in_place, beside] {
        let results = [program.write(file, "rest"), program.sync(file), program.close(file)];
        assert_eq!(results.map(errno), [libc::EIO; 3]);
    }
    restart(&studio, &a);
    assert_eq!(errno(program.rename(a.path("p/next"), a.path("p/comp"))), libc::EIO);
    program.rename(a.path("p/comp"), a.path("p/comp1")).unwrap();
    assert_eq!(errno(program.rename(a.path("p/next"), a.path("p/comp"))), libc::EIO);
    program.rename(a.path("p/comp1"), a.path("p/comp")).unwrap();
    sync(&a, &b);
    assert_eq!([b.text("p/cut"), b.text("p/comp")], ["v1", "v1"]);
    a.shell("cd p; cat comp; echo whole > next; mv next comp");
    sync(&a, &b);
    assert_eq!(b.text("p/comp"), "whole\n");
}

#[test]
fn w118_a_redirection_outlasts_a_crash_after_its_command_has_closed_it() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/out"]);
    let mut shell = Command::new("bash");
    shell.args(["-c", "{ /bin/echo new; echo >&2; read; } > p/out"]).current_dir(&a.mount);
    let mut shell = shell.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(shell.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    crash(&studio, &a);
    writeln!(shell.stdin.as_mut().unwrap()).unwrap();
    let has_failed = !shell.wait().unwrap().success();
    sync(&a, &b);
    let story = story(&b, "p/out");
    assert!(has_failed || story == ["v1", "new\n"] || story == ["v1", "side:new\n"], "{story:?}");
}

#[test]
fn half_written_files_outlast_restarts_on_their_original_bases() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/cut", "p/comp", "p/log"]);
    a.shell("cd p; cat log > scratch; echo -n + >> scratch; mv scratch log");
    sync(&a, &b);
    let (mut program, render) = (studio.program(), random_bytes(1, 3 * MIB));
    let [cut, comp] = ["p/cut", "p/comp"].map(|name| {
        program.read(a.path(name)).unwrap();
        program.open(a.path(name), libc::O_WRONLY | libc::O_TRUNC).unwrap()
    });
    let log = program.open(a.path("p/log"), libc::O_WRONLY | libc::O_APPEND).unwrap();
    let new = program.open(a.path("p/new"), libc::O_RDWR | libc::O_CREAT).unwrap();
    program.try_lock(log).unwrap();
    let follower = File::open(a.path("p/new")).unwrap();
    for (nth, part) in render.chunks(MIB as usize).enumerate() {
        if nth > 0 {
            restart(&studio, &a);
        }
        [cut, comp, log].into_iter().for_each(|it| program.write(it, nth.to_string()).unwrap());
        program.write(new, part).unwrap();
    }
    sync(&a, &b);
    assert_eq!([a.text("p/cut"), b.text("p/cut"), b.text("p/log")], ["v1", "v1", "v1+"]);
    assert!(piece(&follower, 0) == program.read_at(new, 0, MIB as usize).unwrap());
    assert!(File::open(b.path("p/log")).unwrap().try_lock().is_err());
    b.write("p/comp", "theirs");
    b.sync();

    [cut, comp, log, new].into_iter().for_each(|it| program.close(it).unwrap());
    converge(&a, &b);
    assert_eq!(story(&b, "p/cut"), ["v1", "012"]);
    assert_eq!(story(&b, "p/comp"), ["v1", "theirs", "side:012"]);
    assert_eq!(story(&b, "p/log"), ["v1", "v1+", "v1+012"]);
    assert!(b.read("p/new") == render && b.history("p/new").len() == 1);
    restart(&studio, &a);
    assert!(piece(&follower, 2) == render[2 * MIB as usize..]);
}

#[test]
fn a_writer_that_has_outlasted_a_restart_still_saves_no_half() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/killed", "p/crashed"]);
    let [(killed, _), (mut crashed, file)] = ["p/killed", "p/crashed"].map(|name| {
        let mut program = studio.program();
        program.read(a.path(name)).unwrap();
        let file = program.open(a.path(name), libc::O_WRONLY | libc::O_TRUNC).unwrap();
        program.write(file, random_bytes(1, MIB)).unwrap();
        (program, file)
    });
    restart(&studio, &a);
    killed.kill().unwrap();
    crash(&studio, &a);
    assert_eq!(errno(crashed.close(file)), libc::EIO);
    sync(&a, &b);
    assert_eq!([b.text("p/killed"), b.text("p/crashed")], ["v1", "v1"]);
    assert_eq!(b.history("p/crashed").len(), 2, "the half is kept as unfinished");
}

#[test]
fn a_copy_whose_source_would_be_lost_refuses_a_restart_and_after_a_crash_replaces_nothing() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/master"]);
    studio.stop(&["store-1"]).unwrap();
    a.write("p/source", random_bytes(1, 2 * MIB));
    let mut copier = studio.program();
    copier.read(a.path("p/master")).unwrap();
    let source = copier.open(a.path("p/source"), libc::O_RDONLY).unwrap();
    let target = copier.open(a.path("p/master"), libc::O_WRONLY | libc::O_TRUNC).unwrap();
    let start = copier.read_at(source, 0, 4096).unwrap();
    copier.write(target, start).unwrap();
    a.write("p/source", "replaced");
    assert!(a.rushes_fails(&["restart"]).contains("busy"));
    crash(&studio, &a);
    assert_eq!(errno(copier.read_at(source, MIB + MIB / 2, 4096)), libc::EIO);
    copier.close(target).ok();
    studio.start(&["store-1"]).unwrap();
    sync(&a, &b);
    assert_eq!(b.text("p/master"), "v1");
}

#[test]
fn a_file_that_is_mapped_to_write_keeps_its_mount_from_restarting() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("f", "old");
    let file = File::options().read(true).write(true).open(a.path("f")).unwrap();
    let mut mapping = Mapping::writable(&file, 3);
    mapping.store(0, b"new");
    assert!(a.rushes_fails(&["restart"]).contains(&format!("({})", std::process::id())));
    drop((mapping, file));
    restart(&studio, &a);
    assert_eq!(a.text("f"), "new");
}

#[test]
fn a_restart_is_refused_if_the_new_process_could_not_start() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    let (mut file, settings) = (File::create(a.path("f")).unwrap(), a.data.join("settings.toml"));
    file.write_all(b"one ").unwrap();
    for (text, blamed) in
        [("cahce = '1GiB'", "cahce"), ("cache-folder = 'settings.toml/in'", "settings.toml/in")]
    {
        fs::write(&settings, text).unwrap();
        let complaint = a.rushes_fails(&["restart"]);
        assert!(complaint.contains("stays") && complaint.contains(blamed), "{complaint}");
    }
    fs::remove_file(&settings).unwrap();
    restart(&studio, &a);
    file.write_all(b"two").unwrap();
    file.sync_all().unwrap();
    assert_eq!(a.text("f"), "one two");
}

#[test]
fn k8_a_crash_keeps_the_last_settings_and_no_stored_attribute_asks_for_a_restart() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("f", "kept");
    let file = File::open(a.path("f")).unwrap();
    fs::write(a.data.join("settings.toml"), "cahce = '1GiB'").unwrap();
    crash(&studio, &a);
    assert_eq!(std::io::read_to_string(&file).unwrap(), "kept");
    let flags = rustix::fs::XattrFlags::empty();
    let set = rustix::fs::fsetxattr(&file, "user.rushes.restart", b"", flags);
    assert_eq!(set, Err(rustix::io::Errno::OPNOTSUPP));
}

#[test]
fn k8_the_last_program_goes_on_if_the_one_that_has_replaced_it_does_not_start() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [program, new] = ["rushes", "new"].map(|it| folder.path().join(it));
    fs::copy(RUSHES, &program).unwrap();
    let studio =
        Studio::up(&Spec { binary: Some(program.clone()), ..Studio::spec(&[("soho", 1)]) });
    let a = studio.workstation("soho-1");
    a.write("f", "kept");
    let file = File::open(a.path("f")).unwrap();
    // It still runs the lab's commands.
    let script = format!("#!/bin/sh\n[ -z \"$RUSHES_LAUNCHED\" ] && exec '{RUSHES}' \"$@\"\n");
    fs::write(&new, script).unwrap();
    fs::set_permissions(&new, fs::Permissions::from_mode(0o755)).unwrap();
    fs::rename(&new, &program).unwrap();
    crash(&studio, &a);
    assert_eq!(std::io::read_to_string(&file).unwrap(), "kept");

    // A later restart takes up the program that is there by then.
    fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(RUSHES, &program).unwrap();
    restart(&studio, &a);
    let running = fs::read_link(format!("/proc/{}/exe", pid_of(&studio, &a).unwrap())).unwrap();
    assert_eq!(running, fs::canonicalize(RUSHES).unwrap());
}

#[test]
fn z2_no_program_hangs_when_a_busy_mount_is_stopped_or_killed_with_its_launcher() {
    let (studio, a, b) = Studio::pair();
    share(&b, &a, ["p/f"]);
    // The kernel is told of each colleague's change, and that waits for the calls in its folder.
    let churn = |desk: &Workstation, own: usize, done: &AtomicUsize, is_over: &AtomicBool| {
        for nth in (0..20).cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
            let name = |of| desk.path(format!("p/{of}-{nth}.prj"));
            let new = name(own).with_extension("new");
            fs::write(&new, "x").and_then(|()| fs::rename(&new, name(own))).ok();
            (0..2).for_each(|it| drop(fs::metadata(name(it))));
            done.fetch_add(1, Ordering::Relaxed);
        }
    };
    for is_killed in [true, false] {
        let (done, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
        let ended = std::thread::scope(|scope| {
            for (own, desk) in [&b, &b, &a, &a, &a, &a].into_iter().enumerate() {
                let (done, is_over) = (&done, &is_over);
                scope.spawn(move || churn(desk, own, done, is_over));
            }
            while done.load(Ordering::Relaxed) < 120 {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            let ended = if is_killed { studio.kill(&[&a.name]) } else { studio.stop(&[&a.name]) };
            is_over.store(true, Ordering::Relaxed);
            ended
        });
        ended.unwrap();
        studio.start(&[&a.name]).unwrap();
    }
}

#[test]
fn restarts_under_load_fail_no_call() {
    let (studio, a, b) = Studio::pair();
    let reel = random_bytes(1, 4 * MIB);
    b.write("p/reel", &reel);
    sync(&b, &a);
    let is_over = AtomicBool::new(false);
    let repeat = |step: &dyn Fn(u64)| {
        (0..).take_while(|_| !is_over.load(Ordering::Relaxed)).inspect(|it| step(*it)).count()
    };
    let saves = std::thread::scope(|scope| {
        let saver = scope.spawn(|| {
            repeat(&|nth| {
                fs::create_dir(a.path(format!("p/{nth}"))).unwrap();
                fs::write(a.path(format!("p/{nth}/new")), nth.to_string()).unwrap();
                fs::rename(a.path(format!("p/{nth}/new")), a.path(format!("p/{nth}/done")))
                    .unwrap();
            })
        });
        scope.spawn(|| repeat(&|_| assert!(a.read("p/reel") == reel)));
        scope.spawn(|| repeat(&|_| assert!(names_in(a.path("p")).contains(&"reel".into()))));
        scope.spawn(|| repeat(&|nth| b.write("p/news", nth.to_string())));
        let restarts = scope.spawn(|| (0..4).for_each(|_| restart(&studio, &a))).join();
        is_over.store(true, Ordering::Relaxed);
        restarts.and(saver.join()).unwrap()
    });
    sync(&a, &b);
    (0..saves).for_each(|nth| assert_eq!(b.text(format!("p/{nth}/done")), nth.to_string()));
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn the_third_crash_in_a_minute_mounts_afresh_and_a_successor_stops_cleanly() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("f", "kept");
    let file = File::open(a.path("f")).unwrap();
    (0..2).for_each(|_| crash(&studio, &a));
    // Y24: the folder is never bare.
    let is_over = AtomicBool::new(false);
    let was_bare = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            let mut looks = std::iter::repeat_with(|| rushes_lab::studio::is_mounted(&a.mount));
            looks.by_ref().take_while(|_| !is_over.load(Ordering::Relaxed)).any(|it| !it)
        });
        let crashed = studio.crash(&[&a.name]);
        is_over.store(true, Ordering::Relaxed);
        crashed.map(|()| watcher.join().unwrap()).unwrap()
    });
    assert!(!was_bare);
    assert_eq!(errno(file.sync_all()), libc::ENOTCONN);
    assert_eq!(a.text("f"), "kept");
    restart(&studio, &a);
    studio.stop(&[&a.name]).unwrap();
    assert_eq!(names_in(&a.mount), [""; 0]);
}

#[test]
fn an_older_kernel_gets_a_fresh_mount_and_nothing_hangs() {
    let (_program, studio, a, _) = on_an_old_kernel();
    a.write("p/f", "kept");
    let file = File::open(a.path("p/f")).unwrap();
    assert!(a.rushes_fails(&["restart"]).contains("Linux 6.9"));
    crash(&studio, &a);
    assert_eq!(errno(file.sync_all()), libc::ENOTCONN);
    assert_eq!(a.text("p/f"), "kept");
}

#[test]
fn the_lab_knows_its_own_signal_whichever_thread_sees_a_launcher_end() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let (desks, is_done) = (["soho-1", "soho-2", "soho-3"], AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                studio.notice_deaths().unwrap();
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
        });
        let killed = studio.kill(&desks);
        is_done.store(true, Ordering::Relaxed);
        killed.unwrap();
    });
    assert_eq!(desks.map(|it| studio.node(it).unwrap().unsent_signals().len()), [0; 3]);
}
