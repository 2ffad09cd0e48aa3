//! What counts as a save, and that each one is kept, whole and once.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use libc::{O_APPEND, O_CREAT, O_RDWR, O_TRUNC, O_WRONLY};
use rushes_lab::load::Sequence;

use crate::support::*;

/// What each item of a file's history holds, oldest first.
fn contents_in_history(workstation: &Workstation, name: &str) -> Vec<String> {
    let history = workstation.history(name);
    let files = history.iter().filter_map(|item| item["file"].as_str());
    files.map(|file| fs::read_to_string(file).unwrap()).collect()
}

#[test]
fn s1_a_save_in_any_style_is_one_version_and_never_seen_in_part() {
    const SAVES: u64 = 6;
    let (studio, a, b) = Studio::pair();
    let mut editor = studio.program();
    for style in SaveStyle::ALL {
        let name = format!("p/{style:?}");
        // Longer and shorter by turns, and on both sides of a block's size.
        let lengths = (0..=SAVES).map(|save| 100 * KIB + save % 2 * 2 * MIB + save);
        let versions: Vec<_> = lengths.map(|length| random_bytes(length, length)).collect();
        a.write(&name, &versions[0]);
        sync(&a, &b);

        std::thread::scope(|scope| {
            let watcher = scope.spawn(|| {
                let mut latest = 0;
                wait_until("B has seen the last save", || {
                    let seen = b.read(&name);
                    let version = versions.iter().position(|version| *version == seen);
                    let version = version.unwrap_or_else(|| panic!("{style:?}: a mix of saves"));
                    assert!(version >= latest, "{style:?}: went back from {latest} to {version}");
                    latest = version;
                    latest == versions.len() - 1
                });
            });
            editor.read(a.path(&name)).unwrap();
            for version in &versions[1..] {
                editor.save(a.path(&name), version, style).unwrap();
                a.sync();
            }
            watcher.join().unwrap();
        });
        assert_eq!(b.history(&name).len(), versions.len(), "{style:?}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s1_a_slow_save_in_any_style_shows_nothing_until_it_is_whole() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    let begin = |(style, file)| SlowSave::begun(studio.program(), &a.path(file), "v2, new", style);
    let saves: Vec<_> = by_style("p").map(begin).collect();
    // Longer than an unlink or a rename waits for the rest of its save.
    std::thread::sleep(Duration::from_secs(3));
    sync(&a, &b);
    by_style("p").for_each(|(_, file)| assert_eq!(b.text(&file), "v1", "{file}"));
    saves.into_iter().for_each(|save| save.finish().unwrap());
    sync(&a, &b);
    by_style("p").for_each(|(_, file)| assert_eq!(story(&b, &file), ["v1", "v2, new"], "{file}"));
}

#[test]
fn s1_a_restart_between_emptying_a_name_and_refilling_it_still_makes_one_version() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    for (style, file) in by_style("p") {
        let mut save = SlowSave::new(studio.program(), &a.path(&file), "v2", style);
        while save.steps_left() > 0 && a.path(&file).exists() {
            save.step().unwrap();
        }
        if save.steps_left() > 0 {
            studio.crash_and_restart(&a.name);
            // Long enough for the hub to hear, had the step been sent.
            std::thread::sleep(Duration::from_millis(500));
            assert_eq!(b.text(&file), "v1", "{file}");
        }
        save.finish().unwrap();
        sync(&a, &b);
        assert_eq!(story(&b, &file), ["v1", "v2"], "{file}");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s2_a_save_survives_a_crash_straight_after_close_or_fsync() {
    let (studio, a, b) = Studio::pair();
    let sizes = [10, 3 * MIB];
    let cases = || SaveStyle::ALL.into_iter().flat_map(|style| sizes.map(|size| (style, size)));
    for (style, size) in cases() {
        a.write(format!("p/{style:?}-{size}"), "old");
    }
    a.sync();
    studio.go_offline(&a);

    let mut editor = studio.program();
    let synced = editor.open(a.path("p/synced"), O_WRONLY | O_CREAT).unwrap();
    editor.write(synced, "synced and still open").unwrap();
    editor.sync(synced).unwrap();
    for (style, size) in cases() {
        editor.save(a.path(format!("p/{style:?}-{size}")), random_bytes(1, size), style).unwrap();
    }
    studio.kill(&[&a.name]).unwrap();
    studio.heal(&[&a.name]).unwrap();
    studio.start(&[&a.name]).unwrap();

    sync(&a, &b);
    for workstation in [&a, &b] {
        assert_eq!(workstation.text("p/synced"), "synced and still open");
        for (style, size) in cases() {
            let name = format!("p/{style:?}-{size}");
            assert!(workstation.read(&name) == random_bytes(1, size), "{name}");
            assert_eq!(workstation.history(&name).len(), 2, "{name}");
        }
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s2_a_synchronous_write_survives_a_crash_with_its_file_still_open() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (a, mut program) = (studio.workstation("soho-1"), studio.program());
    let modes =
        [O_WRONLY | libc::O_DSYNC, O_WRONLY | libc::O_SYNC | O_APPEND, O_RDWR | libc::O_SYNC];
    let names = modes.map(|flags| flags.to_string());
    names.iter().for_each(|name| a.write(name, "old"));
    for (name, flags) in names.iter().zip(modes) {
        let file = program.open(a.path(name), flags).unwrap();
        program.write(file, "new").unwrap();
    }
    studio.crash_and_restart(&a.name);
    assert_eq!(names.map(|name| a.text(name)), ["new", "oldnew", "new"]);
}

#[test]
fn s2_fsync_through_a_read_only_descriptor_saves_what_another_has_written() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (a, mut writer) = (studio.workstation("soho-1"), studio.program());
    let names = ["synced by its writer", "synced by another", "not synced"];
    for name in names {
        a.write(name, "old");
        let file = writer.open(a.path(name), O_WRONLY).unwrap();
        writer.write(file, "new").unwrap();
    }
    let read_only = writer.open(a.path(names[0]), libc::O_RDONLY).unwrap();
    writer.sync(read_only).unwrap();
    File::open(a.path(names[1])).unwrap().sync_all().unwrap();
    studio.crash_and_restart(&a.name);
    assert_eq!(names.map(|name| a.text(name)), ["new", "new", "old"]);
}

#[test]
fn s2_damage_to_the_queues_last_commit_is_reported_and_spares_earlier_saves() {
    let (studio, a, b) = Studio::pair();
    a.write("p/earlier", "old");
    a.sync();
    studio.go_offline(&a);
    a.write("p/earlier", random_bytes(1, MIB));
    a.write("p/last", random_bytes(2, MIB));
    studio.kill(&[&a.name]).unwrap();
    let path = studio.node(&a.name).unwrap().data.join("queue.log1");
    let mut log = fs::read(&path).unwrap();
    // The mark that ends the log starts with its generation, inverted.
    let generation = u64::from_le_bytes(*log.first_chunk().unwrap());
    let end = memchr::memmem::rfind(&log, &(!generation).to_le_bytes()).unwrap();
    *log[..end].iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
    fs::write(path, log).unwrap();
    studio.heal(&[&a.name]).unwrap();
    studio.start(&[&a.name]).unwrap();

    assert_told(&a, "the disk damaged");
    crate::queue_faults::sync_the_rest(&a, &b, "then delete the folder");
    assert!(b.read("p/earlier") == random_bytes(1, MIB));
}

#[test]
fn s3_early_closes_make_no_empty_or_half_version() {
    let (_studio, a, b) = Studio::pair();
    a.shell(
        "mkdir p; echo one > p/echo; echo two > p/echo
         { echo first; sleep 0.3; /bin/echo second; echo third; } > p/children",
    );
    a.write("p/mapped", "........");
    let file = File::options().read(true).write(true).open(a.path("p/mapped")).unwrap();
    let mut mapping = Mapping::writable(&file, 8);
    mapping.store(0, b"half");
    drop(file);
    mapping.store(4, b"done");
    drop(mapping);

    wait_until("the mapping's stores arrive", || a.text("p/mapped") == "halfdone");
    sync(&a, &b);
    assert_eq!(contents_in_history(&b, "p/echo"), ["one\n", "two\n"]);
    assert_eq!(contents_in_history(&b, "p/children"), ["first\nsecond\nthird\n"]);
    assert_eq!(contents_in_history(&b, "p/mapped"), ["........", "halfdone"]);
}

#[test]
fn s3_a_program_that_starts_a_child_in_mid_save_makes_one_version() {
    let (studio, a, b) = Studio::pair();
    share(&a, &b, ["p/f"]);
    let mut writer = studio.program();
    let file = writer.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    for part in ["first", " second"] {
        // The child closes its copy of the descriptor as it starts.
        writer.run(&["true"]).unwrap();
        sync(&a, &b);
        assert_eq!([a.text("p/f"), b.text("p/f")], ["v1"; 2]);
        writer.write(file, part).unwrap();
    }
    writer.close(file).unwrap();
    sync(&a, &b);
    assert_eq!(story(&b, "p/f"), ["v1", "first second"]);
}

fn check_interrupted_replacement(interrupt: impl Fn(&Studio, &Workstation, Vec<Program>)) {
    let (studio, a, b) = Studio::pair();
    let files = || by_style("p").filter(|(style, _)| *style != SaveStyle::InPlace);
    files().for_each(|(_, file)| a.write(file, "the last save"));
    a.sync();
    let begin = |(style, file)| {
        let save = SlowSave::begun(studio.program(), &a.path(file), "half of the", style);
        (save.program, save.written.strip_prefix(&a.mount).unwrap().to_owned())
    };
    let (editors, written): (Vec<_>, Vec<_>) = files().map(begin).unzip();
    interrupt(&studio, &a, editors);

    for ((_, file), written) in files().zip(written) {
        assert_eq!(a.text(&file), "the last save", "{file}");
        sync(&a, &b);
        assert_eq!(b.text(&file), "the last save", "{file}");
        assert_eq!(story(&b, &file), ["the last save", "unfinished:half of the"], "{file}");
        let is_told = |path: &std::path::Path, text: &str| {
            let notices = a.status()["notices"].take();
            notices.as_array().unwrap().iter().any(|it| {
                it["path"] == json!(a.path(path)) && it["text"].as_str().unwrap().starts_with(text)
            })
        };
        wait_until("the author is told", || is_told(file.as_ref(), "was left unfinished"));
        // A temporary file had no content, so S5 applies to it as well.
        if written != file {
            assert_eq!(b.text(&written), "half of the", "{file}");
            assert!(is_told(&written, "may be unfinished"), "{file}");
        }
        b.write(&file, "not frozen");
        sync(&b, &a);
        assert_eq!(a.text(&file), "not frozen");
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn s4_a_killed_program_leaves_the_last_save() {
    check_interrupted_replacement(|_, _, editors| {
        editors.into_iter().for_each(|editor| editor.kill().unwrap());
    });
}

#[test]
fn s4_a_crashed_workstation_leaves_the_last_save() {
    check_interrupted_replacement(|studio, a, _editors| {
        // Any save syncs the journal, and with it the record that those files are open.
        a.write("p/other", "");
        studio.crash_and_restart(&a.name);
    });
}

#[test]
fn s4_a_killed_child_spoils_its_shells_redirection() {
    let (_studio, a, b) = Studio::pair();
    a.write("p/f", "the last save");
    a.shell("{ sh -c 'printf half; kill -9 $$' || true; } > p/f");
    sync(&a, &b);
    assert_eq!([a.text("p/f"), b.text("p/f")], ["the last save"; 2]);
}

#[test]
fn s5_a_killed_program_keeps_what_it_appended_overwrote_or_created() {
    let (studio, a, b) = Studio::pair();
    a.write("p/log", "one ");
    a.write("p/patched", "0123456789");
    a.write("p/was empty", "");
    a.sync();
    let mut program = studio.program();
    for (name, flags) in [
        ("p/log", O_WRONLY | O_APPEND),
        ("p/patched", O_RDWR),
        ("p/was empty", O_WRONLY | O_TRUNC),
        ("p/new", O_WRONLY | O_CREAT | O_TRUNC),
    ] {
        let file = program.open(a.path(name), flags).unwrap();
        program.write(file, "two").unwrap();
    }
    program.kill().unwrap();

    let texts =
        |on: &Workstation| ["p/log", "p/patched", "p/was empty", "p/new"].map(|f| on.text(f));
    assert_eq!(texts(&a), ["one two", "two3456789", "two", "two"]);
    sync(&a, &b);
    assert_eq!(texts(&b), texts(&a));
}

#[test]
fn s8_a_full_disk_fails_the_write_and_loses_no_queued_save() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.cache_bytes = 16 * MIB;
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 96 * MIB));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    a.write("p/first", "");
    a.sync();
    studio.go_offline(&a);
    let queued = random_bytes(1, 32 * MIB);
    a.write("p/queued", &queued);

    let mut program = studio.program();
    let file = program.open(a.path("p/filler"), O_WRONLY | O_CREAT).unwrap();
    let filler = random_bytes(2, 96 * MIB);
    let mut chunks = filler.chunks(MIB as usize).map(|chunk| program.write(file, chunk));
    assert_eq!(errno(chunks.find(Result::is_err).unwrap()), libc::ENOSPC);
    let accepted = program.size(file).unwrap() as usize;
    program.close(file).unwrap();
    assert!(accepted > 0 && a.read("p/queued") == queued);

    studio.go_online(&a);
    sync(&a, &b);
    assert!(b.read("p/queued") == queued && b.read("p/filler") == filler[..accepted]);
    wait_until("there is room again", || fs::write(a.path("p/later"), &queued).is_ok());
}

#[test]
fn s8_reading_more_than_the_cache_holds_evicts_no_queued_save() {
    let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    let studio =
        Studio::up_after(&spec, |lab| lab.set_arguments("soho-1", &["--upload-limit=1mbit"]));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (footage, queued) = (random_bytes(1, 64 * MIB), random_bytes(2, 12 * MIB));
    b.write("p/footage", &footage);
    sync(&b, &a);
    a.write("p/queued", &queued);
    assert!(a.read("p/footage") == footage);
    assert_eq!(a.status()["queued"], 1);

    studio.set_arguments(&a.name, &[]).unwrap();
    studio.crash_and_restart(&a.name);
    sync(&a, &b);
    assert!(b.read("p/queued") == queued);
}

/// A studio whose offices' traffic can be counted.
fn counted_pair(uplink: Option<&str>) -> (Studio, Workstation, Workstation) {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.namespaces = true;
    spec.links.uplink = uplink.map(|rate| rate.parse().unwrap());
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, a, b)
}

#[test]
fn s9_a_small_save_overtakes_one_of_5_gb() {
    // The large save needs over half an hour of this uplink.
    let (studio, a, b) = counted_pair(Some("20mbit"));
    Sequence::movie(1, 5_000_000_000).write(&a.path("p")).unwrap();
    let sent = || studio.traffic("soho").unwrap().tx_bytes;
    // Its blocks go first as those of a draft, and after a restart as those of a queued save.
    let mut seeds = 2..;
    for project in ["straight after", "after a restart"] {
        let before = sent();
        wait_until("the large save is on its way", || sent() > before + MIB);
        for (style, file) in by_style(project) {
            let small = random_bytes(seeds.next().unwrap(), 100_000);
            fs::create_dir_all(a.path(folder_of(&file))).unwrap();
            style.save(&a.path(&file), &small).unwrap();
            let has_arrived = || fs::read(b.path(&file)).is_ok_and(|it| it == small);
            wait_until("B has the small file", has_arrived);
        }
        studio.crash_and_restart(&a.name);
    }
    assert!(!b.path("p/shot.mov").exists());
}

#[test]
fn s10_a_patch_moves_its_block_and_a_copy_or_move_nothing() {
    let (studio, a, b) = counted_pair(None);
    let mut content = random_bytes(1, 96 * MIB);
    b.write("p/large", &content);
    sync(&b, &a);
    let moved_by = |change: &mut dyn FnMut()| {
        let total = || studio.traffic("soho").map(|bytes| bytes.rx_bytes + bytes.tx_bytes).unwrap();
        let before = total();
        change();
        a.sync();
        total() - before
    };

    let copied = moved_by(&mut || drop(a.shell("cp p/large p/copy; mkdir q; mv p/copy q/moved")));
    assert!(copied < 256 * KIB, "a copy and a move took {copied} bytes");
    let (patch, offset) = ([7; 4096], 50 * MIB + 12_345);
    let patched = moved_by(&mut || {
        let file = File::options().write(true).open(a.path("p/large")).unwrap();
        file.write_all_at(&patch, offset).unwrap();
    });
    // One block comes down and goes up again.
    assert!(patched < 5 * MIB / 2, "4 KiB took {patched} bytes");

    b.sync();
    assert!(b.read("q/moved") == content);
    content[offset as usize..][..patch.len()].copy_from_slice(&patch);
    assert!(b.read("p/large") == content);
}

#[test]
fn s11_ffmpeg_writes_the_same_bytes_as_on_a_local_disk() {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(a.path("p")).unwrap();
    for (name, options) in [
        ("clip.mov", "-c:v prores_ks"),
        ("clip.mxf", "-c:v mpeg2video -q:v 2"),
        ("clip.mp4", "-c:v mpeg4 -q:v 2 -movflags +faststart"),
    ] {
        // The second run replaces a saved file, so ffmpeg must reread its draft and not that.
        for seconds in [1, 2] {
            for folder in [studio.scratch(), a.path("p")] {
                let line = format!(
                    "-v error -y -f lavfi -i testsrc2=s=960x540:r=25:d={seconds} -bitexact {options}"
                );
                succeed(Command::new("ffmpeg").args(line.split(' ')).arg(folder.join(name)));
            }
        }
        sync(&a, &b);
        let (expected, name) =
            (fs::read(studio.scratch().join(name)).unwrap(), format!("p/{name}"));
        assert!(a.read(&name) == expected && b.read(&name) == expected, "{name}");
        assert_eq!(b.history(&name).len(), 2, "{name}");
    }
}

#[test]
fn s12_times_modes_and_xattrs_outlast_the_commit() {
    let (studio, a, b) = Studio::pair();
    share_by_style(&a, &b, "p");
    studio.go_offline(&a);
    a.write("p/plain", "x");
    by_style("p").for_each(|(style, file)| style.save(&a.path(file), b"x").unwrap());
    let times = |on: &Workstation| -> Vec<_> {
        let files = by_style("p").map(|(_, file)| file).chain(["p/plain".into()]);
        files.map(|file| fs::metadata(on.path(file)).unwrap().modified().unwrap()).collect()
    };
    let written = times(&a);

    let source = studio.scratch().join("source");
    let supplied = UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    fs::write(&source, "x").unwrap();
    fs::set_permissions(&source, fs::Permissions::from_mode(0o751)).unwrap();
    File::open(&source).unwrap().set_modified(supplied).unwrap();
    let source = source.display();
    a.shell(&format!(
        "setfattr -n user.shot -v 042 {source}; cp -a {source} p/cp; rsync -aX {source} p/rsync"
    ));
    studio.go_online(&a);
    sync(&a, &b);
    assert_eq!(times(&a), written);
    studio.crash_and_restart(&a.name);

    for workstation in [&a, &b] {
        assert_eq!(times(workstation), written);
        for name in ["p/cp", "p/rsync"] {
            let kept = fs::metadata(workstation.path(name)).unwrap();
            assert_eq!(
                (kept.modified().unwrap(), kept.mode() & 0o7777),
                (supplied, 0o751),
                "{name}"
            );
            assert_eq!(
                workstation.shell(&format!("getfattr --only-values -n user.shot {name}")),
                "042"
            );
            assert_eq!(workstation.history(name).len(), 1, "{name}");
        }
    }
}

#[test]
fn a_files_ctime_moves_when_it_is_changed_and_not_when_it_is_opened_or_closed() {
    let (_studio, a, _b) = Studio::pair();
    let ctime = |of: fs::Metadata| (of.ctime(), of.ctime_nsec());
    a.write("p/f", "data");
    a.sync();
    let before = ctime(fs::metadata(a.path("p/f")).unwrap());
    let file = File::options().write(true).open(a.path("p/f")).unwrap();
    assert_eq!(ctime(file.metadata().unwrap()), before);
    file.set_len(0).unwrap();
    let changed = ctime(file.metadata().unwrap());
    assert!(changed > before, "{changed:?} after truncating, and {before:?} before");
    drop(file);
    a.sync();
    assert_eq!(ctime(fs::metadata(a.path("p/f")).unwrap()), changed);
}

#[test]
fn an_inode_that_was_emptied_and_closed_has_the_new_time() {
    let (_studio, a, _b) = Studio::pair();
    a.write("p/f", "data");
    a.sync();
    // Holds the inode without opening it, as a `stat` that races with the release does.
    let inode = File::options().read(true).custom_flags(libc::O_PATH).open(a.path("p/f")).unwrap();
    let before = inode.metadata().unwrap().modified().unwrap();
    drop(File::create(a.path("p/f")).unwrap());
    a.sync();
    let after = inode.metadata().unwrap();
    assert_eq!(after.len(), 0);
    assert!(after.modified().unwrap() > before);
}
