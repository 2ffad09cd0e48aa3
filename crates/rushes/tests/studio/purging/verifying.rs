//! `admin verify` and `admin collect`, where a purge has erased files.

use std::fs;

use crate::collecting::{PLATE, Years};
use crate::support::*;

fn all_said_in_failing(it: &Years, command: &[&str]) -> String {
    let mut admin = rushes(&[&["admin"], command, &["--data"]].concat());
    let output = admin.arg(it.studio.node("hub-1").unwrap().data).output().unwrap();
    assert!(!output.status.success(), "{command:?}: {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn e45_e46_a_snapshots_lost_version_is_named_and_given_up_after_its_file_is_purged() {
    let it = Years::up(|spec| spec);
    it.save(PLATE, 1);
    it.a.rushes(&["snapshot", "film", "--name", "lock"]);
    it.a.shell(&format!("mkdir junk; mv {PLATE} junk/"));
    it.a.sync();
    assert_eq!(it.admin(&["verify", "film"])["versions"], 1);
    assert_eq!(it.admin(&["verify"])["versions"], 1);
    it.a.shell("rm -r junk");
    it.a.sync();
    it.admin(&["purge", "junk", "--now", "--yes"]);
    it.studio.kill(&["soho-1"]).unwrap();
    let store = it.studio.node("store-1").unwrap();
    fs::remove_dir_all(store.bucket().join("v1/blocks")).unwrap();
    for command in [&["verify"][..], &["verify", "film"]] {
        assert!(
            all_said_in_failing(&it, command).contains("plate.mov in snapshot lock, version 1")
        );
    }

    it.admin(&["retain", "film", "--versions", "365d"]);
    it.studio.wipe(&["store-1"]).unwrap();
    it.studio.start(&["store-1"]).unwrap();
    assert!(all_said_in_failing(&it, &["collect"]).contains("version 1 of a snapshot's file"));
    it.admin(&["collect", "--abandon-unreadable"]);
    assert_eq!(it.admin(&["verify"])["versions"], 0);
}

#[test]
fn e47_a_verify_goes_on_past_files_that_have_been_purged_since_it_listed_them() {
    let it = Years::up(|spec| spec);
    it.save("junk/take.mov", 1);
    it.a.shell("rm -r junk");
    it.a.sync();
    let data = it.studio.node("hub-1").unwrap().data;
    it.studio.pause(&["store-1"]).unwrap();
    let mut verify = rushes(&["admin", "verify", "--data"]).arg(&data).spawn().unwrap();
    wait_until("it has listed the take", || {
        let bookmark = fs::read(data.join("verify-bookmark")).unwrap_or_default();
        String::from_utf8_lossy(&bookmark).contains("take.mov")
    });
    verify.kill().and_then(|()| verify.wait()).unwrap();
    it.studio.resume(&["store-1"]).unwrap();
    it.admin(&["purge", "junk", "--now", "--yes"]);
    assert_eq!(it.admin(&["verify", "--resume"])["damaged"], 0);
}

#[test]
fn z45_a_snapshots_checkpoint_of_a_recording_is_verified() {
    use std::io::Write;
    let it = Years::up(|spec| spec);
    it.a.shell("mkdir -p film/ingest");
    it.a.rushes(&["live", "film/ingest"]);
    let mut recorder = fs::File::create(it.a.path("film/ingest/take.ts")).unwrap();
    recorder.write_all(&random_bytes(1, 300_000)).and_then(|()| recorder.sync_all()).unwrap();
    it.a.sync();
    it.a.rushes(&["snapshot", "film", "--name", "noon"]);
    recorder.write_all(&random_bytes(2, 300_000)).unwrap();
    drop(recorder);
    it.a.rushes(&["sync", ".", "--archived"]);
    assert_eq!(it.admin(&["verify"])["versions"], 2);
}

#[test]
fn z4_a_power_cut_brings_no_purged_block_back() {
    use std::process::Command;
    // ext4 syncs a deletion with any later file, and btrfs does not.
    let mount = |disk: &std::path::Path, image| {
        let image = disk.with_extension(image);
        succeed(Command::new("mount").args(["-o", "loop,commit=300"]).arg(image).arg(disk))
    };
    let prepare = |lab: &rushes_lab::Lab| {
        let disk = lab.node("store-1")?.disk().to_owned();
        fs::create_dir_all(&disk)?;
        fs::File::create_new(disk.with_extension("btrfs"))?.set_len(512 * MIB)?;
        succeed(Command::new("mkfs.btrfs").arg("-q").arg(disk.with_extension("btrfs")));
        mount(&disk, "btrfs");
        Ok(())
    };
    let it = Years::up_after(|spec| spec, prepare);
    let disk = it.studio.node("store-1").unwrap().disk().to_owned();
    it.save("junk/plate.mov", 1);
    succeed(Command::new("sync").arg("-f").arg(&disk));
    it.a.shell("rm -r junk");
    it.a.sync();
    it.admin(&["purge", "junk", "--now", "--yes"]);
    it.finish_purges();
    assert_eq!(it.bucket_mib(), 0);
    it.studio.kill(&["store-1"]).unwrap();
    let images = ["btrfs", "survivor"].map(|it| disk.with_extension(it));
    succeed(Command::new("cp").arg("--sparse=always").args(images));
    succeed(Command::new("umount").arg(&disk));
    mount(&disk, "survivor");
    assert_eq!(it.bucket_mib(), 0);
}
