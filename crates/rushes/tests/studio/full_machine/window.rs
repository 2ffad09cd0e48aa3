//! S14: a write needs only a window of local disk.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;

use rushes_lab::load::save::close;

use super::{Hog, pair_after, with_a_small_disk, without_hanging};
use crate::support::*;

const DISK_BYTES: u64 = 80 * MIB;
const MOVIE: &str = "p/master.mov";

/// An export that has written more than the whole disk holds, and is still open.
fn overfill(author: &Workstation) -> (File, Vec<u8>) {
    let movie = random_bytes(1, DISK_BYTES + 10 * MIB);
    author.write(MOVIE, "");
    let mut file = File::options().read(true).write(true).open(author.path(MOVIE)).unwrap();
    file.write_all(&movie).unwrap();
    (file, movie)
}

#[test]
fn s14_a_movie_larger_than_the_disk_is_saved_with_its_header_rewritten() {
    // An office of four sends to its own machines first.
    for machine_count in [1, 4] {
        let offices = [("soho", machine_count), ("leith", 1)];
        let spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&offices) };
        let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", DISK_BYTES));
        let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
        let (file, mut movie) = overfill(&a);
        let mut freed = [0; 16];
        file.read_exact_at(&mut freed, 3 * MIB).unwrap();
        assert_eq!(freed, movie[3 * MIB as usize..][..16]);
        file.write_all_at(b"size", 8).unwrap();
        movie[8..12].copy_from_slice(b"size");
        close(file).unwrap();
        assert!(a.status()["cache_bytes"].as_u64().unwrap() > 8 * MIB, "the cache was emptied");
        sync(&a, &b);
        assert!(b.read(MOVIE) == movie);
    }
}

#[test]
fn s14_so_are_a_card_of_frames_and_a_recording_that_syncs() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let frames = Vec::from_iter((0..15).map(|number| random_bytes(number, 6 * MIB)));
    frames.iter().enumerate().for_each(|(at, frame)| a.write(format!("p/{at}.dpx"), frame));
    let (mut file, take) = (File::create(a.path(MOVIE)).unwrap(), random_bytes(99, 90 * MIB));
    for second in take.chunks(5 * MIB as usize) {
        file.write_all(second).and_then(|()| file.sync_all()).unwrap();
    }
    close(file).unwrap();
    sync(&a, &b);
    assert!(b.read(MOVIE) == take);
    assert!(frames.iter().enumerate().all(|(at, frame)| b.read(format!("p/{at}.dpx")) == *frame));
}

#[test]
fn s14_offline_nothing_more_is_freed_and_a_crash_then_loses_nothing() {
    let (studio, a, b) = with_a_small_disk(DISK_BYTES);
    let (mut file, mut movie) = overfill(&a);
    studio.go_offline(&a);
    let refusal = (2..).find_map(|seed| {
        let more = random_bytes(seed, MIB / 2);
        file.write_all(&more).map(|()| movie.extend(more)).err()
    });
    assert_eq!(refusal.unwrap().raw_os_error(), Some(libc::ENOSPC));
    studio.crash_and_restart(&a.name);
    studio.go_online(&a);
    sync(&a, &b);
    let kept = b.history(MOVIE).pop().unwrap();
    assert!(fs::read(kept["file"].as_str().unwrap()).unwrap() == movie);
}

#[test]
fn s14_close_fails_if_the_bucket_has_lost_what_was_freed() {
    let (studio, a, _b) = with_a_small_disk(DISK_BYTES);
    let (file, _) = overfill(&a);
    let blocks = studio.node("store-1").unwrap().bucket().join("v1/blocks");
    fs::rename(&blocks, blocks.with_file_name("lost")).unwrap();
    assert_eq!(errno(close(file)), libc::EIO);
}

/// Maps the movie, closes it, and only then stores all of `bytes`.
fn edit_through_a_mapping(author: &Workstation, bytes: &[u8], meanwhile: impl FnOnce()) {
    let file = File::options().read(true).write(true).open(author.path(MOVIE)).unwrap();
    let mut mapping = Mapping::writable(&file, bytes.len());
    close(file).unwrap();
    meanwhile();
    mapping.store(0, bytes);
}

#[test]
fn w87_a_mapped_edit_that_is_larger_than_the_disk_keeps_every_store() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let graded = random_bytes(2, 2 * DISK_BYTES);
    a.write(MOVIE, "");
    File::options().write(true).open(a.path(MOVIE)).unwrap().set_len(2 * DISK_BYTES).unwrap();
    a.sync();
    edit_through_a_mapping(&a, &graded, || ());
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert!(b.read(MOVIE) == graded);
}

#[test]
fn w87_so_does_one_on_a_disk_that_gives_scattered_writes_more_room() {
    // Write-backs come out of order only once they have had to wait.
    let mut spec = Spec { cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    spec.mount_arguments.push("--upload-limit=100mbit".into());
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 2 * DISK_BYTES));
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let options = "remount,huge=within_size";
    succeed(Command::new("mount").args(["-o", options]).arg(a.data.parent().unwrap()));
    let graded = random_bytes(2, 3 * DISK_BYTES);
    a.write(MOVIE, random_bytes(1, MIB).repeat(graded.len() / MIB as usize));
    a.sync();
    edit_through_a_mapping(&a, &graded, || ());
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert!(b.read(MOVIE) == graded);
}

/// A large spool is deleted by a thread of its own, which a busy machine may hold up.
#[test]
fn w87_a_write_waits_for_the_room_of_spools_that_are_being_deleted() {
    let slow = r#"#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int unlink(const char *path) {
    struct stat it;
    if (strstr(path, ".spool") && !stat(path, &it) && it.st_size > 16 << 20) sleep(8);
    return unlinkat(AT_FDCWD, path, 0);
}"#;
    let (_folder, program) = crate::old_kernels::preloaded_program(slow);
    let spec =
        Spec { binary: Some(program), cache_bytes: 16 * MIB, ..Studio::spec(&[("soho", 1)]) };
    let studio = Studio::up_after(&spec, |lab| lab.limit_disk("soho-1", 3 * DISK_BYTES));
    let (a, part) = (studio.workstation("soho-1"), random_bytes(1, MIB));
    a.write(MOVIE, "");
    let mut file = File::options().write(true).open(a.path(MOVIE)).unwrap();
    (0..4 * DISK_BYTES / MIB).for_each(|_| file.write_all(&part).unwrap());
    close(file).unwrap();
}

#[test]
fn w87_a_mapped_edit_whose_stores_were_refused_is_no_version_and_its_author_is_told() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let (plate, mut hog) = (random_bytes(1, 8 * MIB), None);
    a.write(MOVIE, &plate);
    a.sync();
    edit_through_a_mapping(&a, &random_bytes(2, 8 * MIB), || hog = Some(Hog::start(&a)));
    wait_until("its author is told", || a.status()["notices"].to_string().contains("mapping"));
    hog.unwrap().end();
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert!(b.read(MOVIE) == plate);
}

#[test]
fn w87_nor_does_another_writers_save_make_it_one() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let (plate, mut hog) = (random_bytes(1, 8 * MIB), None);
    a.write(MOVIE, &plate);
    a.sync();
    let other = File::options().write(true).open(a.path(MOVIE)).unwrap();
    other.write_all_at(b"tag", 8 * MIB).unwrap();
    edit_through_a_mapping(&a, &random_bytes(2, 8 * MIB), || hog = Some(Hog::start(&a)));
    wait_until("its author is told", || a.status()["notices"].to_string().contains("mapping"));
    hog.unwrap().end();
    wait_until("there is room", || other.write_all_at(b"tag", 8 * MIB).is_ok());
    drop(other);
    a.wait_for_status("open_files", 0);
    sync(&a, &b);
    assert!(b.read(MOVIE) == plate);
    let side = b.conflicts()[0]["sides"][0]["file"].clone();
    assert!(std::fs::read(side.as_str().unwrap()).unwrap().ends_with(b"tag"));
}

#[test]
fn w90_a_file_that_filled_the_disk_in_an_outage_goes_on_after_it() {
    let (studio, a, b) = with_a_small_disk(DISK_BYTES);
    a.write(MOVIE, "");
    a.sync();
    studio.kill(&["store-1"]).unwrap();
    a.wait_for_status("store_reachable", false);
    let (file, movie) = (File::create(a.path(MOVIE)).unwrap(), random_bytes(1, 100 * MIB));
    let write =
        |at: &u64| file.write_all_at(&movie[(at * MIB) as usize..][..MIB as usize], at * MIB);
    let refused = (0..100).find(|at| write(at).is_err()).unwrap();
    // Whatever else gives way, such as the cache, is no help.
    let hog = Hog::start(&a);
    let spools = || names_in(a.data.join("staging")).into_iter().filter(|it| it.ends_with("spool"));
    let before = spools().count();
    studio.start(&["store-1"]).unwrap();
    wait_until("a spool has been freed", || spools().count() < before);
    hog.end();
    (refused..100).for_each(|at| wait_until("there is room", || write(&at).is_ok()));
    close(file).unwrap();
    sync(&a, &b);
    assert!(b.read(MOVIE) == movie);
}

#[test]
fn w92_with_the_bucket_full_a_write_that_fills_the_disk_is_refused() {
    let (_studio, a, _b) = pair_after(|lab| {
        lab.limit_disk("soho-1", 48 * MIB).unwrap();
        lab.limit_disk("store-1", 32 * MIB).unwrap();
    });
    a.write(MOVIE, "");
    let (file, (tell, outcomes)) =
        (File::create(a.path(MOVIE)).unwrap(), std::sync::mpsc::channel());
    let refusal = (0..).find_map(|seed| {
        let (mut file, tell) = (file.try_clone().unwrap(), tell.clone());
        without_hanging(&a, move |_| tell.send(file.write_all(&random_bytes(seed, MIB))).unwrap());
        outcomes.recv().unwrap().err()
    });
    assert_eq!(refusal.unwrap().raw_os_error(), Some(libc::ENOSPC));
}

#[test]
fn a35_nothing_is_sent_early_of_a_file_that_stays_on_its_workstation() {
    let (studio, a, _b) = Studio::pair();
    let blocks = studio.node("store-1").unwrap().bucket().join("v1/blocks");
    let mib_in_bucket = || {
        a.shell(&format!("du -sm --apparent-size {blocks:?} 2>/dev/null | cut -f1 || true"))
            .trim()
            .parse()
            .unwrap_or(0)
    };
    a.write(MOVIE, "");
    let files = [(1, "p/.notes.txt.swp"), (2, MOVIE)].map(|(seed, name)| {
        let mut file = File::create(a.path(name)).unwrap();
        file.write_all(&random_bytes(seed, 24 * MIB)).unwrap();
        file
    });
    wait_until("the movie is being sent", || mib_in_bucket() > 16);
    drop(files);
    a.sync();
    assert!(mib_in_bucket() < 28);
}

#[test]
fn w93_so_is_a_movie_that_is_appended_to_by_one_open_after_another() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let movie = random_bytes(1, DISK_BYTES + 20 * MIB);
    a.write(MOVIE, "");
    for part in movie.chunks(2 * MIB as usize) {
        File::options().append(true).open(a.path(MOVIE)).unwrap().write_all(part).unwrap();
    }
    sync(&a, &b);
    assert!(b.read(MOVIE) == movie);
}

#[test]
fn w93_so_is_one_that_is_filled_in_two_places_by_turns() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    let movie = random_bytes(1, DISK_BYTES + 20 * MIB);
    a.write(MOVIE, "");
    let (file, half) = (File::create(a.path(MOVIE)).unwrap(), movie.len() / 2);
    for at in (0..half).step_by(1 << 16).flat_map(|at| [at, half + at]) {
        file.write_all_at(&movie[at..][..1 << 16], at as u64).unwrap();
    }
    close(file).unwrap();
    sync(&a, &b);
    assert!(b.read(MOVIE) == movie);
}

#[test]
fn w93_so_are_sixteen_tracks_that_grow_side_by_side() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    a.write(MOVIE, "");
    let tracks = Vec::from_iter((0..16).map(|it| (format!("p/{it}"), random_bytes(it, 7 * MIB))));
    let files = Vec::from_iter(tracks.iter().map(|it| File::create(a.path(&it.0)).unwrap()));
    for at in (0..7 << 20).step_by(1 << 20) {
        for (mut file, (_, track)) in files.iter().zip(&tracks) {
            file.write_all(&track[at..][..1 << 20]).unwrap();
        }
    }
    files.into_iter().for_each(|it| close(it).unwrap());
    sync(&a, &b);
    assert!(tracks.iter().all(|(name, track)| b.read(name) == *track));
}

#[test]
fn w93_so_is_a_replacement_through_two_descriptors() {
    let (_studio, a, b) = with_a_small_disk(DISK_BYTES);
    a.write(MOVIE, "the last export");
    let (movie, one) = (random_bytes(1, DISK_BYTES + 20 * MIB), File::create(a.path(MOVIE)));
    let files = [one.unwrap(), File::options().write(true).open(a.path(MOVIE)).unwrap()];
    for (at, part) in movie.chunks(MIB as usize).enumerate() {
        files[at % 2].write_all_at(part, at as u64 * MIB).unwrap();
    }
    files.into_iter().rev().for_each(|it| close(it).unwrap());
    a.rushes(&["sync", ".", "--archived"]);
    b.sync();
    assert!(b.read(MOVIE) == movie);
}
