//! One call that Linux sends as many requests, and writes beside a mapping.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::alone_with_file;
use crate::support::*;

/// Python that defines `by_aio`, which returns the bytes written, or an errno below zero.
const AIO: &str = "import ctypes, os, platform, struct
setup, submit, wait = dict(x86_64=(206, 209, 208), aarch64=(0, 2, 4))[platform.machine()]
call = lambda *words: ctypes.CDLL(None, use_errno=True).syscall(*map(ctypes.c_long, words))
buffer, at = lambda it: ctypes.create_string_buffer(it, len(it)), ctypes.addressof
context, event = ctypes.c_long(), buffer(bytes(32))
assert call(setup, 1, at(context)) == 0
def by_aio(fd, data, flags):
    data = buffer(data)
    request = buffer(struct.pack('QIIHhIQQqQII', 0, 0, flags, 1, 0, fd, at(data), len(data), 0, 0, 0, 0))
    requests = ctypes.c_long(at(request))
    if call(submit, context.value, 1, at(requests)) != 1: return -ctypes.get_errno()
    assert call(wait, context.value, 1, 1, at(event), 0) == 1
    return struct.unpack('QQqq', event)[2]";

/// Appends a frame three times by AIO, with `flag` too.
fn append_asynchronously(flag: &str) -> (Studio, Workstation) {
    let (studio, a) = alone_with_file();
    let (source, frame) = (studio.scratch().join("frame"), random_bytes(1, 16 * MIB));
    fs::write(&source, &frame).unwrap();
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
frame = open({source:?}, 'rb').read()
fd = os.open('p/take', os.O_WRONLY | os.O_CREAT | os.O_APPEND | {flag})
for _ in range(3):
    assert by_aio(fd, frame, 0) == len(frame)
os.close(fd)
END"
    ));
    a.sync();
    assert!(a.read("p/take") == frame.repeat(3));
    (studio, a)
}

#[test]
fn w86_an_asynchronous_append_keeps_its_order() {
    append_asynchronously("0");
}

/// Runs `before` with `fd` open to append to "head body". Then writes over its head with
/// `RWF_NOAPPEND` by each of `calls`, which must be refused, and appends by each.
fn refuse_to_overwrite(a: &Workstation, before: &str, calls: &str) {
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
def by_call(fd, data, flags):
    try: return os.pwritev(fd, [data], 0, flags)
    except OSError as error: return -error.errno
RWF_HIPRI, RWF_NOAPPEND, EOPNOTSUPP = 1, 0x20, 95
fd = os.open('p/take', os.O_WRONLY | os.O_APPEND)
{before}
for write in [{calls}]:
    assert write(fd, b'HEAD', RWF_NOAPPEND) == -EOPNOTSUPP
    assert write(fd, b'+', RWF_HIPRI) == 1
os.close(fd)
END"
    ));
    a.sync();
}

/// Before 6.9, Linux itself refuses that flag.
#[test]
fn w86_a_write_with_rwf_noappend_is_refused() {
    let (_studio, a) = alone_with_file();
    a.write("p/take", "head body");
    refuse_to_overwrite(&a, "", "by_call, by_aio");
    assert_eq!(a.text("p/take"), "head body++");
}

#[test]
fn w86_so_it_is_where_the_kernel_has_an_older_end_and_appends_still_land() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/take", "head body");
    sync(&a, &b);
    let (log, root) = (b.path("p/take"), b.path("p"));
    let colleague = format!("printf , >> {} && {RUSHES} sync {}", log.display(), root.display());
    let before = format!(
        "import fcntl; assert os.system('{colleague}') == 0; fcntl.flock(fd, fcntl.LOCK_EX)
assert by_aio(fd, b'!', 0) == 1"
    );
    refuse_to_overwrite(&a, &before, "by_call, by_aio");
    assert_eq!(a.text("p/take"), "head body,!++");
}

#[test]
fn w86_so_it_is_by_aio_once_the_file_has_had_two_writers() {
    let (_studio, a) = alone_with_file();
    a.write("p/take", "head body");
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
first, second = [os.open('p/take', os.O_WRONLY | os.O_APPEND) for _ in range(2)]
by_aio(second, b'HEAD', 0x20)
END"
    ));
    a.sync();
    assert_eq!(a.text("p/take"), "head body");
}

#[test]
fn w86_so_it_is_by_aio_once_a_second_writer_has_emptied_the_file() {
    let (_studio, a) = alone_with_file();
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
first, second = [os.open('p/f', os.O_WRONLY | os.O_APPEND) for _ in range(2)]
os.ftruncate(second, 0), os.write(second, b'head body')
by_aio(second, b'HEAD', 0x20)
END"
    ));
    a.sync();
    assert_eq!(a.text("p/f"), "head body");
}

/// The head is where the kernel took the file to end before the lock.
#[test]
fn w86_so_it_is_at_the_very_end_that_a_lock_has_moved_the_file_from() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/take", "");
    sync(&a, &b);
    let (log, root) = (b.path("p/take"), b.path("p"));
    let colleague = format!("printf body >> {} && {RUSHES} sync {}", log.display(), root.display());
    let before = format!(
        "import fcntl; assert os.system('{colleague}') == 0; fcntl.flock(fd, fcntl.LOCK_EX)"
    );
    refuse_to_overwrite(&a, &before, "by_aio, by_call");
    assert_eq!(a.text("p/take"), "body++");
}

#[test]
#[should_panic(expected = "it was appended")]
fn known_bug_w86_so_it_is_there_beside_a_second_writer() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/take", "");
    sync(&a, &b);
    let (log, root) = (b.path("p/take"), b.path("p"));
    let colleague = format!("printf body >> {} && {RUSHES} sync {}", log.display(), root.display());
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
first, second = [os.open('p/take', os.O_WRONLY | os.O_APPEND) for _ in range(2)]
import fcntl; assert os.system('{colleague}') == 0; fcntl.flock(first, fcntl.LOCK_EX)
by_aio(first, b'HEAD', 0x20)
END"
    ));
    a.sync();
    assert_ne!(a.text("p/take"), "bodyHEAD", "it was appended");
}

#[test]
fn w86_so_it_is_after_a_write_has_failed() {
    let (_studio, a) = alone_with_file();
    a.write("p/take", "head body");
    let before = "try: os.pwrite(os.open('p/take', os.O_WRONLY), b'!', 1 << 62)
except OSError: pass
else: assert False";
    refuse_to_overwrite(&a, before, "by_aio");
    assert_eq!(a.text("p/take"), "head body+");
}

#[test]
fn z166_appends_by_aio_land_while_other_programs_empty_the_file() {
    let (_studio, a) = alone_with_file();
    a.shell(&format!(
        "python3 - <<'END'
{AIO}
import subprocess
fd = os.open('p/f', os.O_WRONLY | os.O_APPEND)
emptier = subprocess.Popen(['bash', '-c', 'for _ in $(seq 150); do (: > p/f); done'])
while emptier.poll() is None:
    assert by_aio(fd, b'a line', 0) == 6
    os.fstat(fd)
END"
    ));
}

/// The kernel then has an end that is too far on.
#[test]
fn w86_appends_by_aio_land_after_a_lock_has_moved_the_file_to_a_shorter_version() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/take", "a long first version");
    sync(&a, &b);
    b.read("p/take");
    let (log, root) = (b.path("p/take"), b.path("p"));
    let (log, root) = (log.display(), root.display());
    let colleague = format!("truncate -s 6 {log} && {RUSHES} sync {root}");
    let before = format!(
        "import fcntl; assert os.system('{colleague}') == 0; fcntl.flock(fd, fcntl.LOCK_EX)"
    );
    refuse_to_overwrite(&a, &before, "by_aio, by_aio, by_aio");
    assert_eq!(a.text("p/take"), "a long+++");
}

#[test]
fn limit_w89_a_synchronous_write_by_aio_shows_in_parts_as_on_a_local_disk() {
    let (studio, a) = append_asynchronously("os.O_DSYNC");
    let (whole, history) = (a.read("p/take"), a.history("p/take"));
    assert!(history.len() > 3);
    for version in history.iter().step_by(history.len() / 3) {
        assert!(whole.starts_with(&fs::read(version["file"].as_str().unwrap()).unwrap()));
    }
    // On a local disk, until a kill lands within the call.
    let local = studio.scratch().join("take");
    wait_until("a kill leaves a part", || {
        a.shell(&format!(
            "python3 - <<'END'
{AIO}
fd = os.open({local:?}, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_DSYNC)
if not (writer := os.fork()):
    context.value = 0; call(setup, 1, at(context)); by_aio(fd, bytes(16 << 20), 0); os._exit(0)
while not os.fstat(fd).st_size: pass
os.kill(writer, 9); os.wait()
END"
        ));
        local.metadata().unwrap().len() < 16 * MIB
    });
}

#[test]
fn w89_each_synchronous_write_is_one_version_however_long() {
    let (studio, a) = alone_with_file();
    let mut how = File::options();
    let mut file =
        how.write(true).truncate(true).custom_flags(libc::O_SYNC).open(a.path("p/f")).unwrap();
    let part = random_bytes(1, 4 * MIB);
    file.write_all(&part).unwrap();
    let lines = Vec::from_iter(part.chunks(7680).map(IoSlice::new));
    assert_eq!(file.write_vectored(&lines).unwrap(), part.len());
    file.write_all_at(&part, 8 * MIB).unwrap();
    studio.crash_and_restart(&a.name);
    a.sync();
    let sizes = Vec::from_iter(a.history("p/f").iter().map(|it| it["size"].as_u64().unwrap()));
    assert_eq!(sizes, [3, 4 * MIB, 8 * MIB, 12 * MIB]);
    assert!(a.read("p/f") == part.repeat(3));
}

#[test]
fn w89_one_whose_buffer_is_unreadable_in_its_middle_is_saved_and_so_are_the_next() {
    let (_studio, a) = alone_with_file();
    let said = a.shell(&format!(
        "python3 - <<'END'
import ctypes, mmap, os
libc, buffer = ctypes.CDLL(None), mmap.mmap(-1, 8 << 20)
at = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
libc.mprotect(ctypes.c_void_p(at + (2 << 20)), 4096, 0)
fd = os.open('p/f', os.O_WRONLY | os.O_APPEND | os.O_SYNC)
written = libc.write(fd, ctypes.c_void_p(at), 8 << 20)
print(3 + written, 3 + written + os.write(fd, b'record'), 3 + written + 6 + os.write(fd, b'record'))
END
{RUSHES} sync p"
    ));
    let sizes = Vec::from_iter(a.history("p/f").iter().map(|it| it["size"].to_string()));
    assert!(sizes.join(" ").ends_with(said.trim()), "{sizes:?} for {said}");
}

#[test]
fn w88_stores_through_a_mapping_undo_no_write_to_other_bytes_of_their_page() {
    const BYTES: usize = 8 * 4096;
    let (_studio, a) = alone_with_file();
    a.write("p/f", [0; BYTES]);
    let open = || File::options().read(true).write(true).open(a.path("p/f")).unwrap();
    let (file, is_over) = (open(), AtomicBool::new(false));
    let places = || (0..BYTES).step_by(8).filter(|at| at % 4096 != 0);
    let count = std::thread::scope(|scope| {
        let (mut mapping, mut count) = (Mapping::writable(&open(), BYTES), 0_u64);
        scope.spawn(|| {
            let written = places().try_for_each(|at| file.write_all_at(b"RECORD!!", at as u64));
            is_over.store(true, Relaxed);
            written.unwrap();
        });
        while !is_over.load(Relaxed) {
            count += 1;
            (0..BYTES).step_by(4096).for_each(|at| mapping.store(at, &count.to_be_bytes()));
        }
        // A store may still put back the very bytes that a write replaced.
        file.write_all_at(b"replaced", 0).unwrap();
        mapping.store(0, &count.to_be_bytes());
        count
    });
    file.sync_all().unwrap();
    drop(file);
    a.sync();
    let saved = a.read("p/f");
    assert_eq!(places().filter(|at| !saved[*at..].starts_with(b"RECORD!!")).count(), 0);
    assert!(saved.chunks(4096).all(|page| page.starts_with(&count.to_be_bytes())));
}

/// Makes `call` for each record of a page, while another program stores to that page and has it written back.
/// Returns how many records and stores were lost.
fn lost_beside_a_mapping(call: &str) -> String {
    let (_studio, a) = alone_with_file();
    a.write("p/f", [1; 4096]);
    a.write("p/zeros", [0; 8]);
    a.shell(&format!(
        "python3 - <<'END'
import ctypes, mmap, os
fd, zeros, shared = os.open('p/f', os.O_RDWR), os.open('p/zeros', 0), mmap.mmap(-1, 3)
punch = lambda at: ctypes.CDLL(None).fallocate(fd, 3, ctypes.c_long(at), ctypes.c_long(8))
if not os.fork():
    page, count = mmap.mmap(os.open('p/f', os.O_RDWR), 4096), 1
    while not shared[1]:
        shared[2] |= page[0] != count
        page[0] = count = (count + 1) % 256
        shared[0] = 1
        count % 8 or os.pread(fd, 1, 0)
    os._exit(0)
while not shared[0]: pass
for at in range(8, 4096, 8): {call}
shared[1] = 1; os.wait()
print(sum(os.pread(fd, 4088, 8)) // 8 + shared[2])
END"
    ))
}

#[test]
fn w88_nor_a_copy() {
    assert_eq!(lost_beside_a_mapping("os.copy_file_range(zeros, fd, 8, 0, at)"), "0\n");
}

#[test]
fn w88_nor_a_hole() {
    assert_eq!(lost_beside_a_mapping("punch(at)"), "0\n");
}

#[test]
fn w89_a_synchronous_write_that_linux_cuts_short_is_saved_too() {
    let (studio, a) = alone_with_file();
    let source = studio.scratch().join("source");
    fs::write(&source, [1; 8192]).unwrap();
    a.shell(&format!(
        "python3 - <<'END'
import mmap, os, resource
fd, source = os.open('p/f', os.O_WRONLY | os.O_DSYNC), os.open({source:?}, os.O_RDWR)
pages = mmap.mmap(source, 8192)
os.ftruncate(source, 4096)
assert os.write(fd, pages) == 4096
resource.setrlimit(resource.RLIMIT_FSIZE, (5000, -1))
assert os.write(fd, bytes(2000)) == 904
os.pwrite(fd, b'last', 0)
END"
    ));
    a.sync();
    let sizes = Vec::from_iter(a.history("p/f").iter().map(|it| it["size"].as_u64().unwrap()));
    assert_eq!(sizes, [3, 4096, 5000, 5000]);
}
