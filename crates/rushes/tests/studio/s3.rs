//! R10: the store over a real S3 service, with the moods of one.

mod deleting;
mod half_broken;
mod providers;

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use rushes_lab::studio::s3::{AT_ONCE, Minio, S3, Treatment, free_address};

use crate::support::*;

const PAIR: [(&str, usize); 2] = [("soho", 1), ("leith", 1)];
/// A request that is not hedged is repeated only when it times out, after 15 s.
const HEDGED_WITHIN: Duration = Duration::from_secs(12);
const REEL: &str = "show/reel.mov";

/// Stalls the tenth request that starts with `verb` for good, and throttles all for two seconds
/// from the thirtieth. Says how long after the stall that request was made again.
fn moody(verb: &'static str, repeats: Sender<Duration>) -> impl FnMut(&str) -> Treatment + Send {
    let (mut count, mut throttled_until) = (0, Instant::now());
    let mut stalled: Option<(String, Instant)> = None;
    move |request| {
        if let Some((_, at)) = stalled.take_if(|(stalled, _)| stalled == request) {
            repeats.send(at.elapsed()).unwrap();
        }
        let is_counted = request.starts_with(verb) && request.contains("/blocks/");
        count += u32::from(is_counted);
        match count {
            10 if is_counted => {
                stalled = Some((request.to_owned(), Instant::now()));
                return Treatment::Delay(10 * PATIENCE);
            }
            30 if is_counted => throttled_until = Instant::now() + Duration::from_secs(2),
            _ => {}
        }
        if Instant::now() < throttled_until { Treatment::Throttle } else { AT_ONCE }
    }
}

#[test]
fn r10_a_stall_and_throttling_neither_restart_a_save_nor_fail_a_read() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&PAIR).over_s3(s3.proxy.address));
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reel = random_bytes(1, 64 * MIB);
    let (repeats, repeated) = mpsc::channel();
    s3.proxy.set(moody("PUT", repeats.clone()));
    author.write(REEL, &reel);
    author.rushes(&["sync", ".", "--archived"]);
    let log = std::fs::read_to_string(studio.node("soho-1").unwrap().log).unwrap();
    assert!(!log.contains("cannot upload"), "the save was started again:\n{log}");

    reader.sync();
    s3.proxy.set(moody("GET", repeats));
    assert!(reader.read(REEL) == reel);
    // The stalled request may have been a hedge itself, which needs no repeat.
    let waits = Vec::from_iter(repeated.try_iter());
    assert!(waits.iter().all(|&it| it < HEDGED_WITHIN), "{waits:?}");
}

#[test]
fn a_render_that_is_read_while_it_is_archived_is_neither_polled_for_nor_read_back() {
    let s3 = S3::start().unwrap();
    let mut spec = Studio::spec(&[("soho", 4), ("leith", 1)]).over_s3(s3.proxy.address);
    spec.mount_arguments.push("--upload-limit=20mbit".into());
    let studio = Studio::up(&spec);
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reel = random_bytes(2, 48 * MIB);
    author.write(REEL, &reel);
    sync(&author, &reader);
    assert_eq!(author.status()["unarchived"], 1);
    assert!(reader.read(REEL) == reel);
    author.rushes(&["sync", ".", "--archived"]);

    let answered = s3.proxy.take_answered();
    let absent =
        answered.iter().filter(|it| it.is_absent && !it.request.contains("/v1/ended/")).count();
    assert!(absent <= 4 * block_lengths(&reel).len(), "{absent} requests for what was not there");
    // The reader's own copy has to come out of the bucket.
    let bytes: usize = answered.iter().map(|answer| answer.bytes).sum();
    assert!(bytes < reel.len() * 3 / 2, "{bytes} bytes were read from the bucket");
}

#[test]
fn one_changed_byte_of_a_huge_file_commits_on_a_few_lookups_and_archives_on_all_in_parallel() {
    const BLOCK_COUNT: u64 = 400;
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let author = studio.workstation("soho-1");
    author.write(REEL, "");
    let open = || File::options().write(true).open(author.path(REEL)).unwrap();
    let file = open();
    // Sparse, with no two blocks alike.
    for number in 0..BLOCK_COUNT {
        file.write_all_at(&random_bytes(number, 20_000), number * 16 * MIB + 100_000).unwrap();
    }
    drop(file);
    author.rushes(&["sync", ".", "--archived"]);
    // The first edit of the day has what it inherits read.
    open().write_all_at(b"x", 10).unwrap();
    author.rushes(&["sync", ".", "--archived"]);

    // A new hub owes two backups, which would otherwise fall among the requests that are counted.
    for _ in 0..2 {
        studio.administer(&["hub", "backup"]).unwrap();
    }

    let (latency, (asking, asked_at)) = (Duration::from_millis(200), mpsc::channel());
    s3.proxy.take_answered();
    s3.proxy.set(move |request| {
        if !request.starts_with("HEAD /footage/v1/blocks/") {
            return AT_ONCE;
        }
        let _ = asking.send(Instant::now());
        Treatment::Delay(latency)
    });
    open().write_all_at(b"y", 10).unwrap();
    author.sync();
    let to_commit = asked_at.try_iter().count();
    assert!(to_commit <= 8, "it looked for {to_commit} blocks to commit");
    author.rushes(&["sync", ".", "--archived"]);
    let asked_at = Vec::from_iter(asked_at.try_iter());
    let span = *asked_at.last().unwrap() - asked_at[0];
    assert!(span < latency * BLOCK_COUNT as u32 / 4, "the lookups took {span:?}");
    // A late request is made twice.
    let requests = s3.proxy.take_answered().into_iter().map(|answer| answer.request);
    let (requests, rest): (Vec<_>, Vec<_>) = requests.partition(|it| it.contains("/v1/blocks/"));
    let (lookups, others): (BTreeSet<_>, BTreeSet<_>) =
        requests.iter().partition(|it| it.starts_with("HEAD"));
    assert!(lookups.len() as u64 >= BLOCK_COUNT, "it looked for {} blocks", lookups.len());
    assert!(others.len() <= 8, "{others:#?}");
    assert!(requests.len() <= 2 * (lookups.len() + others.len()), "{} requests", requests.len());
    // Probes go by the time that this takes, and nothing else may go by the file's size.
    assert!(rest.len() as u64 <= BLOCK_COUNT / 4, "{rest:#?}");
}

#[test]
fn a_bucket_that_refuses_reads_does_not_hold_up_a_save_of_what_it_already_has() {
    /// The store gives a read up after half as long again.
    const LIMIT: Duration = Duration::from_secs(20);
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let (author, reel) = (studio.workstation("soho-1"), random_bytes(1, 3 * MIB));
    author.write(REEL, &reel);
    author.rushes(&["sync", ".", "--archived"]);
    let (asking, asked) = mpsc::channel();
    s3.proxy.set(move |request| {
        let is = |verb| request.starts_with(verb) && request.contains("/v1/blocks/");
        if is("GET") || is("PUT") {
            let _ = asking.send(Instant::now());
        }
        if is("GET") { Treatment::Throttle } else { AT_ONCE }
    });
    author.write("show/again.mov", &reel);
    author.rushes(&["sync", ".", "--archived"]);
    let asked_at = Vec::from_iter(asked.try_iter());
    let span = *asked_at.last().unwrap() - asked_at[0];
    assert!(span < LIMIT, "the save waited for {span:?}");
}

/// Some services ignore `If-None-Match`, and the write would give the bucket another id.
#[test]
fn a_store_that_restarts_never_writes_the_buckets_id() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let writes = Arc::new(AtomicUsize::new(0));
    let counted = writes.clone();
    s3.proxy.set(move |request| {
        counted.fetch_add(request.starts_with("PUT /footage/v1/id").into(), Relaxed);
        AT_ONCE
    });
    studio.crash_and_restart("store-1");
    assert_eq!(writes.load(Relaxed), 0);
}

#[test]
fn saves_reach_the_bucket_and_outlive_the_author_the_store_and_an_s3_outage() {
    let (folder, address) = (tempfile::tempdir().unwrap(), free_address().unwrap());
    let minio = Minio::start(folder.path(), address).unwrap();
    let studio = Studio::up(&Studio::spec(&PAIR).over_s3(address));
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (reel, notes) = (random_bytes(1, 40 * MIB), random_bytes(2, 30 * KIB));
    author.write("show/reel.mov", &reel);
    author.rushes(&["sync", ".", "--archived"]);

    drop(minio);
    author.write("show/notes.txt", &notes);
    author.rushes_fails(&["sync", ".", "--timeout", "2s"]);
    let _minio = Minio::start(folder.path(), address).unwrap();
    author.rushes(&["sync", ".", "--archived"]);

    studio.wipe(&["soho-1", "store-1"]).unwrap();
    studio.start(&["store-1"]).unwrap();
    reader.sync();
    let read = |name| wait_for("the new store is found", || std::fs::read(reader.path(name)).ok());
    assert!(read("show/reel.mov") == reel);
    assert!(read("show/notes.txt") == notes);
}
