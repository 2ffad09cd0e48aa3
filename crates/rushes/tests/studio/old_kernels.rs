//! Kernels before 6.2, which cannot expire a cached name. These tests hide that ability from the
//! mount; `scripts/old-kernel` runs tests on a kernel that really lacks it.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::support::*;

/// The folder holds the program that the studio runs.
pub fn on_an_old_kernel() -> (TempDir, Studio, Workstation, Workstation) {
    with_preloaded(include_str!("support/old_kernel.c"))
}

/// The program with this C in front of its library, and the folder that holds it.
pub fn preloaded_program(text: &str) -> (TempDir, PathBuf) {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [source, mask, program] = ["mask.c", "mask.so", "rushes"].map(|it| folder.path().join(it));
    fs::write(&source, text).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&mask, &source]));
    let script = format!("#!/bin/sh\nLD_PRELOAD='{}' exec '{RUSHES}' \"$@\"\n", mask.display());
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    (folder, program)
}

/// Two workstations that run such a program.
pub fn with_preloaded(text: &str) -> (TempDir, Studio, Workstation, Workstation) {
    let (folder, program) = preloaded_program(text);
    let studio = Studio::up(&Spec { binary: Some(program), ..Studio::spec(&[("soho", 2)]) });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("soho-2"));
    (folder, studio, a, b)
}

/// As `getcwd` would give it for a working folder.
fn path_of(open: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap()
}

#[test]
fn an_open_file_and_a_renamed_folder_keep_their_paths() {
    let (_program, _studio, a, b) = on_an_old_kernel();
    a.write("p/draft/cut", "one");
    a.sync();
    assert_eq!(a.text("p/draft/cut"), "one");
    let file = File::options().append(true).open(a.path("p/draft/cut")).unwrap();
    let folder = File::open(a.path("p/draft")).unwrap();
    fs::rename(a.path("p/draft"), a.path("p/scène")).unwrap();
    a.sync();
    assert_eq!(path_of(&folder), a.path("p/scène"));
    assert_eq!(path_of(&file), a.path("p/scène/cut"));
    drop(file);

    // Others' changes still show, also at a name that was found missing.
    assert!(!a.path("p/new").exists());
    b.sync();
    b.write("p/new", "two");
    fs::rename(b.path("p/scène"), b.path("p/final")).unwrap();
    sync(&b, &a);
    assert_eq!(a.text("p/new"), "two");
    assert!(!a.path("p/scène").exists());
}

#[test]
fn a_working_folder_keeps_its_path_when_the_hub_returns() {
    let (_program, studio, a, _) = on_an_old_kernel();
    // More than are listed again at once. The kernel is told to forget the rest.
    let others = || (0..300).map(|number| a.path(format!("p/library/{number}")));
    others().for_each(|folder| fs::create_dir_all(folder).unwrap());
    a.write("p/shots/sh010/comp", "one");
    a.sync();
    studio.kill(&["hub-1"]).unwrap();
    studio.crash_and_restart(&a.name);

    a.wait_for_status("online", false);
    let folder = File::open(a.path("p/shots/sh010")).unwrap();
    let file = File::open(a.path("p/shots/sh010/comp")).unwrap();
    others().for_each(|folder| drop(names_in(folder)));
    studio.start(&["hub-1"]).unwrap();
    a.wait_for_status("online", true);
    a.sync();
    assert_eq!(path_of(&folder), a.path("p/shots/sh010"));
    assert_eq!(path_of(&file), a.path("p/shots/sh010/comp"));
}
