//! Names, and the kinds of thing that they may lead to.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt, symlink};

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::stat::{Mode, SFlag, mknod};

use crate::support::*;

const COMPOSED: &str = "Caf\u{e9}";
const DECOMPOSED: &str = "Cafe\u{301}";

#[test]
fn n1_composed_and_decomposed_names_are_one_file() {
    let (_studio, a, b) = Studio::pair();
    for (folder, first, other) in [("p", COMPOSED, DECOMPOSED), ("q", DECOMPOSED, COMPOSED)] {
        let (spelled, respelled) = (format!("{folder}/{first}"), format!("{folder}/{other}"));
        assert!(!a.path(&respelled).exists());
        a.write(&spelled, "one");
        assert_eq!(a.text(&respelled), "one");
        a.write(&respelled, "two");
        assert_eq!(a.text(&spelled), "two");
        sync(&a, &b);
        assert_eq!([names_in(a.path(folder)), names_in(b.path(folder))], [[first]; 2]);
        assert_eq!([b.text(&spelled), b.text(&respelled)], ["two"; 2]);

        fs::remove_file(b.path(&respelled)).unwrap();
        sync(&b, &a);
        assert!(
            [&a, &b].iter().all(|on| !on.path(&spelled).exists() && !on.path(&respelled).exists())
        );
    }
}

#[test]
fn n2_names_that_differ_only_in_case_cannot_share_a_folder() {
    let (studio, a, b) = Studio::pair();
    a.write("p/Shot.exr", "first");
    a.write("p/other", "other");
    assert_eq!(errno(File::create(a.path("p/shot.exr"))), libc::EEXIST);
    assert_eq!(errno(fs::create_dir(a.path("p/SHOT.EXR"))), libc::EEXIST);
    assert_eq!(errno(fs::rename(a.path("p/other"), a.path("p/shot.exr"))), libc::EEXIST);
    assert_eq!(a.text("p/Shot.exr"), "first");

    sync(&a, &b);
    assert_eq!(b.text("p/Shot.exr"), "first");
    fs::rename(a.path("p/Shot.exr"), a.path("p/SHOT.exr")).unwrap();
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["SHOT.exr", "other"]);
    assert!(!b.path("p/Shot.exr").exists());

    studio.go_offline(&a);
    a.write("p/take", "from A");
    b.write("p/Take", "from B");
    b.sync();
    studio.go_online(&a);
    sync(&a, &b);
    let conflicts = b.conflicts();
    assert_eq!(conflicts.len(), 1);
    let side = fs::read_to_string(conflicts[0]["sides"][0]["file"].as_str().unwrap()).unwrap();
    assert_eq!([b.text("p/Take"), side], ["from B", "from A"]);
}

#[test]
fn n3_any_name_works_and_stays_text() {
    const ESCAPING: &str = "\x1b]0;title\x07\x1b[31m";
    let (studio, a, b) = Studio::pair();
    let long = "x".repeat(255);
    let names = [
        "two  words ",
        "🎬",
        &long,
        "line\nbreak",
        "-rf",
        "<script>alert(1)<",
        "$(id)`id`",
        ESCAPING,
    ];
    let names = names.map(str::as_bytes).into_iter().chain([&b"latin\xe9"[..]]);
    let paths: Vec<_> =
        names.map(|name| std::path::Path::new("p").join(OsStr::from_bytes(name))).collect();
    a.write("p/first", "");
    a.sync();
    studio.go_offline(&a);
    for path in &paths {
        a.write(path, path.as_os_str().as_bytes());
    }
    assert_eq!(errno(File::create(a.path(format!("p/{long}x")))), libc::ENAMETOOLONG);
    let status = a.rushes(&["status"]);
    assert!(!status.contains('\x1b') && !status.contains("line\nbreak"), "{status:?}");

    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(names_in(a.path("p")), names_in(b.path("p")));
    for path in &paths {
        assert_eq!(b.read(path), path.as_os_str().as_bytes());
        let history = succeed(rushes(&["history"]).arg(b.path(path)));
        assert!(!history.contains('\x1b'), "{history:?}");
    }
}

#[test]
fn n4_desktop_litter_stays_on_its_workstation() {
    const LITTER: [&str; 3] = ["p/.DS_Store", "p/Thumbs.db", "p/library.db-shm"];
    let (studio, a, b) = Studio::pair();
    a.write("p/shared", "");
    sync(&a, &b);
    LITTER.iter().for_each(|name| a.write(name, &a.name));
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["shared"]);
    LITTER.iter().for_each(|name| b.write(name, &b.name));
    sync(&b, &a);
    studio.crash_and_restart(&a.name);

    for workstation in [&a, &b] {
        assert_eq!(LITTER.map(|name| workstation.text(name)), [workstation.name.as_str(); 3]);
        assert_eq!(workstation.status()["queued"], 0);
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn x5_whoever_copies_a_card_in_hears_which_of_its_files_stay_behind() {
    let (_studio, a, _b) = Studio::pair();
    let card = ["p/A001/Clips/Thumbs.db", "p/A001/desktop.ini"];
    for name in card.iter().chain(&["p/A001/Clips/c001.mov", "p/A002/c001.mov", "p/.DS_Store"]) {
        a.write(name, "bytes");
    }
    for command in ["sync --archived", "status"] {
        let said = a.shell(&format!("{RUSHES} {command} p/A001 2>&1"));
        let named = said.lines().filter_map(|it| it.strip_prefix("Never sent")?.split_once(": "));
        let mut named = Vec::from_iter(named.map(|it| std::path::PathBuf::from(it.1)));
        named.sort();
        assert_eq!(named, card.map(|it| a.path(it)), "{said}");
        assert!(!said.contains("Everything saved here"), "{said}");
    }
    assert_eq!(a.shell(&format!("{RUSHES} sync --archived p/A002 2>&1")), "");

    a.write("p/A001/ascmhl/1.mhl", "<pattern>Thumbs.db</pattern><path>Clips/c001.mov</path>");
    a.rushes(&["sync", "--archived", "p/A001"]);
    a.write("p/A001/ascmhl/2.mhl", "<path>Clips/Thumbs.db</path>");
    for (path, why) in
        [("p/A001", "names Thumbs.db"), ("p/A001/Clips", "2.mhl"), ("p/A003", "does not exist")]
    {
        let said = a.rushes_fails(&["sync", "--archived", path]);
        assert!(said.contains(why), "{said}");
    }
}

#[test]
fn n4_l8_the_names_of_litter_and_of_lock_files_are_settings() {
    let (studio, a, b) = Studio::pair();
    for workstation in [&a, &b] {
        let lists = "[drive]\nlocal_names = ['*.peak']\nlock_names = ['*.inuse']";
        fs::write(workstation.data.join("settings.toml"), lists).unwrap();
        studio.crash_and_restart(&workstation.name);
    }
    ["p/mix.peak", "p/Thumbs.db"].iter().for_each(|name| a.write(name, "x"));
    sync(&a, &b);
    assert_eq!(names_in(b.path("p")), ["Thumbs.db"]);
    // An ordinary file would not leave A until it was closed.
    let _held = File::create_new(a.path("p/bin.inuse")).unwrap();
    assert_eq!(errno(File::create_new(b.path("p/bin.inuse"))), libc::EEXIST);
}

#[test]
fn n5_symlinks_and_xattrs_travel() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/v1", "one");
    a.write("p/v2", "two");
    symlink("v1", a.path("p/latest")).unwrap();
    a.shell("setfattr -n user.grade -v warm p/v1; setfattr -n user.note -v '' p/v1; setfattr -n user.show -v x p");
    sync(&a, &b);
    assert_eq!(b.text("p/latest"), "one");
    let xattrs = |of: &str| b.shell(&format!("getfattr -d {of} | grep -v '^#' | xargs"));
    assert_eq!([xattrs("p/v1"), xattrs("p")], ["user.grade=warm user.note=\n", "user.show=x\n"]);

    a.shell("ln -sfn v2 p/latest; setfattr -x user.grade p/v1; ! setfattr -n trusted.x -v x p/v1");
    sync(&a, &b);
    assert_eq!((b.text("p/latest"), xattrs("p/v1")), ("two".into(), "user.note=\n".into()));
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn n5_a_sparse_file_takes_no_room() {
    let (_studio, a, b) = Studio::pair();
    fs::create_dir(a.path("p")).unwrap();
    let file = File::create(a.path("p/sparse")).unwrap();
    file.set_len(200 * GIB).unwrap();
    file.write_all_at(b"island", 150 * GIB).unwrap();
    drop(file);
    sync(&a, &b);

    let file = File::open(b.path("p/sparse")).unwrap();
    let mut bytes = [1; 10];
    file.read_exact_at(&mut bytes, 150 * GIB - 2).unwrap();
    assert_eq!((&bytes, file.metadata().unwrap().len()), (b"\0\0island\0\0", 200 * GIB));

    let space = nix::sys::statvfs::statvfs(&b.mount).unwrap();
    let disk = nix::sys::statvfs::statvfs(&b.data).unwrap();
    assert_eq!(space.blocks() * space.fragment_size(), disk.blocks() * disk.fragment_size());
    assert!(space.blocks_available() > 0 && space.name_max() == 255);
}

#[test]
fn n5_a_folder_of_100_000_entries_lists_each_once() {
    const WRITERS: usize = 8;
    let (_studio, a, b) = Studio::pair();
    let names: Vec<_> = (0..100_000).map(|frame| format!("shot.{frame:06}.exr")).collect();
    fs::create_dir(a.path("p")).unwrap();
    std::thread::scope(|scope| {
        for share in names.chunks(names.len() / WRITERS) {
            scope.spawn(|| {
                share.iter().for_each(|name| drop(File::create(a.path("p").join(name)).unwrap()))
            });
        }
    });
    sync(&a, &b);
    assert!(names_in(a.path("p")) == names && names_in(b.path("p")) == names);
}

#[test]
fn a_listing_survives_deletions_and_agrees_with_stat() {
    let (studio, a, b) = Studio::pair();
    for frame in 0..500 {
        a.write(format!("p/{frame}"), "old");
    }
    a.sync();
    studio.administer(&["admin", "grant", &b.user, "p", "admin"]).unwrap();
    sync(&a, &b);
    // A second open version makes the kernel's number for the file differ from its `st_ino`.
    let held = File::open(b.path("p/7")).unwrap();
    a.write("p/7", "new");
    sync(&a, &b);

    let mut listed = 0;
    for entry in fs::read_dir(b.path("p")).unwrap().map(Result::unwrap) {
        assert_eq!(entry.ino(), fs::metadata(entry.path()).unwrap().ino());
        fs::remove_file(entry.path()).unwrap();
        listed += 1;
    }
    assert_eq!((listed, held.metadata().unwrap().nlink()), (500, 0));
    fs::remove_dir(b.path("p")).unwrap();
    sync(&b, &a);
    assert!(!a.path("p").exists());
}

#[test]
fn n5_hard_links_devices_and_exchanges_are_refused() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("f", "f");
    a.write("g", "g");
    assert_eq!(errno(fs::hard_link(a.path("f"), a.path("link"))), libc::EXDEV);
    for kind in [SFlag::S_IFCHR, SFlag::S_IFBLK, SFlag::S_IFIFO, SFlag::S_IFSOCK] {
        assert_eq!(mknod(&a.path("node"), kind, Mode::S_IRWXU, 0x103), Err(nix::Error::EPERM));
    }
    let rename = |flags| renameat2(AT_FDCWD, &a.path("f"), AT_FDCWD, &a.path("g"), flags);
    assert_eq!(rename(RenameFlags::RENAME_EXCHANGE), Err(nix::Error::EINVAL));
    assert_eq!(rename(RenameFlags::RENAME_NOREPLACE), Err(nix::Error::EEXIST));
    assert_eq!(names_in(&a.mount), ["f", "g"]);
    assert_eq!([a.text("f"), a.text("g")], ["f", "g"]);
}

#[test]
fn n1_different_names_that_are_not_utf8_stay_different() {
    // Shift-JIS and GBK pairs whose second bytes are one ASCII letter in its two cases.
    const NAMES: [&[u8]; 4] = [b"\x83\x41.wav", b"\x83\x61.wav", b"\x81\x41.exr", b"\x81\x61.exr"];
    let (_studio, a, b) = Studio::pair();
    for style in SaveStyle::ALL {
        let folder = std::path::PathBuf::from(format!("p/{style:?}"));
        let files = NAMES.map(|name| (folder.join(OsStr::from_bytes(name)), name));
        fs::create_dir_all(a.path(&folder)).unwrap();
        files.iter().for_each(|(file, name)| style.save(&a.path(file), name).unwrap());
        sync(&a, &b);
        files.iter().for_each(|(file, name)| assert_eq!(b.read(file), *name));
    }
    assert_no_conflicts(&[&a, &b]);
}
