//! B3: a bucket or a cache that loses what it held, or hangs, is passed over and gives no receipt.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Command;

use rushes_lab::Role;
use rushes_lab::studio::folder_s3;

use crate::support::*;

const REEL: &str = "show/reel.mov";

fn archive(author: &Workstation, name: &str, content: &[u8]) {
    author.write(name, content);
    author.rushes(&["sync", ".", "--archived"]);
}

fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").args([from, to]));
}

#[test]
fn saving_a_file_again_sends_the_blocks_that_s3_has_lost() {
    // An office of four commits on its own word, and archives afterwards.
    for machine_count in [1, 4] {
        let bucket = tempfile::tempdir().unwrap();
        let s3 = folder_s3::serve(bucket.path().into()).unwrap();
        let studio = Studio::up(&Studio::spec(&[("soho", machine_count)]).over_s3(s3));
        let (author, reel) = (studio.workstation("soho-1"), random_bytes(1, 12 * MIB));
        let blocks = bucket.path().join("v1/blocks");
        let count =
            || succeed(Command::new("find").arg(&blocks).args(["-type", "f"])).lines().count();
        archive(&author, REEL, &reel);
        let whole_count = count();
        // In one step: the loser of a hedged write may still be on its way.
        fs::rename(&blocks, bucket.path().join("lost")).unwrap();
        archive(&author, "show/again.mov", &reel);
        assert_eq!(count(), whole_count);
    }
}

#[test]
fn a_store_refuses_an_older_copy_of_its_bucket_unless_told_that_it_is_all_there_is() {
    let studio = Studio::with_offices(&[("soho", 1)]);
    let (author, node) = (studio.workstation("soho-1"), studio.node("store-1").unwrap());
    let backup = studio.scratch().join("backup");
    studio.stop(&["store-1"]).unwrap();
    copy(&node.bucket(), &backup);
    studio.start(&["store-1"]).unwrap();
    archive(&author, REEL, &random_bytes(1, MIB));
    wait_until("the store has left a stamp", || node.data.join("bucket-stamp").exists());
    studio.stop(&["store-1"]).unwrap();

    let store = || {
        let mut store = rushes(&["store", "run", "--folder"]);
        store.arg(&backup).arg("--data").arg(&node.data);
        store
    };
    let complaint = fail(&mut store());
    let (_, advice) = complaint.split_once("--new-bucket ").expect(&complaint);
    let option = ["--new-bucket", advice.split(' ').next().unwrap()];
    let mut accepted = studio.spawn_on(&node, store().args(option), "on-the-backup").unwrap();
    archive(&author, "show/next.mov", &random_bytes(2, MIB));
    accepted.kill().and_then(|()| accepted.wait()).unwrap();
}

#[test]
fn a_store_that_has_only_stood_by_refuses_an_older_copy_too() {
    let studio = Studio::up(&Spec { stores: 2, ..Studio::spec(&[("soho", 1)]) });
    let (bucket, node) =
        (studio.node("store-1").unwrap().bucket(), studio.node("store-2").unwrap());
    let backup = studio.scratch().join("backup");
    studio.stop(&["store-1", "store-2"]).unwrap();
    copy(&bucket, &backup);
    studio.start(&["store-1"]).unwrap();
    archive(&studio.workstation("soho-1"), REEL, &random_bytes(1, MIB));
    studio.start(&["store-2"]).unwrap();
    wait_until("it has seen the other's stamp", || node.data.join("bucket-stamp.seen").exists());
    studio.kill(&["store-1", "store-2"]).unwrap();
    let complaint =
        fail(rushes(&["store", "run", "--folder"]).arg(&backup).arg("--data").arg(&node.data));
    assert!(complaint.contains("older copy"), "{complaint}");
}

#[test]
fn a_store_that_hears_no_other_learns_from_the_hub_that_it_has_an_older_copy() {
    let spec = Spec { stores: 2, node_metrics: true, ..Studio::spec(&[("soho", 1)]) };
    let studio = Studio::up(&spec);
    let (author, backup) = (studio.workstation("soho-1"), studio.scratch().join("backup"));
    let (bucket, node) =
        (studio.node("store-1").unwrap().bucket(), studio.node("store-2").unwrap());
    archive(&author, "show/old.mov", &random_bytes(3, MIB));
    studio.stop(&["store-1", "store-2"]).unwrap();
    copy(&bucket, &backup);
    studio.start(&["store-1"]).unwrap();
    archive(&author, REEL, &random_bytes(1, MIB));
    let told = || studio.metric("store-1", "rushes_store_stamps_total").unwrap();
    wait_until("the hub has a later stamp", || told() > 0.0);
    studio.kill(&["store-1"]).unwrap();

    let store = || {
        let mut store = rushes(&["store", "run", "--folder"]);
        store.arg(&backup).arg("--data").arg(&node.data);
        store
    };
    assert!(fail(&mut store()).contains("older copy"), "it has served before");
    for file in ["bucket-id", "bucket-stamp", "bucket-stamp.seen"] {
        let _ = fs::remove_file(node.data.join(file));
    }
    let complaint = fail(&mut store());
    let (_, advice) = complaint.split_once("--new-bucket ").expect(&complaint);
    let option = ["--new-bucket", advice.split(' ').next().unwrap()];
    let mut accepted = studio.spawn_on(&node, store().args(option), "on-the-backup").unwrap();
    archive(&author, "show/next.mov", &random_bytes(2, MIB));
    accepted.kill().and_then(|()| accepted.wait()).unwrap();
    let first = studio.node("store-1").unwrap().data;
    let complaint =
        fail(rushes(&["store", "run", "--folder"]).arg(bucket).arg("--data").arg(first));
    assert!(complaint.contains("cannot serve this bucket"), "the other was given up: {complaint}");
}

#[test]
fn a_store_that_starts_while_the_hub_is_away_lets_no_holder_drop_a_render() {
    let studio = Studio::with_offices(&[("soho", 4)]);
    let (author, node) = (studio.workstation("soho-1"), studio.node("store-1").unwrap());
    studio.keep_offices_from("store-1").unwrap();
    author.write(REEL, random_bytes(1, 12 * MIB));
    author.sync();
    studio.stop(&["store-1"]).and_then(|()| studio.mend_link("store-1")).unwrap();
    let hubs = Vec::from_iter(studio.state().unwrap().with_role(Role::Hub).cloned());
    studio.stop(&hubs).and_then(|()| studio.start(&["store-1"])).unwrap();
    let (blocks, log) = (node.bucket().join("v1/blocks"), || fs::read_to_string(&node.log));
    wait_until("it has been offered a block", || {
        blocks.exists() || log().unwrap().contains("the hub has not confirmed")
    });
    assert!(!blocks.exists(), "it cannot know that this is the bucket");
    studio.start(&hubs).unwrap();
    author.wait_for_status("online", true);
    author.rushes(&["sync", ".", "--archived"]);
}

#[test]
fn a_store_over_a_copy_or_over_a_bucket_that_was_given_up_stops_serving() {
    let studio = Studio::up(&Spec { stores: 2, ..Studio::spec(&[("soho", 1)]) });
    let (author, node) = (studio.workstation("soho-1"), studio.node("store-2").unwrap());
    let log = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let store = |folder: &str| {
        let mut store = rushes(&["store", "run", "--folder"]);
        store.arg(studio.scratch().join(folder)).arg("--data").arg(&node.data);
        store
    };
    studio.stop(&["store-2"]).unwrap();
    let first = studio.node("store-1").unwrap();
    studio.stop(&["store-1"]).unwrap();
    copy(&first.bucket(), &studio.scratch().join("copy"));
    studio.start(&["store-1"]).unwrap();
    archive(&author, REEL, &random_bytes(1, MIB));
    let mut over_copy = studio.spawn_on(&node, &mut store("copy"), "over-copy").unwrap();
    let said = || log(&studio.logs().join("over-copy.log"));
    wait_until("it knows that it has a copy", || {
        said().contains("different copies") || said().contains("older copy")
    });
    over_copy.kill().and_then(|()| over_copy.wait()).unwrap();
    assert!(!log(&first.log).contains("different copies"));

    let complaint = fail(&mut store("new"));
    let (_, advice) = complaint.split_once("--new-bucket ").expect(&complaint);
    let option = ["--new-bucket", advice.split(' ').next().unwrap()];
    let mut new = studio.spawn_on(&node, store("new").args(option), "over-new").unwrap();
    wait_until("the other store stops", || log(&first.log).contains("cannot serve this bucket"));
    new.kill().and_then(|()| new.wait()).unwrap();
}

#[test]
fn r7_a_keeper_whose_disk_hangs_holds_up_neither_its_office_nor_itself() {
    let studio = Studio::with_offices(&[("soho", 3), ("leith", 1)]);
    let (stuck, reel) = (studio.workstation("soho-1"), random_bytes(1, 24 * MIB));
    studio.stop(&["soho-2", "soho-3"]).unwrap();
    stuck.wait_for_status("office_machines", 1);
    archive(&stuck, REEL, &reel);
    studio.crash_and_restart("soho-1");
    // Opening a pipe that nobody writes to never returns.
    let hang = r#"for it in "$0"/cache/blocks/*/*; do rm "$it"; mkfifo "$it"; done"#;
    succeed(Command::new("sh").args(["-c", hang]).arg(&stuck.data));
    studio.start(&["soho-2", "soho-3"]).unwrap();
    studio.wait_for_offices().unwrap();
    for name in ["soho-2", "soho-3", "soho-1"] {
        let reader = studio.workstation(name);
        reader.sync();
        let (path, (sender, read)) = (reader.path(REEL), std::sync::mpsc::channel());
        std::thread::spawn(move || sender.send(fs::read(path)));
        let read = read.recv_timeout(PATIENCE).inspect_err(|_| _ = studio.kill(&["soho-1"]));
        assert!(read.expect("it hangs").unwrap() == reel);
    }
    studio.kill(&["soho-1"]).unwrap();
}

#[test]
fn a_workstation_whose_cache_hangs_goes_on_saving_and_reading() {
    let studio = Studio::with_offices(&[("soho", 4)]);
    let (author, reel) = (studio.workstation("soho-1"), random_bytes(1, 120 * MIB));
    archive(&author, "show/pinned.mov", &random_bytes(2, 30 * MIB));
    author.rushes(&["pin", "show"]);
    let (finished, finish) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let work = || {
            scope.spawn(|| {
                archive(&author, REEL, &reel);
                archive(&author, "show/notes.txt", &random_bytes(3, 90 * KIB));
                finished.send(author.read(REEL) == reel)
            });
            finish.recv_timeout(PATIENCE)
        };
        let outcome = studio.hang_folder(&author.data.join("cache"), work).unwrap();
        assert_eq!(outcome, Ok(true), "it waits for its cache");
    });
}

#[test]
fn r11_a_stream_of_an_unarchived_render_waits_while_its_authors_office_is_silent() {
    let mut spec = Studio::spec(&[("soho", 4), ("leith", 1)]);
    spec.mount_arguments.push("--upload-limit=40mbit".into());
    let studio = Studio::up(&spec);
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (reel, office) = (random_bytes(1, 160 * MIB), studio.workstations("soho").unwrap());
    author.write(REEL, &reel);
    sync(&author, &reader);
    let (mut file, mut read) = (fs::File::open(reader.path(REEL)).unwrap(), vec![0; MIB as usize]);
    file.read_exact(&mut read).unwrap();
    studio.pause(&office).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // The fault itself: longer than the store waits, twice over, as the kernel asks twice.
            std::thread::sleep(std::time::Duration::from_secs(19));
            studio.resume(&office).unwrap();
        });
        file.read_to_end(&mut read).unwrap();
    });
    assert!(read == reel);
}

#[test]
fn s9_a_small_save_does_not_wait_behind_copies_of_files_whose_blocks_are_out_of_reach() {
    let studio = Studio::with_offices(&[("soho", 1), ("leith", 1)]);
    let (author, editor) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    for frame in 0..600 {
        author.write(format!("show/render/shot.{frame}.exr"), random_bytes(frame, 270 * KIB));
    }
    editor.write("other/cut.otio", "one");
    sync(&author, &editor);
    studio.kill(&["soho-1"]).unwrap();
    fs::remove_dir_all(studio.node("store-1").unwrap().bucket().join("v1/blocks")).unwrap();
    editor.shell("cp -r show/render show/delivery");
    editor.write("other/cut.otio", random_bytes(1, 50 * KIB));
    editor.rushes(&["sync", "other", "--timeout", "20s"]);
}

#[test]
fn a_copy_or_a_small_edit_of_a_large_file_is_not_archived_over_blocks_that_the_bucket_has_lost() {
    // The author's cache has every block, and so can make any loss good.
    let studio = Studio::up(&Spec { cache_bytes: 512 * MIB, ..Studio::spec(&[("soho", 1)]) });
    let (author, bucket) = (studio.workstation("soho-1"), studio.node("store-1").unwrap().bucket());
    archive(&author, REEL, &random_bytes(1, 300 * MIB));
    let large = succeed(Command::new("find").arg(&bucket).args(["-size", "+900k"]));
    let mut large = Vec::from_iter(large.lines().map(Path::new));
    // The first to be stored are at the start of the file, far from what the append changes.
    large.sort_by_key(|block| block.metadata().unwrap().modified().unwrap());
    let changes = [format!("echo more >> {REEL}"), format!("cp {REEL} show/copy.mov")];
    for (change, lost) in changes.iter().zip(large.chunks(3)) {
        lost.iter().for_each(|block| fs::remove_file(block).unwrap());
        author.shell(change);
        author.rushes(&["sync", ".", "--archived"]);
        assert!(lost.iter().all(|block| block.exists()), "after `{change}`");
    }
}

#[test]
fn a_copy_of_an_unarchived_render_outlasts_a_long_silence_of_its_authors_office() {
    let studio = Studio::with_offices(&[("soho", 4), ("leith", 1)]);
    let (author, editor) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let (reel, office) = (random_bytes(1, 12 * MIB), studio.workstations("soho").unwrap());
    studio.keep_offices_from("store-1").unwrap();
    author.write(REEL, &reel);
    sync(&author, &editor);
    studio.pause(&office).and_then(|()| studio.mend_link("store-1")).unwrap();
    editor.write("show/out.mov", "old");
    editor.sync();
    editor.shell(&format!("mv {REEL} show/out.mov; sleep 3; echo new > {REEL}"));
    wait_until("it is stuck", || editor.status()["changes"].to_string().contains("store"));
    // The fault itself: twice as long as a lost block is waited for.
    std::thread::sleep(std::time::Duration::from_secs(35));
    studio.resume(&office).unwrap();
    sync(&editor, &author);
    assert!(author.read("show/out.mov") == reel);
}
