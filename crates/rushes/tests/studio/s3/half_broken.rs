//! B5: a bucket that neither works nor fails. Nothing is sent twice or called damaged, and people
//! are told the cause.

use std::thread;
use std::time::{Duration, Instant};

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};
use rushes_lab::units::Rate;
use serde_json::Value;

use super::{PAIR, REEL};
use crate::support::*;

/// With two stores, an office that gives up on one could ask the other for the same again.
fn studio_over(s3: &S3) -> (Studio, Workstation, Workstation) {
    let mut spec = Studio::spec(&PAIR).over_s3(s3.proxy.address);
    spec.stores = 2;
    let studio = Studio::up(&spec);
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, author, reader)
}

/// Returns the object that holds one of the file's data blocks.
fn archive(s3: &S3, studio: &Studio, name: &str, bytes: &[u8]) -> String {
    let author = studio.workstation("soho-1");
    author.write(name, bytes);
    author.rushes(&["sync", ".", "--archived"]);
    s3.proxy.take_answered();
    studio.administer(&["admin", "verify", &format!("/{name}")]).unwrap();
    let blocks = s3.proxy.take_answered().into_iter().filter(|it| it.request.contains("/blocks/"));
    blocks.max_by_key(|it| it.bytes).unwrap().request.split(' ').nth(1).unwrap().to_owned()
}

fn failed_verify(studio: &Studio) -> Value {
    let mut verify = rushes(&["admin", "verify", "--json", "--data"]);
    let output = verify.arg(studio.node("hub-1").unwrap().data).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

fn assert_all_name(studio: &Studio, workstation: &Workstation, cause: &str) {
    wait_until("status says why", || workstation.rushes(&["status"]).contains(cause));
    let doctor = rushes(&["doctor", "--data"]).arg(&workstation.data).output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains(cause), "{doctor:?}");
    let status = studio.administer(&["admin", "status"]).unwrap();
    assert!(status.contains(cause), "{status}");
}

#[test]
fn a_slow_link_to_the_bucket_carries_a_file_once_each_way_and_a_small_save_passes_it() {
    const SIZE: u64 = 32 * MIB;
    let s3 = S3::start().unwrap();
    let (studio, author, reader) = studio_over(&s3);
    s3.proxy.limit(Some(Rate::mbit(10)));
    let reel = random_bytes(1, SIZE);
    author.write(REEL, &reel);
    assert_all_name(&studio, &author, "queueing for the link to it");
    reader.write("other/notes.txt", random_bytes(2, 100 * KIB));
    reader.rushes(&["sync", ".", "--archived"]);
    assert!(author.status()["queued"] != 0, "the small save waited for the large one");
    author.rushes(&["sync", ".", "--archived"]);
    reader.sync();
    assert!(reader.read(REEL) == reel);
    let carried = [&s3.proxy.up, &s3.proxy.down].map(|link| link.take_carried_bytes());
    assert!(carried.iter().all(|&bytes| bytes < SIZE * 9 / 8), "{carried:?} bytes, up and down");
}

#[test]
fn a_fast_link_that_turns_slow_is_not_filled_with_repeats() {
    carries_a_file_once_after_slowing_to(Rate::mbit(20));
}

/// No upload ends for so long that the store is sure to look stalled, and to be left.
#[test]
fn nor_is_one_that_turns_so_slow_that_the_office_moves_to_another_store() {
    carries_a_file_once_after_slowing_to(Rate::mbit(10));
}

fn carries_a_file_once_after_slowing_to(rate: Rate) {
    const SIZE: u64 = 32 * MIB;
    let s3 = S3::start().unwrap();
    let (_studio, author, _) = studio_over(&s3);
    author.write("show/first.mov", random_bytes(1, SIZE));
    author.rushes(&["sync", ".", "--archived"]);
    s3.proxy.limit(Some(rate));
    s3.proxy.up.take_carried_bytes();
    author.write(REEL, random_bytes(2, SIZE));
    author.rushes(&["sync", ".", "--archived"]);
    let carried = s3.proxy.up.take_carried_bytes();
    assert!(carried < SIZE * 5 / 4, "{carried} bytes were sent");
}

#[test]
fn a_block_that_is_throttled_or_unanswered_is_not_called_damaged_and_a_read_waits_for_it_once() {
    let s3 = S3::start().unwrap();
    let (studio, _, reader) = studio_over(&s3);
    let files = [("show/a.mov", 1), ("show/b.mov", 2), ("show/c.mov", 3)];
    let [throttled, unanswered, failing] =
        files.map(|(name, seed)| archive(&s3, &studio, name, &random_bytes(seed, 4 * MIB)));
    reader.sync();
    s3.proxy.set(move |request| match request.split(' ').nth(1).unwrap() {
        object if object == throttled => Treatment::refusal(503, "SlowDown"),
        object if object == unanswered => Treatment::Delay(PATIENCE),
        object if object == failing => Treatment::refusal(500, "InternalError"),
        _ => AT_ONCE,
    });
    let found = thread::scope(|scope| {
        for (name, _) in files {
            let (path, began) = (reader.path(name), Instant::now());
            scope.spawn(move || {
                assert_eq!(errno(std::fs::read(path).map(drop)), libc::EIO);
                assert!(began.elapsed() < PATIENCE, "{name} took {:?}", began.elapsed());
            });
        }
        failed_verify(&studio)
    });
    assert!(found["damaged"] == 0 && found["unchecked"] == 3, "{found}");
    let kinds = [0, 1, 2].map(|place| found["obstacles"][place]["kind"].clone());
    assert_eq!(kinds, ["slow", "slow", "unknown"], "{found}");
    s3.proxy.set(|_| AT_ONCE);
    studio.administer(&["admin", "verify"]).unwrap();
    assert!(files.iter().all(|(name, seed)| reader.read(name) == random_bytes(*seed, 4 * MIB)));
}

#[test]
fn cold_storage_fails_a_read_without_the_wait_for_an_outage_and_hides_no_loss() {
    let s3 = S3::start().unwrap();
    let (studio, _, reader) = studio_over(&s3);
    let [cold, lost] = [("show/a.mov", 1), ("show/b.mov", 2)]
        .map(|(name, seed)| archive(&s3, &studio, name, &random_bytes(seed, 4 * MIB)));
    reader.sync();
    s3.proxy.set(move |request| match request {
        _ if request.starts_with("GET") && request.contains(&cold) => {
            Treatment::refusal(403, "InvalidObjectState")
        }
        _ if !request.starts_with("PUT") && request.contains(&lost) => {
            Treatment::refusal(404, "NoSuchKey")
        }
        _ => AT_ONCE,
    });
    let began = Instant::now();
    assert_eq!(errno(std::fs::read(reader.path("show/a.mov")).map(drop)), libc::EIO);
    assert!(began.elapsed() < Duration::from_secs(25), "it took {:?}", began.elapsed());
    assert_all_name(&studio, &reader, "cold storage");
    let found = failed_verify(&studio);
    assert!(found["damaged"] == 1 && found["faults"][0]["path"] == "/show/b.mov", "{found}");
    assert!(found["unchecked"] == 1 && found["obstacles"][0]["kind"] == "refused", "{found}");
}

#[test]
fn r10_a_read_waits_out_a_short_refusal_of_blocks_and_fails_in_a_lasting_one() {
    let s3 = S3::start().unwrap();
    let (studio, _, reader) = studio_over(&s3);
    let [brief, lasting] = [("show/a.mov", 1), ("other/b.mov", 2)]
        .map(|(name, seed)| archive(&s3, &studio, name, &random_bytes(seed, 4 * MIB)));
    reader.sync();
    let began = Instant::now();
    s3.proxy.set(move |request| {
        let is_early = began.elapsed() < Duration::from_secs(6);
        match request.contains(&lasting) || is_early && request.contains(&brief) {
            true => Treatment::refusal(403, "AccessDenied"),
            false => AT_ONCE,
        }
    });
    thread::scope(|scope| {
        scope.spawn(|| assert!(reader.read("show/a.mov") == random_bytes(1, 4 * MIB)));
        assert_eq!(errno(std::fs::read(reader.path("other/b.mov")).map(drop)), libc::EIO);
    });
    assert!(began.elapsed() < Duration::from_secs(40), "it took {:?}", began.elapsed());
    assert_all_name(&studio, &reader, "AccessDenied");
}
