//! What a lock waits for, what it must not, and whom it keeps out.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Instant;

use nix::fcntl::{AT_FDCWD, FcntlArg, RenameFlags, fcntl, renameat2};

use crate::support::*;

fn whole_file(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 }
}

#[test]
fn l9_a_lock_that_must_not_block_is_answered_while_the_store_is_away() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/unlocked"]);
    studio.keep_offices_from("store-1").unwrap();
    // The lock has yet to leave, so it is still this workstation's.
    a.shell("for i in 1 2 3; do timeout 30 flock -n p/f sh -c \"echo $i >> p/f\"; done");
    assert_eq!(b.shell("timeout 30 flock -n p/f true || echo $?"), "1\n");
    assert_eq!(
        a.shell("echo 2 > p/unlocked; timeout 30 flock -n p/unlocked true || echo $?"),
        "1\n"
    );
    studio.mend_link("store-1").unwrap();
    converge(&a, &b);
    assert_eq!(b.shell("flock -w 30 p/f cat p/f; flock -w 30 p/unlocked true"), "v11\n2\n3\n");
}

#[test]
fn l9_of_two_programs_that_wait_for_each_other_one_gets_edeadlk() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/g"]);
    let script = "import errno, fcntl, os
f, g = open('p/f', 'r+'), open('p/g', 'r+')
pipes = os.pipe(), os.pipe()
me = int(os.fork() == 0)
fcntl.lockf([f, g][me], fcntl.LOCK_EX)
os.write(pipes[me][1], b'x'), os.read(pipes[1 - me][0], 1)
try: fcntl.lockf([g, f][me], fcntl.LOCK_EX)
except OSError as error: print(errno.errorcode[error.errno], flush=True)";
    let found = a.shell(&format!("timeout 30 python3 -c \"{script}\""));
    assert!(["EDEADLK\n", "EDEADLOCK\n"].contains(&&found[..]), "{found}");
}

#[test]
fn w22_so_it_does_on_two_workstations() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/g"]);
    let script = "import errno, fcntl, os, sys, time
own, other, meeting = sys.argv[1:]
own, other, mark = open('p/' + own, 'r+'), open('p/' + other, 'r+'), meeting + '/' + own
fcntl.lockf(own, fcntl.LOCK_EX), open(mark, 'w')
while len(os.listdir(meeting)) < 2: time.sleep(0.01)
try: fcntl.lockf(other, fcntl.LOCK_EX), print('locked')
except OSError as error: print(error.errno == errno.EDEADLK)";
    let meeting = studio.scratch().join("meeting");
    std::fs::create_dir(&meeting).unwrap();
    let run = |desk: &Workstation, files| {
        desk.shell(&format!("timeout 60 python3 -c \"{script}\" {files} {}", meeting.display()))
    };
    let mut found = std::thread::scope(|scope| {
        [scope.spawn(|| run(&a, "f g")), scope.spawn(|| run(&b, "g f"))]
            .map(|it| it.join().unwrap())
    });
    found.sort();
    assert_eq!(found, ["True\n", "locked\n"]);
}

#[test]
fn w62_a_connection_that_waits_for_a_colleagues_transaction_builds_on_it() {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir -p p; sqlite3 p/db 'create table t(a)'");
    converge(&a, &b);
    let script = "import sqlite3, sys
ann, bob = (sqlite3.connect(it, timeout=0, isolation_level=None) for it in sys.argv[1:])
ann.execute('begin immediate'), ann.execute('insert into t values (zeroblob(50000))')
try: bob.execute('insert into t values (2)'), print('two holders')
except sqlite3.OperationalError: ann.execute('commit'), ann.close()
bob.execute('pragma busy_timeout = 60000'), bob.execute('insert into t values (2)')
print(bob.execute('select count(*) from t').fetchone()[0], *bob.execute('pragma integrity_check').fetchone())";
    let paths = [&a, &b].map(|it| it.path("p/db").display().to_string()).join(" ");
    assert_eq!(a.shell(&format!("python3 -c \"{script}\" {paths}")), "2 ok\n");
    converge(&b, &a);
    assert_eq!(a.shell("sqlite3 p/db 'select count(*) from t'"), "2\n");
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn l9_asking_about_a_lock_finds_a_colleagues() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let [anns, bobs] = [&a, &b].map(|it| File::open(it.path("p/f")).unwrap());
    let obstacle = |wanted| {
        let mut lock = whole_file(wanted);
        fcntl(&bobs, FcntlArg::F_GETLK(&mut lock)).unwrap();
        i32::from(lock.l_type)
    };
    let obstacles = || [libc::F_RDLCK, libc::F_WRLCK].map(obstacle);
    assert_eq!(obstacles(), [libc::F_UNLCK; 2]);
    anns.lock_shared().unwrap();
    assert_eq!(obstacles(), [libc::F_UNLCK, libc::F_RDLCK]);
    anns.lock().unwrap();
    assert_eq!(obstacles(), [libc::F_WRLCK; 2]);
    drop(anns);
    wait_until("it is free", || obstacles() == [libc::F_UNLCK; 2]);
}

#[test]
fn l9_a_file_that_has_moved_out_of_sight_cannot_be_locked_but_one_unlinked_here_can() {
    let (_studio, a, b) = Studio::pair();
    let files = ["p/moved", "p/unlinked", "p/replaced"];
    share(&a, &b, files);
    let [moved, unlinked, replaced] = files.map(|it| File::open(a.path(it)).unwrap());
    b.shell("mkdir -p p/far/away; mv p/moved p/far/away");
    a.shell("rm p/unlinked; echo v2 > p/new; mv p/new p/replaced");
    converge(&b, &a);
    assert_eq!(errno(moved.lock()), libc::ESTALE);
    unlinked.lock().unwrap();
    replaced.lock().unwrap();
}

#[test]
fn l8_exactly_one_of_two_workstations_makes_a_folder_or_a_link_with_a_locks_name() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let kinds: [fn(&Path) -> io::Result<()>; 2] =
        [|it| fs::create_dir(it), |it| symlink("pid", it)];
    for (round, make) in kinds.into_iter().cycle().take(20).enumerate() {
        let start = std::sync::Barrier::new(2);
        let take = |workstation: &Workstation| {
            start.wait();
            make(&workstation.path(format!("p/{round}.lock"))).map_err(|error| error.kind())
        };
        let outcomes = std::thread::scope(|scope| {
            [&a, &b].map(|it| scope.spawn(|| take(it))).map(|thread| thread.join().unwrap())
        });
        assert!(outcomes.contains(&Ok(())), "{round}: {outcomes:?}");
        assert!(outcomes.contains(&Err(io::ErrorKind::AlreadyExists)), "{round}: {outcomes:?}");
    }
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn l10_jobs_that_write_their_pid_into_their_lock_never_conflict() {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; echo 0 > p/count; echo 1 > p/job.lock");
    sync(&a, &b);
    let script = r#"for i in $(seq 10); do
        bash -ec 'exec 9>p/job.lock; flock 9; echo $$ >&9; n=$(cat p/count); echo $((n + 1)) > p/count'
        bash -ec 'exec 9>p/job.lock; flock -n 9 || exit 0; echo $$ >&9'
    done"#;
    std::thread::scope(|scope| {
        [&a, &b].iter().for_each(|it| drop(scope.spawn(|| it.shell(script))))
    });
    converge(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(a.text("p/count"), "20\n");
}

#[test]
fn l9_programs_that_keep_a_file_open_and_lock_it_see_each_others_writes() {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; printf 0000 > p/count");
    let script = "import fcntl, os
count = os.open('p/count', os.O_RDWR)
for _ in range(50):
    fcntl.lockf(count, fcntl.LOCK_EX)
    os.pwrite(count, b'%04d' % (int(os.pread(count, 4, 0)) + 1), 0)
    fcntl.lockf(count, fcntl.LOCK_UN)";
    a.shell(&format!("for i in 1 2 3; do python3 -c \"{script}\" & done; wait"));
    sync(&a, &b);
    assert_no_conflicts(&[&a, &b]);
    assert_eq!(b.text("p/count"), "0150");
}

#[test]
fn limit_w18_the_mount_cannot_tell_a_folder_that_is_locked_from_one_that_is_open() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let [ann, beside, bob] = [&a, &a, &b].map(|it| File::open(it.path("p")).unwrap());
    // A mount that is frozen answers nothing, so it has not been asked.
    studio.pause(&[&a.name]).unwrap();
    ann.lock().unwrap();
    let is_kept_out = beside.try_lock().is_err();
    studio.resume(&[&a.name]).unwrap();
    assert!(is_kept_out && bob.try_lock().is_ok());

    let saves = [(&a, "ann"), (&b, "bob")];
    studio.go_offline(&b);
    saves.iter().for_each(|(it, text)| it.write("p/new", text));
    a.sync();
    studio.go_online(&b);
    wait_until("both are kept", || b.conflicts().len() == 1);
    let side = b.conflicts()[0]["sides"][0]["file"].as_str().map(fs::read_to_string);
    assert_eq!([b.text("p/new"), side.unwrap().unwrap()], ["ann", "bob"]);
}

#[test]
fn w18_whoever_keeps_a_folder_locked_is_told_that_this_binds_no_colleague() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let folder = File::open(a.path("p")).unwrap();
    folder.lock().unwrap();
    wait_until("she is told", || a.status()["notices"].to_string().contains("keeps out no other"));
}

#[test]
fn l9_of_two_connections_that_try_to_write_in_step_one_gets_its_turn() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/db"]);
    let open = |it: &Workstation| File::options().read(true).write(true).open(it.path("p/db"));
    let files = [&a, &b].map(|it| open(it).unwrap());
    let set = |file: &File, kind| {
        let lock = libc::flock { l_start: 0x4000_0002, l_len: 510, ..whole_file(kind) };
        fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).is_ok()
    };
    // As SQLite does: lock to read, then to write, and let go before trying again.
    let attempt = |_| {
        let readers = Vec::from_iter(files.iter().filter(|it| set(it, libc::F_RDLCK)));
        let has_written = readers.iter().any(|it| set(it, libc::F_WRLCK));
        files.iter().for_each(|it| assert!(set(it, libc::F_UNLCK)));
        has_written
    };
    assert!((0..50).any(attempt));
}

/// Two programs take turns to load `p/f` and rewrite it, each under a lock on `guard` and through `output`.
fn take_turns_after_a_peek(guard: &str, output: &str) {
    let (_studio, a, b) = Studio::pair();
    a.shell("mkdir p; head -c 20000 /dev/zero > p/f");
    let script = "import fcntl, os
def turn(file, change):
    guard = GUARD; fcntl.flock(guard, fcntl.LOCK_EX)
    new = change(b''.join(os.pread(file, 4096, at) for at in range(0, os.fstat(file).st_size, 4096)))
    out = OUTPUT; os.pwrite(out, new, 0); os.ftruncate(out, len(new))
    for it in {out, file}: os.close(it)
go, done = os.pipe(), os.pipe()
if not os.fork():
    os.close(go[1])
    while os.read(go[0], 1):
        turn(os.open('p/f', os.O_RDWR), lambda old: old[-5000:] + b'a'); os.write(done[1], b'.')
    os._exit(0)
os.close(done[1])
if not os.fork():
    open('p/f', 'rb').read()
    for _ in range(3):
        file = os.open('p/f', os.O_RDWR); os.pread(file, 100, 0)
        os.write(go[1], b'.'); os.read(done[0], 1)
        turn(file, lambda old: old * 4 + b'b')
    os._exit(0)
os.close(go[1]); os.wait(); os.wait()";
    a.shell(&format!(
        "python3 -c \"{}\"",
        script.replace("GUARD", guard).replace("OUTPUT", output)
    ));
    sync(&a, &b);
    assert!(b.conflicts().is_empty(), "the turns conflict");
    assert!(b.text("p/f").ends_with("ababab"));
}

#[test]
fn l9_a_program_that_peeks_then_locks_and_loads_builds_on_what_was_saved_meanwhile() {
    take_turns_after_a_peek("file", "file");
}

#[test]
fn w27_turns_under_a_lock_on_another_file_do_not_conflict() {
    take_turns_after_a_peek("open('p/guard', 'a')", "file");
}

#[test]
fn w27_turns_that_write_through_a_second_handle_do_not_conflict() {
    take_turns_after_a_peek("open('p/guard', 'a')", "os.open('p/f', os.O_WRONLY)");
}

#[test]
fn w32_a_lock_follows_a_file_that_is_renamed_away_and_replaced() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/log"]);
    let ann = File::open(a.path("p/log")).unwrap();
    ann.lock().unwrap();
    fs::rename(a.path("p/log"), a.path("p/log.rotated")).unwrap();
    a.write("p/log", "new");
    sync(&a, &b);
    let bob = File::open(b.path("p/log.rotated")).unwrap();
    assert!(bob.try_lock().is_err(), "both hold its lock");
    File::open(b.path("p/log")).unwrap().try_lock().unwrap();
    assert_eq!(b.text("p/log"), "new");
    ann.unlock().unwrap();
    bob.lock().unwrap();
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w32_a_lock_follows_a_file_that_is_renamed_to_a_backup_and_replaced() {
    let (_studio, a, b) = Studio::pair();
    // The two steps are one save only if the second is prompt.
    for attempt in 0.. {
        let (log, old) = (format!("p/{attempt}"), format!("p/{attempt}.old"));
        share(&a, &b, [&log]);
        let ann = File::open(a.path(&log)).unwrap();
        ann.lock().unwrap();
        fs::rename(a.path(&log), a.path(&old)).unwrap();
        a.write(&log, "new");
        sync(&a, &b);
        if a.history(&log).len() > 1 {
            let bob = File::open(b.path(&old)).unwrap();
            assert!(bob.try_lock().is_err(), "both hold its lock");
            ann.unlock().unwrap();
            return bob.lock().unwrap();
        }
    }
}

#[test]
fn w49_a_lock_follows_a_file_that_is_renamed_over_another() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/new", "p/pid"]);
    let [old, ann] = ["p/pid", "p/new"].map(|it| File::open(a.path(it)).unwrap());
    old.lock().unwrap();
    ann.lock().unwrap();
    fs::rename(a.path("p/new"), a.path("p/pid")).unwrap();
    drop(old);
    sync(&a, &b);
    let bob = File::open(b.path("p/pid")).unwrap();
    assert!(bob.try_lock_shared().is_err(), "both hold its lock");
    ann.lock_shared().unwrap();
    bob.lock_shared().unwrap();
    assert!(ann.try_lock().is_err(), "both hold its lock");
    drop(ann);
    bob.lock().unwrap();
}

#[test]
fn w51_a_lock_that_is_made_shared_admits_a_colleague_who_finds_its_saves() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f", "p/count"]);
    let [ann, bob] = [&a, &b].map(|it| File::open(it.path("p/f")).unwrap());
    ann.lock().unwrap();
    a.write("p/count", "2");
    ann.lock_shared().unwrap();
    wait_until("the lock is shared", || bob.try_lock_shared().is_ok());
    assert_eq!(b.text("p/count"), "2");
    assert!(bob.try_lock().is_err());
    ann.lock().unwrap();
    assert!(bob.try_lock_shared().is_err());
}

#[test]
fn w51_a_file_is_shared_once_its_last_exclusive_range_is_unlocked() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let ann = File::options().read(true).write(true).open(a.path("p/f")).unwrap();
    let set = |kind, l_start| {
        let range = libc::flock { l_start, l_len: 1, ..whole_file(kind) };
        fcntl(&ann, FcntlArg::F_OFD_SETLKW(&range)).unwrap();
    };
    set(libc::F_WRLCK, 0);
    set(libc::F_RDLCK, 1);
    a.sync();
    let bob = File::open(b.path("p/f")).unwrap();
    assert!(bob.try_lock_shared().is_err());
    set(libc::F_UNLCK, 0);
    wait_until("the lock is shared", || bob.try_lock_shared().is_ok());
}

#[test]
fn w52_one_workstation_wins_a_locks_name_by_renaming_to_it() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    for round in 0..6 {
        let (lock, is_folder) = (format!("p/{round}.lock"), round % 2 == 0);
        let rivals = [(&a, format!("p/ann{round}")), (&b, format!("p/bob{round}"))];
        let inside = if is_folder { "/owner" } else { "" };
        for (station, own) in &rivals {
            station.write(format!("{own}{inside}"), own);
        }
        converge(&a, &b);
        let start = std::sync::Barrier::new(2);
        let take = |(station, own): &(&Workstation, String)| {
            let flags =
                if is_folder { RenameFlags::empty() } else { RenameFlags::RENAME_NOREPLACE };
            start.wait();
            renameat2(AT_FDCWD, &station.path(own), AT_FDCWD, &station.path(&lock), flags).is_ok()
        };
        let won = std::thread::scope(|threads| {
            rivals.each_ref().map(|it| threads.spawn(|| take(it))).map(|it| it.join().unwrap())
        });
        assert_ne!(won[0], won[1], "{lock} has two holders, or none");
        converge(&a, &b);
        let [winner, loser] = [won[1], won[0]].map(|it| &rivals[usize::from(it)]);
        assert_eq!(loser.0.text(format!("{lock}{inside}")), winner.1);
        assert_eq!(loser.0.text(format!("{}{inside}", loser.1)), loser.1);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w49_a_lock_follows_a_scratch_file_that_is_renamed_before_it_is_saved() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/pid"]);
    let mut ann = File::create_new(a.path("p/pid.tmp")).unwrap();
    ann.lock().unwrap();
    io::Write::write_all(&mut ann, b"ann").unwrap();
    fs::rename(a.path("p/pid.tmp"), a.path("p/pid")).unwrap();
    ann.sync_all().unwrap();
    sync(&a, &b);
    let bob = File::open(b.path("p/pid")).unwrap();
    assert!(bob.try_lock().is_err(), "both hold its lock");
    drop(ann);
    bob.lock().unwrap();
}

#[test]
fn w52_a_rename_to_a_locks_name_is_undone_if_the_store_stays_away() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    studio.keep_offices_from("store-1").unwrap();
    a.write("p/own/owner", "ann");
    assert_eq!(errno(fs::rename(a.path("p/own"), a.path("p/job.lock"))), libc::EBUSY);
    assert_eq!(names_in(a.path("p")), ["f", "own"]);
    studio.mend_link("store-1").unwrap();
    converge(&a, &b);
    fs::rename(a.path("p/own"), a.path("p/job.lock")).unwrap();
    sync(&a, &b);
    assert_eq!(b.text("p/job.lock/owner"), "ann");
}

#[test]
fn w49_a_lock_follows_a_rename_over_a_file_that_a_colleague_has_locked() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/new", "p/pid"]);
    let [old, ann] = [b.path("p/pid"), a.path("p/new")].map(|it| File::open(it).unwrap());
    old.lock().unwrap();
    ann.lock().unwrap();
    fs::rename(a.path("p/new"), a.path("p/pid")).unwrap();
    sync(&a, &b);
    old.unlock().unwrap();
    let bob = File::open(b.path("p/pid")).unwrap();
    assert!(bob.try_lock().is_err(), "both hold its lock");
    drop(ann);
    bob.lock().unwrap();
}

#[test]
fn w52_one_workstation_wins_a_locks_name_with_a_file_that_is_unsaved() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let (ann, bob) = ((&a, "ann"), (&b, "bob"));
    for (rivals, shared) in [([ann, bob], Some("own")), ([bob, ann], None), ([ann, bob], None)] {
        let scratch = |who| format!("p/{}.tmp", shared.unwrap_or(who));
        let [(won, held), (lost, kept)] = rivals.map(|(station, who)| {
            let (own, lock) = (station.path(scratch(who)), station.path("p/job.lock"));
            let mut file = File::create_new(&own).unwrap();
            io::Write::write_all(&mut file, who.as_bytes()).unwrap();
            (renameat2(AT_FDCWD, &own, AT_FDCWD, &lock, RenameFlags::RENAME_NOREPLACE), file)
        });
        assert_eq!((won, lost), (Ok(()), Err(nix::errno::Errno::EEXIST)), "both hold the name");
        let [(winner, first), (loser, second)] = rivals;
        assert_eq!(loser.text("p/job.lock"), first);
        assert_eq!(loser.text(scratch(second)), second);
        drop((held, kept));
        fs::remove_file(loser.path(scratch(second))).unwrap();
        fs::remove_file(winner.path("p/job.lock")).unwrap();
        converge(&a, &b);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w62_a_workstation_that_appends_under_a_lock_without_a_pause_lets_a_waiting_colleague_in() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/log"]);
    let append = |station: &Workstation, line: &str| {
        let mut log = File::options().append(true).open(station.path("p/log")).unwrap();
        log.lock().unwrap();
        io::Write::write_all(&mut log, line.as_bytes()).unwrap();
        log.unlock().unwrap();
    };
    let (is_over, turns) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let began = Instant::now();
            while !is_over.load(SeqCst) {
                assert!(began.elapsed().as_secs() < 40, "Bob is still waiting");
                append(&a, "a");
                turns.fetch_add(1, SeqCst);
            }
        });
        for round in 1..=2 {
            let before = turns.load(SeqCst);
            wait_until("Ann is busy", || turns.load(SeqCst) > before + 10);
            append(&b, &round.to_string());
        }
        is_over.store(true, SeqCst);
    });
    converge(&a, &b);
    assert_eq!(b.text("p/log").len(), turns.into_inner() + "v112".len());
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn w62_so_does_one_whose_saves_are_slow_to_commit() {
    let mut spec = Studio::spec(&[("soho", 2)]);
    spec.links.namespaces = true;
    spec.links.uplink = Some("2mbit".parse().unwrap());
    let studio = Studio::up(&spec);
    let [a, b] = ["soho-1", "soho-2"].map(|it| studio.workstation(it));
    share(&a, &b, ["p/L"]);
    let (is_over, turns) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let guard = File::open(a.path("p/L")).unwrap();
            for turn in (1..).take_while(|_| !is_over.load(SeqCst)) {
                assert!(turn < 12, "Bob is still waiting");
                guard.lock().unwrap();
                // Five seconds of the uplink.
                a.write(format!("p/{turn}"), random_bytes(turn, 1_250_000));
                turns.fetch_add(1, SeqCst);
                std::thread::sleep(std::time::Duration::from_millis(1100));
                guard.unlock().unwrap();
            }
        });
        wait_until("Ann is busy", || turns.load(SeqCst) > 0);
        let guard = File::open(b.path("p/L")).unwrap();
        guard.lock().unwrap();
        is_over.store(true, SeqCst);
        assert!(b.path(format!("p/{}", turns.load(SeqCst))).exists());
    });
}
