//! Lock files, `flock` and `fcntl` between workstations.

use std::fs::{self, File};
use std::io::{self, Write};
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};

use crate::support::*;
use crate::writers::heir;

/// A write lock on one byte, owned by the open file, so that one process can play several.
fn lock_byte(file: &File, offset: i64) -> io::Result<()> {
    let (l_type, l_whence) = (libc::F_WRLCK as i16, libc::SEEK_SET as i16);
    let lock = libc::flock { l_type, l_whence, l_start: offset, l_len: 1, l_pid: 0 };
    Ok(fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).map(drop)?)
}

fn open(workstation: &Workstation, file: &str) -> File {
    File::options().read(true).write(true).open(workstation.path(file)).unwrap()
}

#[test]
fn l8_exactly_one_of_two_workstations_creates_a_lock_file() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/bin.avb"]);
    for round in 0..30 {
        let name = format!("p/{round}.{}", ["lck", "prlock", "lock"][round % 3]);
        let start = std::sync::Barrier::new(2);
        let take = |workstation: &Workstation| {
            start.wait();
            File::create_new(workstation.path(&name)).map_err(|error| error.kind()).map(drop)
        };
        let outcomes = std::thread::scope(|scope| {
            [&a, &b].map(|it| scope.spawn(|| take(it))).map(|thread| thread.join().unwrap())
        });
        assert!(outcomes.contains(&Ok(())), "{name}: {outcomes:?}");
        assert!(outcomes.contains(&Err(io::ErrorKind::AlreadyExists)), "{name}: {outcomes:?}");
    }
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn l8_a_lock_file_goes_only_after_the_saves_that_it_protected() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    let locks = || by_style("p").map(|(style, file)| (style, format!("{file}.lck"), file));
    locks().for_each(|(_, lock, _)| a.write(lock, "ann"));
    sync(&a, &b);
    studio.keep_offices_from("store-1").unwrap();
    for (style, lock, file) in locks() {
        style.save(&a.path(file), b"ann's cut").unwrap();
        fs::remove_file(a.path(lock)).unwrap();
    }
    // Longer than any removal waits for a save to claim it.
    std::thread::sleep(Duration::from_secs(3));
    b.sync();
    locks()
        .for_each(|(_, lock, _)| assert_eq!(errno(File::create_new(b.path(lock))), libc::EEXIST));
    studio.mend_link("store-1").unwrap();
    for (_, lock, file) in locks() {
        wait_until("B gets the lock", || File::create_new(b.path(&lock)).is_ok());
        assert_eq!(b.text(file), "ann's cut");
    }
}

#[test]
fn l8_a_counter_guarded_by_a_lock_file_loses_no_increment() {
    count_together("until (set -C; : > p/n.lock) 2>/dev/null; do :; done; add; rm p/n.lock");
}

#[test]
fn l9_a_counter_guarded_by_flock_loses_no_increment() {
    count_together("(flock 9; add) 9< p/guard");
}

#[test]
fn l9_the_usual_idiom_which_truncates_its_guard_makes_no_conflict() {
    count_together("(flock 9; add) 9> p/guard");
}

/// Runs `step`, which must call `add` under a lock, many times on both workstations at once.
fn count_together(step: &str) {
    const STEPS: usize = 25;
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; echo 0 > p/n; touch p/guard");
    sync(&a, &b);
    assert_eq!(b.text("p/n"), "0\n");
    // A workstation that asks again at once keeps the lock, so every other step leaves a gap.
    let script = format!(
        "add() {{ n=$(cat p/n); echo $((n + 1)) > p/n; }}
         for i in $(seq {STEPS}); do {step}; (( i % 2 )) || sleep 0.03; done"
    );
    std::thread::scope(|scope| {
        [&a, &b].iter().for_each(|it| drop(scope.spawn(|| it.shell(&script))))
    });
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(b.text("p/n").trim(), (2 * STEPS).to_string());
}

#[test]
fn l9_between_machines_a_lock_covers_the_file_and_within_one_its_bytes() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (first, second, elsewhere) = (open(&a, "p/f"), open(&a, "p/f"), open(&b, "p/f"));
    lock_byte(&first, 0).unwrap();
    assert_eq!(errno(lock_byte(&second, 0)), libc::EAGAIN);
    lock_byte(&second, 1).unwrap();
    assert_eq!(errno(lock_byte(&elsewhere, 2)), libc::EAGAIN);
    drop(first);
    a.sync();
    assert_eq!(errno(lock_byte(&elsewhere, 2)), libc::EAGAIN);
    drop(second);
    wait_until("B gets the lock", || lock_byte(&elsewhere, 2).is_ok());
}

#[test]
fn l9_a_lock_passes_on_after_the_saves_in_its_folder_and_not_to_an_old_handle() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/db", "p/beside"]);
    let (mut ann, mut bob) = (studio.program(), studio.program());
    let anns = ann.open(a.path("p/db"), libc::O_RDWR).unwrap();
    let old = bob.open(b.path("p/db"), libc::O_RDWR).unwrap();
    ann.try_lock(anns).unwrap();
    ann.write(anns, "v2").unwrap();
    ann.sync(anns).unwrap();
    a.sync();
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/beside", "v2, and different");
    ann.unlock(anns).unwrap();
    b.sync();
    assert_eq!(errno(bob.try_lock(old)), libc::ESTALE);
    let new = bob.open(b.path("p/db"), libc::O_RDWR).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(errno(bob.try_lock(new)), libc::EAGAIN);
    studio.mend_link("store-1").unwrap();
    wait_until("B gets the lock", || bob.try_lock(new).is_ok());
    assert_eq!(b.text("p/beside"), "v2, and different");
}

#[test]
fn l9_open_lock_append_loses_no_line() {
    const LINES: usize = 20;
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; echo start > p/log");
    sync(&a, &b);
    let append = |workstation: &Workstation, line: usize| {
        let mut log = File::options().append(true).open(workstation.path("p/log")).unwrap();
        log.lock().unwrap();
        log.write_all(format!("{line}\n").as_bytes()).unwrap();
    };
    // In turn, each just after the other's save, and then two on each workstation at once.
    (0..LINES).for_each(|line| append([&a, &b][line % 2], line));
    std::thread::scope(|scope| {
        for (index, it) in [&a, &b, &a, &b].into_iter().enumerate() {
            scope.spawn(move || (0..LINES).for_each(|line| append(it, (index + 1) * LINES + line)));
        }
    });
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    let text = a.text("p/log");
    let mut lines: Vec<usize> = text.lines().skip(1).map(|line| line.parse().unwrap()).collect();
    lines.sort();
    assert_eq!(lines, Vec::from_iter(0..5 * LINES));
}

#[test]
fn l9_only_an_appending_handle_that_has_seen_and_written_nothing_moves_to_the_newest_version() {
    let (_studio, a, b) = Studio::pair();
    let files = ["p/fresh", "p/readable", "p/shared", "p/written"];
    share(&a, &b, files);
    let appender = |file, read| File::options().append(true).read(read).open(b.path(file)).unwrap();
    let [mut fresh, readable, shared, mut written] = files.map(|it| appender(it, it == files[1]));
    let _reader = appender("p/shared", true);
    written.write_all(b" and more").unwrap();
    let newest = random_bytes(1, 3 * MIB);
    files.iter().for_each(|file| a.write(file, &newest));
    sync(&a, &b);
    for stale in [readable, shared, written] {
        assert_eq!(errno(stale.lock()), libc::ESTALE);
    }
    fresh.lock().unwrap();
    assert_eq!(fresh.metadata().unwrap().len(), 3 * MIB);
    fresh.write_all(b"end").unwrap();
    drop(fresh);
    sync(&b, &a);
    for workstation in [&a, &b] {
        assert!(workstation.read("p/fresh") == [&newest[..], b"end"].concat());
    }
}

#[test]
fn w54_an_appender_is_not_kept_from_the_newest_version_by_a_handle_that_has_been_closed() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/log"]);
    let mut log = File::options().append(true).open(b.path("p/log")).unwrap();
    // The job stands for a kernel that is slow to report the release.
    let mut job = heir(&open(&b, "p/log"), "sleep 0.1");
    a.write("p/log", "ann");
    sync(&a, &b);
    drop(job.stdin.take());
    log.lock().unwrap();
    log.write_all(b" bob").unwrap();
    drop(log);
    job.wait().unwrap();
    sync(&b, &a);
    assert_eq!(a.text("p/log"), "ann bob");
}

#[test]
fn l9_a_live_machine_keeps_its_lock_and_a_dead_ones_lapses() {
    let studio = Studio::with_offices(&[("soho", 3)]);
    let [live, dead, b] = [1, 2, 3].map(|n| studio.workstation(&format!("soho-{n}")));
    share(&b, &live, ["p/kept", "p/lapses"]);
    dead.sync();
    let _holders = [(&live, "p/kept"), (&dead, "p/lapses")].map(|(workstation, file)| {
        let mut holder = studio.program();
        let handle = holder.open(workstation.path(file), libc::O_RDONLY).unwrap();
        holder.try_lock(handle).unwrap();
        holder
    });
    studio.kill(&[&dead.name]).unwrap();
    let (kept, lapses) = (open(&b, "p/kept"), open(&b, "p/lapses"));
    assert_eq!(errno(lock_byte(&lapses, 0)), libc::EAGAIN);
    wait_until("the lock lapses", || lock_byte(&lapses, 0).is_ok());
    assert_eq!(errno(lock_byte(&kept, 0)), libc::EAGAIN);
}

#[test]
fn l9_offline_locks_are_local_and_the_base_check_catches_the_rest() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    studio.go_offline(&a);
    for (workstation, who) in [(&b, "bob"), (&a, "ann")] {
        let mut program = studio.program();
        let handle = program.open(workstation.path("p/f"), libc::O_RDWR).unwrap();
        program.try_lock(handle).unwrap();
        assert!(open(workstation, "p/f").try_lock().is_err());
        program.write(handle, who).unwrap();
        program.close(handle).unwrap();
    }
    b.sync();
    studio.go_online(&a);
    converge(&a, &b);
    assert_conflict(&[&a, &b], "p/f", "bob", &["ann"]);
}

#[test]
fn l9_two_holders_of_a_shared_flock_can_both_wait_to_make_it_exclusive() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    for pair in [[&a, &a], [&a, &b]] {
        let files = pair.map(|workstation| File::open(workstation.path("p/f")).unwrap());
        files.iter().for_each(|file| file.lock_shared().unwrap());
        let upgrades = files.map(|file| std::thread::spawn(move || file.lock().unwrap()));
        wait_until("each has had the lock", || upgrades.iter().all(|it| it.is_finished()));
        upgrades.into_iter().for_each(|upgrade| upgrade.join().unwrap());
    }
}

#[test]
fn l9_a_program_whose_lock_waits_for_the_store_can_be_ended() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    studio.keep_offices_from("store-1").unwrap();
    // The last release waits for the saves before it, and the next lock for the file's own.
    a.shell("flock p/f sh -c 'echo one > p/saved'; echo two > p/f.lock; mv p/f.lock p/g; sleep 3");
    assert_eq!(b.shell("flock -w 0.5 p/f true || echo $?"), "1\n");
    assert_eq!(a.shell("flock -w 0.5 p/saved true || echo $?"), "1\n");
    for waits in ["flock p/saved true", "flock -n p/saved true", "touch p/f.lock"] {
        assert_eq!(a.shell(&format!("timeout 0.5 {waits} || echo $?")), "124\n", "{waits}");
    }
    studio.mend_link("store-1").unwrap();
    converge(&a, &b);
    assert_eq!(b.shell("flock -w 10 p/f cat p/saved"), "one\n");
}

#[test]
fn l9_a_reader_can_lock_a_file_whose_last_writer_has_only_just_closed() {
    let (_studio, a, b) = Studio::pair();
    let files = Vec::from_iter((0..8).map(|number| format!("p/{number}")));
    share(&a, &b, &files);
    let lock_in_turn = |file: &String| {
        for _ in 0..500 {
            lock_byte(&open(&a, file), 0).unwrap();
            File::open(a.path(file)).unwrap().lock_shared().unwrap();
        }
    };
    std::thread::scope(|scope| {
        files.iter().for_each(|file| _ = scope.spawn(|| lock_in_turn(file)))
    });
}

#[test]
#[should_panic(expected = "its lock was refused")]
fn known_bug_w54_nor_by_one_that_is_open_to_update() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/log"]);
    let log = File::options().append(true).open(b.path("p/log")).unwrap();
    let _updater = open(&b, "p/log");
    a.write("p/log", "ann");
    sync(&a, &b);
    assert!(log.lock().is_ok(), "its lock was refused");
}

#[test]
fn w45_a_new_file_that_is_written_and_then_locked_keeps_a_colleague_out_at_once() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/other"]);
    let mut ann = File::create(a.path("p/pid")).unwrap();
    ann.write_all(b"ann").unwrap();
    ann.lock().unwrap();
    assert!(File::create(b.path("p/pid")).unwrap().try_lock().is_err(), "both hold its lock");
    assert_eq!(a.text("p/pid"), "ann");
    drop(ann);
    converge(&a, &b);
    assert_eq!(b.text("p/pid"), "ann");
}
