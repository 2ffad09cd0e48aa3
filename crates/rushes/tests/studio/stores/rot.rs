//! B3: nobody lets go of good bytes for a copy in the bucket that only looks sound.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rushes_lab::studio::folder_s3;

use crate::support::*;

const REEL: &str = "show/reel.mov";

fn archive(author: &Workstation, name: &str, content: &[u8]) {
    author.write(name, content);
    author.rushes(&["sync", ".", "--archived"]);
}

fn large_blocks(bucket: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let found = succeed(Command::new("find").arg(bucket.join("v1/blocks")).args(["-size", "+9k"]));
    let blocks = Vec::from_iter(found.lines().map(|it| (it.into(), fs::read(it).unwrap())));
    assert!(!blocks.is_empty());
    blocks
}

fn are_mended(blocks: &[(PathBuf, Vec<u8>)]) -> bool {
    blocks.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes)
}

#[test]
fn saving_a_file_again_mends_objects_that_have_rotted_under_the_same_etag() {
    // An office of four commits on its own word, and archives afterwards.
    for machine_count in [1, 4] {
        let bucket = tempfile::tempdir().unwrap();
        let s3 = folder_s3::serve(bucket.path().into()).unwrap();
        let studio = Studio::up(&Studio::spec(&[("soho", machine_count)]).over_s3(s3));
        let (author, reel) = (studio.workstation("soho-1"), random_bytes(1, 12 * MIB));
        let save = |name| {
            archive(&author, name, &reel);
            for holder in studio.workstations("soho").unwrap() {
                studio.workstation(&holder.name).wait_for_status("protected_bytes", 0);
            }
        };
        save(REEL);
        let blocks = large_blocks(bucket.path());
        for name in ["show/again.mov", REEL] {
            blocks.iter().for_each(|(path, bytes)| fs::write(path, vec![0; bytes.len()]).unwrap());
            save(name);
            assert!(
                are_mended(&blocks),
                "{name} is archived over rot, in an office of {machine_count}"
            );
        }
    }
}

#[test]
fn saving_a_file_again_mends_rot_that_the_stores_page_cache_hides() {
    let studio = Studio::up_after(&Studio::spec(&[("soho", 1)]), |lab| {
        give_own_disk(lab, "store-1");
        Ok(())
    });
    let (author, store) = (studio.workstation("soho-1"), studio.node("store-1").unwrap());
    let reel = random_bytes(1, 3 * MIB);
    archive(&author, REEL, &reel);
    let blocks = large_blocks(&store.bucket());
    let image = File::options().read(true).write(true).open(image_of(store.disk())).unwrap();
    let mut page = [0; 4096];
    let mut rotted_count = 0;
    for offset in (0..image.metadata().unwrap().len()).step_by(page.len()) {
        image.read_exact_at(&mut page, offset).unwrap();
        if blocks.iter().any(|(_, bytes)| bytes.starts_with(&page)) {
            image.write_all_at(b"rot", offset + 100).unwrap();
            rotted_count += 1;
        }
    }
    assert_eq!(rotted_count, blocks.len());
    archive(&author, "show/again.mov", &reel);
    cut_power(&studio, &["store-1"]);
    assert!(are_mended(&blocks), "it is archived over rot");
}

#[test]
fn u14_sync_archived_mends_the_rot_that_a_copy_by_reference_shares() {
    let bucket = tempfile::tempdir().unwrap();
    let s3 = folder_s3::serve(bucket.path().into()).unwrap();
    let studio = Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3));
    let author = studio.workstation("soho-1");
    archive(&author, REEL, &random_bytes(1, 12 * MIB));
    let blocks = large_blocks(bucket.path());
    blocks.iter().for_each(|(path, bytes)| fs::write(path, vec![0; bytes.len()]).unwrap());
    author.shell("cp show/reel.mov show/copy.mov");
    author.rushes(&["sync", ".", "--archived"]);
    assert!(are_mended(&blocks));
    studio.administer(&["admin", "verify", "show/copy.mov"]).unwrap();
}

#[test]
fn u14_nobody_calls_a_copy_or_an_edit_archived_until_what_it_inherits_is_sound() {
    let (studio, a, b) = Studio::pair();
    archive(&a, "show/log", &random_bytes(2, 40 * MIB));
    let blocks = large_blocks(&studio.node("store-1").unwrap().bucket());
    studio.stop(&[&a.name]).unwrap();
    fs::remove_dir_all(studio.node(&a.name).unwrap().data.join("cache")).unwrap();
    studio.start(&[&a.name]).unwrap();
    // Only what the append leaves alone rots, and no lookup shows it.
    a.shell("head -c 1 show/log; tail -c 1 show/log");
    let cached = rushes_lab::bench::disks::copies(&studio.node(&a.name).unwrap());
    let is_cached = |path: &Path| cached.iter().any(|it| path.ends_with(&it.id));
    for (path, _) in blocks.iter().filter(|it| !is_cached(&it.0)) {
        let file = File::options().write(true).open(path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"rotten", 5000).and_then(|()| file.set_modified(modified)).unwrap();
    }
    a.shell("cp show/log show/copy; printf more >> show/log");
    a.sync();
    assert_eq!(a.status()["unarchived"], 2);
    std::thread::scope(|scope| {
        for (desk, path) in
            [&a, &b].into_iter().flat_map(|it| [(it, "show/copy"), (it, "show/log")])
        {
            scope.spawn(move || {
                let said = desk.rushes_fails(&["sync", path, "--archived"]);
                assert!(said.contains(&format!("{path} has blocks that")), "{said}");
            });
        }
    });
    assert_eq!(a.status()["unarchived"], 2);

    blocks.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    // It would believe for a minute that they are lacking.
    studio.crash_and_restart("store-1");
    b.rushes(&["sync", ".", "--archived"]);
    a.wait_for_status("unarchived", 0);
}
