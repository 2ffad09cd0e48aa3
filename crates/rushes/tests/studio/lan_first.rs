//! Commits that rest on three office machines until the store has the blocks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use rushes_lab::bench::disks;
use rushes_lab::load::Sequence;

use crate::copies::{counting_spec, play, pulled_bytes, save, wait_for_archive};
use crate::support::*;

const RENDER: Sequence = Sequence { seed: 1, size_bytes: 40 * MIB, frames: 1 };
const MOVIE: &str = "shot/shot.mov";

fn spec(machines: usize) -> Spec {
    let mut spec = counting_spec(&[("soho", machines), ("leith", 1)]);
    spec.mount_arguments.push("--lan-first=on".into());
    spec
}

/// The store carries only the hub's log, so nothing can be archived behind the test's back.
fn without_store(spec: &Spec) -> (Studio, Workstation) {
    let studio = Studio::up(spec);
    studio.keep_offices_from("store-1").unwrap();
    let author = studio.workstation("soho-1");
    (studio, author)
}

/// How many running machines protect each block that any does.
fn protection(studio: &Studio) -> Vec<usize> {
    let mut nodes = studio.workstations("soho").unwrap();
    nodes.retain(|node| node.is_running());
    disks::holders(&nodes, |copy| copy.is_protected).into_values().map(|on| on.len()).collect()
}

fn blocks_of_render() -> usize {
    let movie = RENDER.frame("".as_ref(), 0);
    block_lengths(&movie.content.bytes(movie.size_bytes as usize)).len()
}

#[track_caller]
fn wait_for_four_protected_copies(studio: &Studio) {
    wait_until("every block is protected four times", || {
        protection(studio).into_iter().min().is_some_and(|fewest| fewest >= 4)
    });
}

#[track_caller]
fn archive_and_play_elsewhere(studio: &Studio, sequence: Sequence) {
    studio.mend_link("store-1").unwrap();
    let elsewhere = studio.workstation("leith-1");
    elsewhere.wait_for_status("store_reachable", true);
    elsewhere.sync();
    play(&elsewhere, sequence);
    wait_for_archive(&elsewhere);
    wait_until("every holder has let go", || protection(studio).is_empty());
}

#[test]
fn r8_the_author_and_a_holder_are_destroyed_while_the_store_has_nothing() {
    let (studio, author) = without_store(&spec(6));
    save(&author, RENDER);
    studio.wipe(&["soho-1", "soho-2"]).unwrap();
    let colleague = studio.workstation("soho-3");
    colleague.sync();
    play(&colleague, RENDER);
    assert_eq!(colleague.json(&["copies", "shot"])["archived"], false);

    wait_for_four_protected_copies(&studio);
    studio.wipe(&["soho-3", "soho-4"]).unwrap();
    archive_and_play_elsewhere(&studio, RENDER);
}

#[test]
fn r8_any_one_of_three_holders_is_enough_while_the_store_has_nothing() {
    for lost in [["soho-2", "soho-3"], ["soho-2", "soho-4"], ["soho-3", "soho-4"]] {
        let (studio, author) = without_store(&spec(4));
        save(&author, RENDER);
        studio.wipe(&lost).unwrap();
        // The author has gone home, as it was told that it could.
        studio.kill(&[&author.name]).unwrap();
        let mut in_store = std::process::Command::new("find");
        in_store.arg(studio.node("store-1").unwrap().bucket());
        assert_eq!(succeed(in_store.args(["-type", "f", "-path", "*/blocks/*"])), "");
        archive_and_play_elsewhere(&studio, RENDER);
    }
}

#[test]
fn status_tells_committed_from_archived_and_each_block_goes_up_once() {
    let (studio, author) = without_store(&spec(4));
    save(&author, RENDER);
    let status = author.status();
    assert_eq!((&status["queued"], &status["unarchived"]), (&json!(0), &json!(1)));
    assert_eq!(status["safe_to_shut_down"], true);
    author.rushes_fails(&["sync", ".", "--archived", "--timeout", "1s"]);
    let holder = studio.workstation("soho-2");
    assert!(holder.status()["protected_bytes"].as_u64() >= Some(RENDER.size_bytes));
    assert_eq!(holder.status()["safe_to_shut_down"], false);

    studio.mend_link("store-1").unwrap();
    author.rushes(&["sync", ".", "--archived", "--timeout", "60s"]);
    author.wait_for_status("unarchived", 0);
    holder.wait_for_status("safe_to_shut_down", true);
    wait_until("every holder has let go", || protection(&studio).is_empty());
    let uploaded = studio.metric("store-1", "rushes_store_received_bytes_total").unwrap() as u64;
    assert!(uploaded < RENDER.size_bytes + RENDER.size_bytes / 10, "{uploaded} bytes went up");
}

#[test]
fn small_frames_that_the_uplink_cannot_keep_up_with_commit_on_the_office() {
    const FRAMES: Sequence = Sequence { seed: 2, size_bytes: 48 * MIB, frames: 24 };
    let (studio, author) = without_store(&spec(4));
    FRAMES.write(&author.path("shot")).unwrap();
    let colleague = studio.workstation("soho-2");
    let last = FRAMES.frame(&colleague.path("shot"), FRAMES.frames - 1);
    let bytes = wait_for("the last frame is committed", || fs::read(&last.path).ok());
    assert!(bytes == last.content.bytes(last.size_bytes as usize));

    studio.mend_link("store-1").unwrap();
    author.rushes(&["sync", ".", "--archived", "--timeout", "60s"]);
    studio.keep_offices_from("store-1").unwrap();
    archive_and_play_elsewhere(&studio, FRAMES);
}

#[test]
fn holders_that_are_wiped_between_receipt_and_commit_are_not_counted() {
    let (studio, author) = without_store(&spec(4));
    fs::create_dir(author.path("shot")).unwrap();
    author.sync();
    studio.pause(&["hub-1"]).unwrap();
    author.wait_for_status("online", false);
    RENDER.write(&author.path("shot")).unwrap();
    let blocks = blocks_of_render();
    wait_until("the render is placed", || {
        let counts = protection(&studio);
        counts.len() == blocks && counts.iter().all(|&count| count == 4)
    });
    studio.wipe(&["soho-2", "soho-3"]).unwrap();
    // Past the life of any receipt collected while they were there.
    std::thread::sleep(std::time::Duration::from_secs(3));

    studio.resume(&["hub-1"]).unwrap();
    author.wait_for_status("online", true);
    author.rushes_fails(&["sync", ".", "--timeout", "3s"]);
    studio.start(&["soho-2", "soho-3"]).unwrap();
    author.sync();
    studio.wipe(&["soho-1", "soho-4"]).unwrap();
    archive_and_play_elsewhere(&studio, RENDER);
}

#[test]
fn a_small_edit_of_an_unarchived_render_vouches_for_what_it_inherits() {
    let mut spec = spec(6);
    // Slow enough that the render is still unarchived at the end.
    spec.mount_arguments.push("--upload-limit=2mbit".into());
    let studio = Studio::up(&spec);
    save(&studio.workstation("soho-1"), RENDER);
    let editor = studio.workstation("soho-2");
    editor.sync();
    let file = fs::File::options().write(true).open(editor.path(MOVIE)).unwrap();
    file.write_all_at(b"retouched", 100).unwrap();
    drop(file);
    editor.sync();
    let edited = editor.read(MOVIE);
    assert_eq!(editor.json(&["copies", "shot"])["archived"], false);

    studio.wipe(&["soho-1", "soho-2"]).unwrap();
    let colleague = studio.workstation("soho-3");
    colleague.sync();
    assert!(colleague.read(MOVIE) == edited && &edited[100..109] == b"retouched");
}

#[test]
fn an_edit_in_another_office_commits_once_its_base_is_archived_and_pulls_none_of_it() {
    let mut spec = spec(4);
    spec.mount_arguments.push("--upload-limit=16mbit".into());
    let studio = Studio::up(&spec);
    save(&studio.workstation("soho-1"), RENDER);
    let editor = studio.workstation("leith-1");
    editor.sync();
    fs::File::options()
        .write(true)
        .open(editor.path(MOVIE))
        .unwrap()
        .write_all_at(b"new", 100)
        .unwrap();
    editor.sync();
    assert_eq!(editor.json(&["copies", "shot"])["archived"], true);
    assert!(pulled_bytes(&studio) < 4 * MIB);
}

#[test]
fn a_save_that_becomes_a_conflict_is_archived_like_any_other() {
    let studio = Studio::up(&spec(5));
    let (author, rival) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write(MOVIE, "take 1");
    author.sync();
    rival.sync();
    rival.write(MOVIE, "take 2");
    rival.sync();
    studio.keep_offices_from("store-1").unwrap();
    let render = random_bytes(2, 24 * MIB);
    author.write(MOVIE, &render);
    author.sync();
    studio.wipe(&["soho-1", "soho-2"]).unwrap();

    studio.mend_link("store-1").unwrap();
    wait_until("every holder has let go", || protection(&studio).is_empty());
    rival.wait_for_status("store_reachable", true);
    rival.sync();
    assert!(
        fs::read(rival.conflicts()[0]["sides"][0]["file"].as_str().unwrap()).unwrap() == render
    );
}

#[test]
fn an_abandoned_draft_does_not_stay_protected() {
    let (studio, author) = without_store(&spec(5));
    let mut program = studio.program();
    let draft = program.open(author.path("draft.mov"), libc::O_WRONLY | libc::O_CREAT).unwrap();
    (0..12).for_each(|part| program.write(draft, random_bytes(part, 8 * MIB)).unwrap());
    wait_until("some of the draft is placed", || !protection(&studio).is_empty());
    studio.wipe(&["soho-1"]).unwrap();
    studio.mend_link("store-1").unwrap();
    wait_until("every holder has let go", || protection(&studio).is_empty());
}

#[test]
fn with_full_holders_or_too_few_a_save_waits_for_the_store() {
    for spec in [Spec { cache_bytes: 16 * MIB, ..spec(5) }, spec(3)] {
        let (studio, author) = without_store(&spec);
        RENDER.write(&author.path("shot")).unwrap();
        author.rushes_fails(&["sync", ".", "--timeout", "3s"]);
        studio.mend_link("store-1").unwrap();
        author.sync();
        studio.wipe(&["soho-1", "soho-2"]).unwrap();
        archive_and_play_elsewhere(&studio, RENDER);
    }
}

#[test]
fn machines_hand_over_as_they_shut_down_and_the_last_archive_next_morning() {
    let (studio, author) = without_store(&spec(7));
    save(&author, RENDER);
    for name in ["soho-1", "soho-2", "soho-3"] {
        studio.stop(&[name]).unwrap();
        let counts = protection(&studio);
        assert!(
            counts.len() == blocks_of_render() && counts.iter().all(|&count| count >= 4),
            "{name}: {counts:?}"
        );
    }
    studio.stop(&["soho-4", "soho-5", "soho-6", "soho-7"]).unwrap();
    studio.mend_link("store-1").unwrap();
    studio.start(&["soho-7"]).unwrap();
    studio.workstation("soho-7").wait_for_status("store_reachable", true);
    archive_and_play_elsewhere(&studio, RENDER);
}

#[test]
fn another_office_gets_what_it_waits_for_first_and_an_error_while_the_uplink_is_cut() {
    let mut spec = spec(4);
    spec.mount_arguments.push("--upload-limit=8mbit".into());
    let (studio, render) = (Studio::up(&spec), Sequence::movie(3, 160 * MIB));
    save(&studio.workstation("soho-1"), render);
    let elsewhere = studio.workstation("leith-1");
    elsewhere.sync();
    let movie = render.frame(&elsewhere.path("shot"), 0);
    movie.sample(render.size_bytes - 4 * KIB, 4 * KIB).unwrap();
    assert_eq!(elsewhere.json(&["copies", "shot"])["archived"], false);

    studio.cut(&["soho"]).unwrap();
    let (began, late_part) = (Instant::now(), render.size_bytes - 10 * MIB);
    let read = fs::File::open(&movie.path).and_then(|file| file.read_at(&mut [0; 100], late_part));
    assert_eq!(errno(read), libc::EIO);
    assert!(began.elapsed() < PATIENCE);
    studio.heal(&["soho"]).unwrap();
    wait_until("the read works", || movie.sample(late_part, 4 * KIB).is_ok());
}

#[test]
fn a_reader_elsewhere_waits_for_a_slow_upload_instead_of_failing() {
    // Four holders send 2 MB/s together, so the far end of a read-ahead is 15 s away.
    let mut spec = spec(4);
    spec.mount_arguments.push("--upload-limit=4mbit".into());
    let (studio, author) = without_store(&spec);
    save(&author, RENDER);
    archive_and_play_elsewhere(&studio, RENDER);
}

#[test]
fn a14_verify_fails_on_a_version_that_has_not_been_archived_for_a_day() {
    let (studio, author) = without_store(&spec(4));
    author.write(MOVIE, random_bytes(1, RENDER.size_bytes));
    author.sync();
    studio.kill(&["soho-1", "soho-2", "soho-3", "soho-4"]).unwrap();
    studio.mend_link("store-1").unwrap();
    assert!(studio.administer(&["admin", "verify"]).unwrap().contains("1 not archived yet"));

    let later = "LD_PRELOAD=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=+2d \
                 DONT_FAKE_MONOTONIC=1 exec \"$0\" admin verify --data \"$1\"";
    let mut verify = std::process::Command::new("sh");
    verify
        .args(["-c", later, env!("CARGO_BIN_EXE_rushes")])
        .arg(studio.node("hub-1").unwrap().data);
    assert!(fail(&mut verify).contains("lacks sound blocks of 1 versions"));
}
