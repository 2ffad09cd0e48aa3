//! What promises to follow earlier saves also follows stores through a mapping.

use std::fs::{self, File};

use crate::support::*;

fn read_write(station: &Workstation, file: &str) -> File {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).open(station.path(file)).unwrap()
}

/// Ann opens, maps, closes, fills and unmaps a new `p/ROUND/f`, between `before` and `after`.
/// When `heard` returns, Bob must have the file.
fn assert_follows<T>(
    before: impl Fn(&Workstation, &str) -> T,
    after: impl Fn(&Workstation, &str, T),
    heard: impl Fn(&Workstation, &str) -> String,
) {
    const LENGTH: usize = 20 * MIB as usize;
    let (_studio, a, b) = Studio::pair();
    for round in 1..=4 {
        let folder = format!("p/{round}");
        share(&a, &b, [format!("{folder}/L").as_str()]);
        let begun = before(&a, &folder);
        let file = read_write(&a, &format!("{folder}/f"));
        file.set_len(LENGTH as u64).unwrap();
        let mut mapping = Mapping::writable(&file, LENGTH);
        drop(file);
        mapping.store(0, &vec![round; LENGTH]);
        drop(mapping);
        after(&a, &folder, begun);
        let found = fs::read(b.path(heard(&b, &folder)).join("f"));
        assert_eq!(found.ok().and_then(|it| it.last().copied()), Some(round));
    }
}

fn once_there(b: &Workstation, folder: &str, name: &str, is_there: bool) -> String {
    wait_until("Bob has heard", || b.path(folder).join(name).exists() == is_there);
    folder.into()
}

#[test]
fn w70_a_marker_follows_a_file_that_was_unmapped_just_before() {
    for name in ["DONE", "ready"] {
        assert_follows(
            |_, _| (),
            |a, folder, ()| a.write(format!("{folder}/{name}"), ""),
            |b, folder| once_there(b, folder, name, true),
        );
    }
}

#[test]
fn w70_it_does_so_however_long_ago_the_pages_were_written_back() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/L"]);
    // A descriptor in a socket holds the release back, as a busy machine would.
    let said = a.shell(
        "python3 - <<'END'
import ctypes, os, socket, threading, time
libc, file, ends = ctypes.CDLL(None), os.open('p/f', os.O_RDWR | os.O_CREAT), socket.socketpair()
libc.mmap.restype = ctypes.c_void_p
os.ftruncate(file, 2), socket.send_fds(ends[0], [b'.'], [file])
at = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(2), 3, 1, file, ctypes.c_long(0)))
os.close(file), ctypes.memmove(at, b'v2', 2), libc.munmap(at, ctypes.c_size_t(2)), time.sleep(0.6)
threading.Timer(0.5, lambda: (print('released'), ends[1].close())).start()
os.symlink('f', 'p/DONE'), print('marked')
END",
    );
    assert_eq!(said, "released\nmarked\n");
}

#[test]
fn w70_so_does_the_end_of_a_lock() {
    let lock = |station: &Workstation, folder: &str| {
        let guard = File::open(station.path(folder).join("L")).unwrap();
        guard.lock().unwrap();
        guard
    };
    let next_holder = |b: &Workstation, folder: &str| {
        lock(b, folder);
        folder.into()
    };
    assert_follows(lock, |_, _, guard| guard.unlock().unwrap(), next_holder);
    assert_follows(lock, |_, _, guard| drop(guard), next_holder);
}

#[test]
fn w70_so_does_the_end_of_a_lock_on_that_very_file() {
    let lock = |station: &Workstation, folder: &str| {
        let guard = File::open(station.path(folder).join("f")).unwrap();
        guard.lock().ok().map(|()| guard)
    };
    let begin = |a: &Workstation, folder: &str| {
        a.write(format!("{folder}/f"), "old");
        lock(a, folder).unwrap()
    };
    let next_holder = |b: &Workstation, folder: &str| {
        b.sync();
        // One that has opened the old version gets ESTALE.
        wait_for("Bob has the lock", || lock(b, folder));
        folder.into()
    };
    assert_follows(begin, |_, _, guard| guard.unlock().unwrap(), next_holder);
    assert_follows(begin, |_, _, guard| drop(guard), next_holder);
}

#[test]
fn w70_so_does_the_removal_of_a_lock_file() {
    assert_follows(
        |a, folder| a.write(format!("{folder}/x.lock"), "ann"),
        |a, folder, ()| fs::remove_file(a.path(folder).join("x.lock")).unwrap(),
        |b, folder| {
            wait_until("Bob has the lock", || {
                File::create_new(b.path(folder).join("x.lock")).is_ok()
            });
            folder.into()
        },
    );
}

#[test]
fn w70_so_does_the_rename_of_its_folder() {
    assert_follows(
        |_, _| (),
        |a, folder, ()| fs::rename(a.path(folder), a.path(format!("{folder}-final"))).unwrap(),
        |b, folder| once_there(b, &format!("{folder}-final"), "L", true),
    );
}

#[test]
fn w71_an_unlock_saves_what_its_program_wrote_through_a_mapping_or_another_open() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/mapped", "p/second", "p/closed"]);
    // The first may open the old version, and get ESTALE.
    let next_holder_reads =
        |file: &str| b.shell(&format!("flock {file} cat {file} || flock {file} cat {file}"));

    let file = read_write(&a, "p/mapped");
    file.lock().unwrap();
    let mut mapping = Mapping::writable(&file, 2);
    mapping.store(1, b"2");
    file.unlock().unwrap();
    assert_eq!(next_holder_reads("p/mapped"), "v2");

    for name in ["p/second", "p/closed"] {
        let guard = File::open(a.path(name)).unwrap();
        guard.lock().unwrap();
        let mut second = read_write(&a, name);
        std::io::Write::write_all(&mut second, b"v2").unwrap();
        match name {
            "p/second" => guard.unlock().unwrap(),
            _ => drop(guard),
        }
        assert_eq!(next_holder_reads(name), "v2");
    }
}

/// Ann locks one open of a file, writes `text` through another that empties it, unlocks, and does `last`.
fn next_holder_after_a_replacement(text: &str, last: &str) -> String {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let file = b.path("p/f");
    a.shell(&format!(
        "python3 - <<'END' || true
import fcntl, os
def next_holder(): os.system('flock {0} cat {0} || flock {0} cat {0}')
guard = open('p/f'); fcntl.flock(guard, fcntl.LOCK_EX)
os.write(os.open('p/f', os.O_WRONLY | os.O_TRUNC), b'{text}'); fcntl.flock(guard, fcntl.LOCK_UN)
next_holder(); {last}
END",
        file.display()
    ))
}

#[test]
fn w71_but_not_a_replacement_that_may_be_under_way() {
    assert_eq!(next_holder_after_a_replacement("half", "os.kill(os.getpid(), 9)"), "v1");
}

#[test]
#[should_panic(expected = "the next holder has the old version")]
fn known_bug_w71_unless_that_is_whole() {
    let found = next_holder_after_a_replacement("whole", "pass");
    assert_eq!(found, "whole", "the next holder has the old version");
}

#[test]
fn w75_an_fcntl_lock_that_an_exit_ends_follows_the_files_that_the_exit_closes() {
    let (_studio, a, b) = Studio::pair();
    share(&a, &b, ["p/L"]);
    let lock = "import fcntl, os, time
guard = os.open('p/L', os.O_RDWR); fcntl.lockf(guard, fcntl.LOCK_EX)";
    let python = |station: &Workstation, rest: &str| {
        station.shell(&format!("python3 - <<'END' || true\n{lock}\n{rest}\nEND"))
    };
    for (round, (mode, end, size)) in [
        ("O_APPEND", "os._exit(0)", "20000002\n"),
        ("O_TRUNC", "os._exit(0)", "20000000\n"),
        ("O_APPEND", "os.kill(os.getpid(), 9)", "20000002\n"),
        ("O_TRUNC", "os.kill(os.getpid(), 9)", "2\n"),
    ]
    .into_iter()
    .enumerate()
    {
        let file = format!("p/{round}");
        share(&a, &b, [&file]);
        let open = format!("os.open('{file}', os.O_WRONLY | os.{mode})");
        python(&a, &format!("os.write({open}, os.urandom(20000000)); {end}"));
        assert_eq!(python(&b, &format!("print(os.path.getsize('{file}'))")), size, "{mode} {end}");
    }
}

#[test]
#[should_panic(expected = "the counter conflicts")]
fn known_bug_w79_programs_take_turns_at_a_counter_that_they_only_map() {
    let (_studio, a) = super::alone_with_file();
    a.write("p/f", "0");
    a.shell(
        "python3 - <<'END' || true
import fcntl, mmap, os, signal
def add():
    with open('p/f', 'r+b') as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with mmap.mmap(file.fileno(), 0) as counter: counter[0] += 1; counter.flush()
first = os.fork()
if first == 0: add(); os.kill(os.getpid(), signal.SIGSTOP); add(); os._exit(0)
os.waitpid(first, os.WUNTRACED)
if os.fork() == 0: add(); os._exit(0)
os.wait(); os.kill(first, signal.SIGCONT); os.wait()
END",
    );
    a.sync();
    assert_eq!((a.text("p/f"), a.conflicts().len()), ("3".into(), 0), "the counter conflicts");
}
