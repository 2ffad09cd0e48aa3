//! A huge file has many blocks. A commit looks for those that it brings, and archiving for all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use crate::support::*;

#[test]
fn s9_many_small_edits_of_a_huge_file_do_not_flood_the_bucket() {
    const BLOCK_COUNT: u64 = 200;
    const SAVE_COUNT: u64 = 32;
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let author = studio.workstation("soho-1");
    author.write("show/reel.mov", "");
    let open = || File::options().write(true).open(author.path("show/reel.mov")).unwrap();
    let file = open();
    // Sparse, with no two blocks alike.
    for number in 0..BLOCK_COUNT {
        file.write_all_at(&random_bytes(number, 20_000), number * 16 * MIB + 100_000).unwrap();
    }
    drop(file);
    author.rushes(&["sync", ".", "--archived"]);

    let (latency, (asking, asked_at)) = (Duration::from_millis(700), mpsc::channel());
    s3.proxy.set(move |request| {
        if !request.starts_with("HEAD /footage/v1/blocks/") {
            return AT_ONCE;
        }
        let _ = asking.send(Instant::now());
        Treatment::Delay(latency)
    });
    for number in 0..SAVE_COUNT {
        open().write_all_at(&random_bytes(number, 8), 10).unwrap();
    }
    author.sync();
    let asked_at = Vec::from_iter(asked_at.try_iter());
    let open_with = |first| asked_at[first..].partition_point(|it| *it < asked_at[first] + latency);
    let most_open = (0..asked_at.len()).map(open_with).max().unwrap();
    assert!(most_open < 1200, "{most_open} lookups were open at once");
}

#[test]
fn a_slow_receipt_does_not_hold_up_the_next_saves_of_an_open_file() {
    const SAVE_COUNT: usize = 6;
    /// The store gives a request up after half as long again.
    const LIMIT: Duration = Duration::from_secs(20);
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let author = studio.workstation("soho-1");
    author.write("show/notes", "");
    author.sync();
    let (storing, stored) = mpsc::channel();
    s3.proxy.set(move |request| {
        if request.starts_with("PUT /footage/v1/blocks/") {
            let _ = storing.send(request.to_owned());
        }
        let is_lookup = request.starts_with("HEAD /footage/v1/blocks/");
        if is_lookup { Treatment::Delay(PATIENCE) } else { AT_ONCE }
    });
    let file = File::options().write(true).open(author.path("show/notes")).unwrap();
    for number in 0..SAVE_COUNT as u64 {
        file.write_all_at(&random_bytes(number, 50 * KIB), 0).unwrap();
        file.sync_all().unwrap();
    }
    let mut blocks = BTreeSet::new();
    while blocks.len() < SAVE_COUNT {
        blocks.insert(stored.recv_timeout(LIMIT).expect("a save waits for the last one's receipt"));
    }
}

fn assert_edits_are_not_read_back(machine_count: usize) {
    const EDIT_COUNT: u64 = 16;
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", machine_count)]).over_s3(s3.proxy.address));
    let author = studio.workstation("soho-1");
    author.write("show/reel.mov", random_bytes(1, 2 * EDIT_COUNT * MIB));
    author.rushes(&["sync", ".", "--archived"]);
    s3.proxy.take_answered();
    let file = File::options().write(true).open(author.path("show/reel.mov")).unwrap();
    let mut reads = Vec::new();
    for number in 0..EDIT_COUNT {
        file.write_all_at(b"edit", 2 * number * MIB + 100_000).unwrap();
        file.sync_all().unwrap();
        author.rushes(&["sync", ".", "--archived"]);
        for holder in studio.workstations("soho").unwrap() {
            studio.workstation(&holder.name).wait_for_status("protected_bytes", 0);
        }
        reads.extend(s3.proxy.take_answered().into_iter().filter(|it| {
            it.request.starts_with("GET /footage/v1/blocks/") && it.bytes as u64 > 100 * KIB
        }));
    }
    // Archiving reads every block once, so any other read repeats one.
    let blocks = BTreeSet::from_iter(reads.iter().map(|it| &it.request)).len();
    assert!(blocks as u64 >= 3 * EDIT_COUNT, "only {blocks} blocks were read");
    let count = (reads.len() - blocks) as u64;
    // A slow run may read each of them once or twice, as a hash is believed for a minute.
    assert!(count <= 2 * EDIT_COUNT, "{count} blocks were read back");
}

#[test]
fn the_saves_of_an_open_file_do_not_read_its_earlier_edits_back_from_the_bucket() {
    assert_edits_are_not_read_back(1);
}

#[test]
fn nor_do_they_when_they_commit_lan_first() {
    assert_edits_are_not_read_back(4);
}

#[test]
fn a_commit_looks_only_for_what_it_changed_and_one_walk_archives_them_all() {
    const EDIT_COUNT: u64 = 4;
    const REPEATS: &str = "rushes_store_repeated_requests_total";
    // An office of four takes such edits on its own word.
    for machine_count in [1, 4] {
        let s3 = S3::start().unwrap();
        let spec = Spec { node_metrics: true, ..Studio::spec(&[("soho", machine_count)]) };
        let mut spec = spec.over_s3(s3.proxy.address);
        let filter = "warn,rushes_store::bucket::objects=trace";
        spec.environment.push(("RUSHES_LOG".into(), filter.into()));
        let studio = Studio::up(&spec);
        let author = studio.workstation("soho-1");
        let blocks = |verb: &str| {
            let requests = s3.proxy.take_answered().into_iter().map(|it| it.request);
            let start = format!("{verb} /footage/v1/blocks/");
            let id_in = |it: String| Some(it.strip_prefix(&start)?.split(' ').next()?.to_owned());
            Vec::from_iter(requests.filter_map(id_in))
        };
        // `status` leaves out the author's own copies, which it too offers to the store.
        let wait_until_holders_let_go = || {
            for holder in studio.workstations("soho").unwrap() {
                let copies = || rushes_lab::bench::disks::copies(&holder);
                wait_until("it has let go", || !copies().iter().any(|it| it.is_protected));
            }
        };
        // The hole at its end puts its walk off for hours.
        author.write("show/reel.mov", random_bytes(0, 20 * MIB));
        let open = || File::options().write(true).open(author.path("show/reel.mov")).unwrap();
        open().set_len(1 << 40).unwrap();
        author.rushes(&["sync", ".", "--archived"]);
        wait_until_holders_let_go();
        let (inherited, file) = (BTreeSet::from_iter(blocks("PUT")), open());
        let inherited_among =
            |ids: Vec<String>| ids.iter().filter(|it| inherited.contains(*it)).count();
        for number in 1..=EDIT_COUNT {
            file.write_all_at(&random_bytes(number, 9 * MIB), 100 * number * MIB).unwrap();
            file.sync_all().unwrap();
            author.sync();
        }
        assert_eq!(inherited_among(blocks("HEAD")), 0);
        assert_eq!(author.status()["unarchived"], EDIT_COUNT);
        // The store races a late request with a second one. Its log has each request once.
        let log = || fs::read_to_string(studio.node("store-1").unwrap().log).unwrap();
        let repeats = || studio.metric("store-1", REPEATS).unwrap() as usize;
        let assert_walks_once = |verb, command: &mut Command| {
            let (logged_bytes, earlier_repeats) = (log().len(), repeats());
            succeed(command);
            let (log, start) = (log(), format!(" {verb} v1/blocks/"));
            let ids = log[logged_bytes..].lines().filter_map(|it| it.split_once(&start));
            let asked = inherited_among(ids.map(|it| it.1.to_owned()).collect());
            assert!((20..=inherited.len()).contains(&asked), "{asked} of {}", inherited.len());
            let (sent, repeated) = (inherited_among(blocks(verb)), repeats() - earlier_repeats);
            let most = asked + repeated.min(asked / 2);
            assert!((20..=most).contains(&sent), "{sent} for {asked} and {repeated}");
        };
        assert_walks_once("HEAD", rushes(&["sync", "--archived"]).arg(&author.mount));
        let hub = studio.node("hub-1").unwrap().data;
        assert_walks_once("GET", rushes(&["admin", "verify", "--data"]).arg(hub));
        wait_until_holders_let_go();
    }
}

#[test]
fn an_edit_over_a_lost_block_is_not_archived_until_that_is_back() {
    let (studio, a, b) = Studio::pair();
    a.write("p/reel.mov", random_bytes(1, 30 * MIB));
    sync(&a, &b);
    studio.stop(&[&a.name]).unwrap();
    let file = File::options().write(true).open(b.path("p/reel.mov")).unwrap();
    let bucket = studio.node("store-1").unwrap().bucket().join("v1/blocks");
    let found = b.shell(&format!("find {} -type f -size +600k", bucket.display()));
    let (lost, aside) = (found.lines().next().unwrap(), studio.scratch().join("block"));
    fs::copy(lost, &aside).and_then(|_| fs::remove_file(lost)).unwrap();
    file.write_all_at(b"edit", 10).and_then(|()| file.sync_all()).unwrap();
    b.sync();
    b.rushes_fails(&["sync", ".", "--archived", "--timeout", "3s"]);
    assert_eq!(b.status()["unarchived"], 1);
    fs::copy(&aside, lost).unwrap();
    studio.stop(&["store-1"]).and_then(|()| studio.start(&["store-1"])).unwrap();
    b.rushes(&["sync", ".", "--archived"]);
}

#[test]
fn a_verify_that_was_stopped_goes_on_from_there() {
    let s3 = S3::start().unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address));
    let author = studio.workstation("soho-1");
    let blocks_asked_for = || {
        let requests = s3.proxy.take_answered().into_iter();
        let ids = requests.filter_map(|it| Some(it.request.split_once("/blocks/")?.1.to_owned()));
        BTreeSet::from_iter(ids)
    };
    let [_, deleted] = ["kept", "deleted"].map(|name| {
        author.write(format!("show/{name}"), name);
        author.sync();
        blocks_asked_for()
    });
    author.shell("rm show/deleted");
    author.sync();
    let verify = |flags: &[&str]| {
        let mut command = rushes(&["admin", "verify"]);
        command.args(flags).arg("--data").arg(studio.node("hub-1").unwrap().data);
        command
    };
    let ((reaching, reached), last) = (mpsc::channel(), deleted.first().unwrap().clone());
    s3.proxy.set(move |request| match request.contains(&last) && reaching.send(()).is_ok() {
        true => Treatment::Delay(PATIENCE),
        false => AT_ONCE,
    });
    let mut stopped = verify(&[]).spawn().unwrap();
    reached.recv_timeout(PATIENCE).unwrap();
    stopped.kill().and_then(|()| stopped.wait()).unwrap();
    drop(reached);
    studio.crash_and_restart("store-1");
    blocks_asked_for();
    assert!(succeed(&mut verify(&["--resume"])).contains("2 versions"));
    // A store that starts looks up its latest blocks, and reads none.
    let requests = s3.proxy.take_answered().into_iter().map(|it| it.request);
    let read =
        requests.filter_map(|it| Some(it.strip_prefix("GET /footage/v1/blocks/")?.to_owned()));
    assert_eq!(BTreeSet::from_iter(read), deleted);
    assert!(fail(&mut verify(&["--resume"])).contains("without --resume"));
}
