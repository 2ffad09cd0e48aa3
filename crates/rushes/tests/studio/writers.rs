//! Several programs on one workstation that have one file open, and when their work is a save.

mod large_calls;
mod late_saves;
mod races;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

/// A workstation on which `p/f` has been committed as `old`.
pub fn alone_with_file() -> (Studio, Workstation) {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let a = studio.workstation("soho-1");
    a.write("p/f", "old");
    a.sync();
    (studio, a)
}

/// Waits for the history, as a release can come after its `close` has returned.
#[track_caller]
pub fn assert_story(a: &Workstation, file: &str, expected: &[&str]) {
    wait_until("the history is long enough", || {
        a.sync();
        a.history(file).len() >= expected.len() || a.status()["open_files"] == 0
    });
    a.sync();
    assert_eq!(story(a, file), expected, "{file}");
}

/// A child that has the file as its output, and runs `script` once its input is closed.
pub fn heir(file: &File, script: &str) -> Child {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("read line; {script}")]).stdin(Stdio::piped());
    command.stdout(file.try_clone().unwrap()).spawn().unwrap()
}

fn read_write(a: &Workstation, file: &str) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(a.path(file)).unwrap()
}

#[test]
fn w1_a_closed_save_is_a_version_though_another_program_has_the_file_open() {
    let (studio, a) = alone_with_file();
    let (mut holder, mut saver) = (studio.program(), studio.program());
    let held = holder.open(a.path("p/f"), O_RDWR).unwrap();
    saver.save(a.path("p/f"), "one", SaveStyle::Truncate).unwrap();
    holder.write_at(held, 0, "two").unwrap();
    holder.close(held).unwrap();
    assert_story(&a, "p/f", &["old", "one", "two"]);
}

#[test]
fn w1_a_closed_save_is_a_version_though_its_release_never_comes() {
    let (studio, a) = alone_with_file();
    let mut holder = studio.program();
    let held = holder.open(a.path("p/f"), O_RDWR).unwrap();
    let mut file = read_write(&a, "p/f");
    let mut idle = heir(&file, "true");
    file.write_all(b"one").unwrap();
    drop(file);
    holder.write_at(held, 0, "two").unwrap();
    holder.close(held).unwrap();
    idle.wait().unwrap();
    assert_story(&a, "p/f", &["old", "one", "two"]);
}

#[test]
fn w1_two_replacements_that_cross_are_both_whole_versions() {
    let (studio, a) = alone_with_file();
    let (mut first, mut second) = (studio.program(), studio.program());
    let early = first.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    first.write(early, "aaa").unwrap();
    let late = second.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    second.write(late, "bbbbb").unwrap();
    first.write(early, "A").unwrap();
    second.close(late).unwrap();
    assert_eq!(a.text("p/f"), "bbbbb");
    first.close(early).unwrap();
    // The file ends as it does on a local disk.
    assert_story(&a, "p/f", &["old", "bbbbb", "aaaA", "bbbAb"]);
}

#[test]
fn w30_a_writer_that_fills_a_file_from_nothing_spares_what_others_go_on_to_close() {
    let (studio, a) = alone_with_file();
    for (name, before, flags, expected) in [
        ("p/crossed", "", O_TRUNC, &["", "B", "aaa", "Baa"][..]),
        ("p/empty", "", O_APPEND, &["", "aaa", "B", "Baa"]),
        ("p/full", "old", O_APPEND, &["old", "oldaaa", "Baa"]),
    ] {
        a.write(name, before);
        a.sync();
        let (mut other, mut filler) = (studio.program(), studio.program());
        let filled = filler.open(a.path(name), O_WRONLY | O_TRUNC).unwrap();
        let file = other.open(a.path(name), O_WRONLY | flags).unwrap();
        other.write(file, "aaa").unwrap();
        filler.write(filled, "B").unwrap();
        filler.close(filled).unwrap();
        other.close(file).unwrap();
        assert_story(&a, name, expected);
    }
}

#[test]
fn w58_a_save_that_writes_over_all_of_anothers_patch_is_one_version() {
    let (studio, a) = alone_with_file();
    let (mut filler, mut patcher) = (studio.program(), studio.program());
    let filled = filler.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    filler.write(filled, "x").unwrap();
    let patched = patcher.open(a.path("p/f"), O_WRONLY).unwrap();
    patcher.write(patched, "xY").unwrap();
    patcher.close(patched).unwrap();
    filler.write(filled, "ZZ").unwrap();
    filler.close(filled).unwrap();
    wait_until("it is closed", || a.status()["open_files"] == 0);
    assert_story(&a, "p/f", &["old", "xYd", "xZZ"]);
}

#[test]
fn w58_a_large_replacement_that_was_crossed_is_two_versions_only_if_a_byte_differs() {
    let (studio, a) = alone_with_file();
    let (bytes, half) = (random_bytes(1, 3 * MIB), 2 * MIB as usize);
    for (name, patch_at, versions) in [("p/same", 2 * MIB + 9, 3), ("p/other", 2 * MIB - 1, 4)] {
        a.write(name, "old");
        let mut filler = File::create(a.path(name)).unwrap();
        filler.write_all(&bytes[..half]).unwrap();
        // A child would only be finishing this process's output.
        let mut patcher = studio.program();
        let patched = patcher.open(a.path(name), O_WRONLY | O_TRUNC).unwrap();
        patcher.write(patched, &bytes[..patch_at as usize]).unwrap();
        patcher.write(patched, [!bytes[patch_at as usize]]).unwrap();
        patcher.close(patched).unwrap();
        filler.write_all(&bytes[half..]).unwrap();
        filler.sync_all().unwrap();
        a.sync();
        assert_eq!(a.history(name).len(), versions, "{name}");
        assert_eq!(a.read(name) == bytes, versions == 3);
        // Its next save is built on that one.
        filler.write_all(b"more").unwrap();
        drop(filler);
        assert!(a.read(name).ends_with(b"more"));
    }
    assert_no_conflicts(&[&a]);
}

#[test]
fn w34_a_file_that_is_filled_from_nothing_is_a_version_though_another_writes_over_it_in_place() {
    let (studio, a) = alone_with_file();
    a.write("p/empty", "");
    for (name, closes_first, expected) in [
        ("p/f", false, &["old", "YYd", "xxZ", "YYZ"][..]),
        ("p/f", true, &["old", "YYd", "xxZ", "YYZ", "YYZ", "xxZ", "YYZ"]),
        ("p/empty", false, &["", "xxZ", "YYZ"]),
        ("p/new", true, &["YY", "xxZ", "YYZ"]),
    ] {
        let (mut filler, mut patcher) = (studio.program(), studio.program());
        let filled = filler.open(a.path(name), O_WRONLY | O_CREAT | O_TRUNC).unwrap();
        filler.write(filled, "xx").unwrap();
        let patched = patcher.open(a.path(name), O_WRONLY).unwrap();
        patcher.write(patched, "YY").unwrap();
        if closes_first {
            patcher.close(patched).unwrap();
        }
        filler.write(filled, "Z").unwrap();
        filler.close(filled).unwrap();
        if !closes_first {
            patcher.close(patched).unwrap();
        }
        // The file ends as it does on a local disk.
        assert_story(&a, name, expected);
    }
    assert_no_conflicts(&[&a]);
}

#[test]
fn w39_a_script_that_reopens_its_own_output_makes_one_version() {
    let (_studio, a) = alone_with_file();
    let mut expected = vec!["old"];
    for (script, outcome) in [
        ("printf head; printf + >> /dev/stdout", &["head+"][..]),
        ("printf head; printf + | tee -a /dev/fd/3 3>&1 > /dev/null", &["head+"]),
        ("printf head; printf new > /dev/stdout", &["new"]),
        ("printf a; exec >> /dev/stdout; printf b; printf c >> /dev/stdout", &["abc"]),
        ("printf half; printf + >> /dev/stdout; kill -9 $$", &["unfinished:half+"]),
        ("printf half >> /dev/stdout; kill -9 $$", &["unfinished:half"]),
        // By its name, that is another writer's save.
        ("printf head; printf + >> p/f", &["abc+", "head+"]),
    ] {
        a.shell(&match script.starts_with("printf half >>") {
            true => format!("{{ bash -c '{script}' || true; }} > p/f"),
            false => format!("bash -c '{script}' > p/f || true"),
        });
        a.wait_for_status("open_files", 0);
        expected.extend(outcome);
        assert_story(&a, "p/f", &expected);
    }
}

#[test]
fn w36_a_time_that_is_set_after_stores_through_a_mapping_stays() {
    let (_studio, a) = alone_with_file();
    let time = UNIX_EPOCH + Duration::from_secs(7);
    for (content, stores_later) in [("one", false), ("two", true)] {
        let file = read_write(&a, "p/f");
        let mut mapping = Mapping::writable(&file, 3);
        mapping.store(0, b"one");
        file.set_modified(time).unwrap();
        if stores_later {
            mapping.store(0, b"two");
        }
        drop((mapping, file));
        a.wait_for_status("open_files", 0);
        a.sync();
        assert_eq!(a.text("p/f"), content);
        assert_eq!(fs::metadata(a.path("p/f")).unwrap().modified().unwrap() != time, stores_later);
    }
}

#[test]
fn w4_a_close_or_fsync_never_publishes_anothers_unfinished_replacement() {
    let (studio, a) = alone_with_file();
    let (mut tagger, mut logger, mut replacer) =
        (studio.program(), studio.program(), studio.program());
    let tagged = tagger.open(a.path("p/f"), O_RDWR).unwrap();
    tagger.write_at(tagged, 0, "O").unwrap();
    let half = replacer.open(a.path("p/f"), O_WRONLY | O_TRUNC).unwrap();
    replacer.write(half, "half").unwrap();
    let read_only = logger.open(a.path("p/f"), O_RDONLY).unwrap();
    logger.sync(read_only).unwrap();
    tagger.close(tagged).unwrap();
    assert_eq!(a.text("p/f"), "Old");
    let log = logger.open(a.path("p/f"), O_RDWR | O_APPEND).unwrap();
    logger.write(log, "+1").unwrap();
    logger.sync(log).unwrap();
    logger.write(log, "+2").unwrap();
    assert_eq!(logger.read_at(log, 0, 99).unwrap(), b"half+1+2");

    replacer.kill().unwrap();
    wait_until("the half is withdrawn", || logger.read_at(log, 0, 99).unwrap() == b"Old+1+2");
    wait_until("it has been kept", || a.history("p/f").iter().any(|it| it["kind"] == "unfinished"));
    logger.write(log, "+3").unwrap();
    logger.close(log).unwrap();
    assert_story(&a, "p/f", &["old", "Old", "Old+1", "unfinished:half+1+2", "Old+1+2+3"]);
    assert_no_conflicts(&[&a]);
}

#[test]
fn a_writer_that_looks_at_anothers_unsaved_work_does_not_conflict_with_it() {
    let (studio, a) = alone_with_file();
    let mut programs = [studio.program(), studio.program()];
    let files = programs.each_mut().map(|program| {
        let file = program.open(a.path("p/f"), O_RDWR).unwrap();
        program.write(file, "a").unwrap();
        program.sync(file).unwrap();
        file
    });
    let [first, second] = &mut programs;
    second.write(files[1], "b").unwrap();
    assert_eq!(first.read_at(files[0], 0, 9).unwrap(), b"abd");
    first.write_at(files[0], 0, "new").unwrap();
    first.close(files[0]).unwrap();
    assert_story(&a, "p/f", &["old", "ald", "ald", "new"]);
}

#[test]
fn w25_emptying_a_log_keeps_the_lines_that_its_appender_had_not_saved() {
    let (studio, a) = alone_with_file();
    let mut service = studio.program();
    let log = service.open(a.path("p/f"), O_WRONLY | O_APPEND).unwrap();
    service.write(log, " line").unwrap();
    a.shell("truncate -s 0 p/f");
    service.write(log, "next").unwrap();
    service.close(log).unwrap();
    assert_story(&a, "p/f", &["old", "old line", "", "next"]);
}

#[test]
fn w25_shortening_a_log_keeps_the_lines_that_its_appender_had_not_saved() {
    let (studio, a) = alone_with_file();
    let mut service = studio.program();
    let log = service.open(a.path("p/f"), O_WRONLY | O_APPEND).unwrap();
    service.write(log, " line").unwrap();
    a.shell("truncate -s 1 p/f");
    service.write(log, "next").unwrap();
    service.close(log).unwrap();
    assert_story(&a, "p/f", &["old", "old line", "o", "onext"]);
}

#[test]
fn a_lock_through_a_reader_excuses_only_the_programs_of_whoever_opened_that() {
    let (studio, a, b) = Studio::pair();
    for (file, is_own) in [("p/own/f", true), ("p/other/f", false)] {
        a.shell(&format!("mkdir -p {}; printf ann > {file}", folder_of(file)));
        sync(&a, &b);
        b.write(file, "bob");
        sync(&b, &a);
        if is_own {
            a.shell(&format!("(flock 9; printf blind > {file}) 9< {file}"));
            assert_story(&a, file, &["ann", "bob", "blind"]);
        } else {
            let mut holder = Command::new("flock");
            holder.arg(a.path(file)).args(["sh", "-c", "echo; read line"]);
            let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            studio.program().save(a.path(file), "blind", SaveStyle::Truncate).unwrap();
            holder.wait().unwrap();
            converge(&a, &b);
            assert_conflict(&[&a, &b], file, "bob", &["blind"]);
        }
    }
}

#[test]
fn a_script_that_has_emptied_a_file_can_fill_it_through_another_open() {
    let (_studio, a) = alone_with_file();
    assert_eq!(a.shell("exec 9> p/f; env printf new >> p/f; cat p/f"), "new");
    assert_story(&a, "p/f", &["old", "new"]);
}

#[test]
fn w6_a_file_that_is_renamed_before_it_is_closed_is_one_version() {
    let (studio, a) = alone_with_file();
    let (mut editor, mut expected) = (studio.program(), vec!["old"]);
    // What the scratch file held, and what is written before and after its rename.
    for (held, before, after, whole) in [
        ("", "one", "", "one"),
        ("", "t", "wo", "two"),
        ("", "", "three", "three"),
        ("left over", "four", "", "four"),
    ] {
        editor.save(a.path("p/scratch"), held, SaveStyle::Truncate).unwrap();
        a.sync();
        let file = editor.open(a.path("p/scratch"), O_WRONLY | O_TRUNC).unwrap();
        editor.write(file, before).unwrap();
        editor.rename(a.path("p/scratch"), a.path("p/f")).unwrap();
        a.sync();
        editor.write(file, after).unwrap();
        editor.close(file).unwrap();
        expected.push(whole);
        assert_story(&a, "p/f", &expected);
        assert_eq!(names_in(a.path("p")), ["f"]);
    }
    a.shell("touch p/scratch; exec 3> p/scratch; mv p/scratch p/f; printf five >&3");
    expected.push("five");
    assert_story(&a, "p/f", &expected);
}

#[test]
fn w6_a_scratch_file_that_another_program_is_about_to_fill_is_no_empty_version() {
    let (studio, a) = alone_with_file();
    a.write("p/scratch", "");
    let mut job = studio.program();
    let file = job.open(a.path("p/scratch"), O_WRONLY | O_TRUNC).unwrap();
    a.shell("mv p/scratch p/f");
    a.sync();
    job.write(file, "new").unwrap();
    job.close(file).unwrap();
    assert_story(&a, "p/f", &["old", "new"]);
}

#[test]
fn w7_the_next_open_sees_what_was_stored_through_a_mapping() {
    const LENGTH: usize = 8 * MIB as usize;
    let (studio, a) = alone_with_file();
    let mut other = studio.program();
    a.write("p/f", vec![0; LENGTH]);
    for value in 1..=12 {
        let mut mapping = Mapping::writable(&read_write(&a, "p/f"), LENGTH);
        mapping.store(0, &vec![value; LENGTH]);
        drop(mapping);
        let read = if value % 2 == 0 { a.read("p/f") } else { other.read(a.path("p/f")).unwrap() };
        assert_eq!(read[0], value);
    }
}

#[test]
fn w7_a_file_that_is_sized_mapped_and_closed_is_never_saved_as_zeros() {
    let (_studio, a) = alone_with_file();
    for (name, content) in [("p/f", b"one"), ("p/f.tmp", b"two")] {
        let file = read_write(&a, name);
        file.set_len(0).unwrap();
        file.set_len(3).unwrap();
        let mut mapping = Mapping::writable(&file, 3);
        drop(file);
        a.sync();
        mapping.store(0, content);
        drop(mapping);
        fs::rename(a.path(name), a.path("p/f")).unwrap();
    }
    assert_story(&a, "p/f", &["old", "one", "two"]);
}

#[test]
fn w8_emptying_a_file_is_saved_when_close_returns() {
    let (studio, a) = alone_with_file();
    let file = File::create(a.path("p/f")).unwrap();
    let mut idle = heir(&file, "true");
    drop(file);
    assert_eq!(a.shell("cat p/f"), "");
    studio.crash_and_restart(&a.name);
    idle.wait().unwrap();
    assert_story(&a, "p/f", &["old", ""]);
}

#[test]
fn w8_a_file_that_is_emptied_for_a_child_to_fill_is_never_an_empty_version() {
    let (_studio, a) = alone_with_file();
    for (script, expected) in [
        ("printf half; kill -9 $$", &["old", "unfinished:half"][..]),
        ("env printf a; env printf b; kill -9 $$", &["old", "unfinished:half", "unfinished:ab"]),
        ("printf new", &["old", "unfinished:half", "unfinished:ab", "new"]),
    ] {
        let mut job = heir(&File::create(a.path("p/f")).unwrap(), script);
        a.shell("cat p/f");
        job.wait().unwrap();
        assert_story(&a, "p/f", expected);
    }
}

#[test]
fn w21_a_descriptor_that_only_reads_keeps_its_version() {
    let (studio, a) = alone_with_file();
    let mut idle = heir(&read_write(&a, "p/f"), "true");
    let mut reader = File::open(a.path("p/f")).unwrap();
    studio.program().save(a.path("p/f"), "new", SaveStyle::InPlace).unwrap();
    let mut text = String::new();
    reader.read_to_string(&mut text).unwrap();
    idle.wait().unwrap();
    assert_eq!(text, "old");
}

#[test]
fn w24_a_copy_into_a_synchronous_file_and_a_time_set_on_a_draft_survive_a_crash() {
    let (studio, a) = alone_with_file();
    a.write("p/source", "new");
    let copy = File::options().write(true).custom_flags(libc::O_SYNC).open(a.path("p/f")).unwrap();
    let source = File::open(a.path("p/source")).unwrap();
    // This calls `copy_file_range`.
    assert_eq!(std::io::copy(&mut &source, &mut &copy).unwrap(), 3);
    let (mut stamped, time) =
        (File::create(a.path("p/new")).unwrap(), UNIX_EPOCH + Duration::from_secs(7));
    stamped.write_all(b"unsaved").unwrap();
    stamped.set_modified(time).unwrap();
    studio.crash_and_restart(&a.name);
    assert_eq!(a.text("p/f"), "new");
    assert_eq!(fs::metadata(a.path("p/new")).unwrap().modified().unwrap(), time);
}

/// The mount is frozen as the call returns, so no later sync can stand in for the call's own.
#[test]
fn w24_a_time_set_on_a_new_file_is_on_the_disk_as_the_call_returns() {
    let (studio, a) = alone_with_file();
    let mount = nix::unistd::Pid::from_raw(studio.node(&a.name).unwrap().pid.unwrap() as i32);
    let (mut stamped, time) =
        (File::create(a.path("p/new")).unwrap(), UNIX_EPOCH + Duration::from_secs(7));
    stamped.write_all(b"unsaved").unwrap();
    stamped.set_modified(time).unwrap();
    nix::sys::signal::kill(mount, nix::sys::signal::SIGSTOP).unwrap();
    studio.crash_and_restart(&a.name);
    assert_eq!(fs::metadata(a.path("p/new")).unwrap().modified().unwrap(), time);
}

#[test]
fn w23_calls_that_race_with_removals_never_fail_as_stale() {
    const CALLS: u64 = 1500;
    let (_studio, a) = alone_with_file();
    let race = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let calls = (0..CALLS).map(|_| {
            let [path, other] =
                [(); 2].map(|()| a.path(["p/f", "p/g"].choose(&mut random).unwrap()));
            match random.random_range(0..8) {
                0..3 => File::open(path).map(drop),
                3 => File::options().read(true).write(true).open(path).map(drop),
                4 => File::options().append(true).create(true).open(path).map(drop),
                5 => nix::unistd::truncate(&path, 0).map_err(Into::into),
                6 => fs::rename(path, other),
                _ => fs::remove_file(path),
            }
        });
        calls
            .filter(|it| it.as_ref().is_err_and(|it| it.raw_os_error() == Some(libc::ESTALE)))
            .count()
    };
    let stale = std::thread::scope(|scope| {
        let racers = std::array::from_fn::<_, 8, _>(|seed| scope.spawn(move || race(seed as u64)));
        racers.map(|it| it.join().unwrap())
    });
    assert_eq!(stale, [0; 8]);
}

#[test]
fn w61_a_file_that_is_made_where_another_program_removed_one_or_a_log_was_rotated_reads_as_new() {
    let (studio, a, b) = Studio::pair();
    for (name, is_own_step, flags) in
        [("p/after-rm", false, O_TRUNC), ("p/rotated", true, O_APPEND)]
    {
        share(&a, &b, [name]);
        let mut writer = studio.program();
        match is_own_step {
            true => writer.rename(a.path(name), a.path(format!("{name}.1"))).unwrap(),
            false => drop(a.shell(&format!("rm {name}"))),
        }
        let file = writer.open(a.path(name), O_WRONLY | O_CREAT | flags).unwrap();
        writer.write(file, "new").unwrap();
        assert_eq!(a.shell(&format!("cat {name}")), "new", "{name}");
        writer.close(file).unwrap();
        sync(&a, &b);
        assert_eq!(b.text(name), "new");
    }
    assert_no_conflicts(&[&a, &b]);
}

/// `tar` compares a file's ctime before and after reading it.
#[test]
fn w72_a_renamed_file_keeps_its_ctime_when_that_commits() {
    let (_studio, a) = alone_with_file();
    a.shell("cd p; for i in g h k; do echo $i > $i; done");
    a.sync();
    let times = "stat --cached=never -c '%n %.9Z' p/*";
    let before = a.shell(&format!(
        "mv p/g p/h; {times} > /dev/null; mv p/k p/k.bak; echo new > p/k; {times}"
    ));
    let at_once = a.shell("mv p/h p/f; stat -c %.9Z p/f");
    a.sync();
    assert_eq!(a.shell("stat --cached=never -c %.9Z p/f"), at_once);
    let backup = |listing: &str| listing.lines().last().map(String::from);
    assert_eq!(backup(&a.shell(times)), backup(&before));
}
