//! One call that Linux sends as many requests, and writes beside a mapping.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::alone_with_file;
use crate::support::*;

/// Appends a frame three times by AIO, with `flag` too.
fn append_asynchronously(flag: &str) -> (Studio, Workstation) {
    let (studio, a) = alone_with_file();
    let (source, frame) = (studio.scratch().join("frame"), random_bytes(1, 16 * MIB));
    fs::write(&source, &frame).unwrap();
    a.shell(&format!(
        "python3 - <<'END'
import ctypes, os, platform, struct
setup, submit, wait = dict(x86_64=(206, 209, 208), aarch64=(0, 2, 4))[platform.machine()]
call = lambda *words: ctypes.CDLL(None).syscall(*map(ctypes.c_long, words))
buffer, at = lambda it: ctypes.create_string_buffer(it, len(it)), ctypes.addressof
frame, context, event = buffer(open({source:?}, 'rb').read()), ctypes.c_long(), buffer(bytes(32))
fd = os.open('p/take', os.O_WRONLY | os.O_CREAT | os.O_APPEND | {flag})
request = buffer(struct.pack('QIIHhIQQqQII', 0, 0, 0, 1, 0, fd, at(frame), len(frame), 0, 0, 0, 0))
requests = ctypes.c_long(at(request))
assert call(setup, 1, at(context)) == 0
for _ in range(3):
    assert call(submit, context.value, 1, at(requests)) == 1
    assert call(wait, context.value, 1, 1, at(event), 0) == 1
    assert struct.unpack('QQqq', event)[2] == len(frame)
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

/// That flag needs Linux 6.9.
#[test]
fn known_bug_w86_a_write_with_rwf_noappend_appends() {
    let (_studio, a) = alone_with_file();
    a.write("p/take", "head body");
    a.shell(
        "python3 - <<'END'
import os
RWF_NOAPPEND, fd = 0x20, os.open('p/take', os.O_WRONLY | os.O_APPEND)
assert os.pwritev(fd, [b'HEAD'], 0, RWF_NOAPPEND) == 4
os.close(fd)
END",
    );
    a.sync();
    assert_eq!(a.text("p/take"), "head bodyHEAD");
}

#[test]
fn known_bug_w89_each_part_of_a_synchronous_write_by_aio_is_a_version() {
    let (_studio, a) = append_asynchronously("os.O_DSYNC");
    assert!(a.history("p/take").len() > 3);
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
