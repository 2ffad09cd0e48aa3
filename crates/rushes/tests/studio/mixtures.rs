//! No save mixes a program's work on one version with a colleague's later one.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, copy_file_range, fallocate};

use crate::support::*;

const BYTES: usize = 64 << 10;

/// This process has loaded each of the files, and Bob has saved them since.
fn outdated(files: &[&str]) -> (Studio, Workstation, Workstation) {
    let (studio, a, b) = Studio::pair();
    files.iter().for_each(|file| b.write(file, vec![b'1'; BYTES]));
    sync(&b, &a);
    files.iter().for_each(|file| drop(a.read(file)));
    files.iter().for_each(|file| b.write(file, vec![b'b'; BYTES]));
    sync(&b, &a);
    (studio, a, b)
}

fn open_and_peek(workstation: &Workstation, file: &str) -> File {
    let mut file = File::options().read(true).write(true).open(workstation.path(file)).unwrap();
    file.read_exact(&mut [0; 88]).unwrap();
    file
}

#[test]
fn x1_every_change_in_place_by_an_outdated_program_is_refused_until_it_loads_the_file() {
    let (_studio, a, b) = outdated(&["p/f"]);
    a.write("p/source", "ann");
    let (source, file) = (File::open(a.path("p/source")).unwrap(), open_and_peek(&a, "p/f"));
    let (end, punch) = (BYTES as u64, FallocateFlags::PUNCH_HOLE);
    let changes: [io::Result<()>; 7] = [
        file.write_all_at(b"ann", 0),
        file.write_all_at(b"ann", end + 1),
        file.set_len(end - 1),
        file.set_len(end + 1),
        fallocate(&file, FallocateFlags::empty(), 0, 2 * end).map_err(Into::into),
        fallocate(&file, punch | FallocateFlags::KEEP_SIZE, 0, 9).map_err(Into::into),
        copy_file_range(&source, None, &file, Some(&mut 0), 3).map(drop).map_err(Into::into),
    ];
    assert_eq!(changes.map(|it| it.map_err(|it| it.raw_os_error())), [Err(Some(libc::ESTALE)); 7]);
    file.sync_all().unwrap();
    converge(&a, &b);
    assert_eq!(b.history("p/f").len(), 2);
    assert_told(&a, "load it again");

    file.read_exact_at(&mut vec![0; BYTES], 0).unwrap();
    file.write_all_at(b"ann", 0).unwrap();
    drop(file);
    converge(&a, &b);
    assert_eq!(b.read("p/f"), [&b"ann"[..], &vec![b'b'; BYTES - 3]].concat());
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn x1_an_outdated_programs_stores_conflict_and_its_append_or_locked_write_commits() {
    let (_studio, a, b) = outdated(&["mapped/f", "p/appended", "p/locked"]);
    Mapping::writable(&open_and_peek(&a, "mapped/f"), BYTES).store(0, b"ann");
    open_and_peek(&a, "p/appended").write_all_at(b"ann", BYTES as u64).unwrap();
    let locked = open_and_peek(&a, "p/locked");
    locked.lock().unwrap();
    assert_eq!(locked.write_all_at(b"ann", 0).unwrap_err().raw_os_error(), Some(libc::ESTALE));
    locked.read_exact_at(&mut [0], 0).unwrap();
    locked.write_all_at(b"ann", 0).unwrap();
    drop(locked);
    converge(&a, &b);
    let (bobs, patched) = ("b".repeat(BYTES), format!("ann{}", "b".repeat(BYTES - 3)));
    assert_conflict(&[&b], "mapped/f", &bobs, &[&patched]);
    assert_eq!(fs::read_to_string(b.path("p/appended")).unwrap(), bobs + "ann");
    assert_eq!(b.text("p/locked"), patched);
}
