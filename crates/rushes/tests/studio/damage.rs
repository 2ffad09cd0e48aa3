//! R6: damaged bytes never reach a program, and the bad copy is replaced.
//!
//! A peer checks its own disk before it serves, so a peer that sends wrong bytes is tested in the
//! swarm crate.

use std::fs;
use std::path::{Path, PathBuf};

use crate::support::*;

const FILE: &str = "show/plate.exr";

/// The files under `folder` that are large enough to be data blocks, with their bytes.
fn blocks_in(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let listing = succeed(std::process::Command::new("find").arg(folder).args([
        "-path",
        "*/blocks/*",
        "-size",
        "+500k",
    ]));
    let read = |path: &str| Some((PathBuf::from(path), fs::read(path).ok()?));
    listing.lines().filter_map(read).collect()
}

/// Flips a bit in some blocks, shortens some, and fills the rest with another block's bytes.
fn damage(folder: &Path) -> Vec<Vec<u8>> {
    let blocks = wait_for("six blocks are on disk", || {
        Some(blocks_in(folder)).filter(|blocks| blocks.len() == 6)
    });
    for (number, (path, bytes)) in blocks.iter().enumerate() {
        let mut bytes = bytes.clone();
        match number % 3 {
            0 => bytes[1000] ^= 1,
            1 => bytes.truncate(600_000),
            _ => bytes.clone_from(&blocks[0].1),
        }
        fs::write(path, bytes).unwrap();
    }
    blocks.into_iter().map(|(_, sound)| sound).collect()
}

fn wait_until_mended(folder: &Path, sound: &[Vec<u8>]) {
    wait_until("every damaged copy is replaced", || {
        let blocks = blocks_in(folder);
        sound.iter().all(|sound| blocks.iter().any(|(_, bytes)| bytes == sound))
    });
}

fn saved(offices: &[(&str, usize)]) -> (Studio, Vec<u8>) {
    let (studio, content) = (Studio::with_offices(offices), random_bytes(6, 6 * MIB));
    let author = studio.workstation("soho-1");
    author.write(FILE, &content);
    author.rushes(&["sync", ".", "--archived"]);
    (studio, content)
}

fn read_afresh(studio: &Studio, name: &str) -> std::io::Result<Vec<u8>> {
    studio.crash_and_restart(name);
    let reader = studio.workstation(name);
    reader.sync();
    fs::read(reader.path(FILE))
}

#[test]
fn r6_a_damaged_cache_is_read_past_and_mended() {
    let (studio, content) = saved(&[("soho", 1), ("leith", 1)]);
    assert!(read_afresh(&studio, "leith-1").unwrap() == content);
    let cache = studio.workstation("leith-1").data;
    let sound = damage(&cache);
    assert!(read_afresh(&studio, "leith-1").unwrap() == content);
    wait_until_mended(&cache, &sound);
}

#[test]
fn r6_a_peer_with_a_damaged_cache_is_passed_over() {
    let (studio, content) = saved(&[("soho", 1), ("leith", 2)]);
    studio.stop(&["leith-2"]).unwrap();
    assert!(read_afresh(&studio, "leith-1").unwrap() == content);
    let cache = studio.workstation("leith-1").data;
    damage(&cache);
    studio.crash_and_restart("leith-1");
    studio.start(&["leith-2"]).unwrap();
    let reader = studio.workstation("leith-2");
    reader.sync();
    assert!(reader.read(FILE) == content);
}

#[test]
fn r6_a_damaged_store_is_mended_from_another_office() {
    let (studio, content) = saved(&[("soho", 1), ("leith", 1)]);
    let bucket = studio.node("store-1").unwrap().bucket();
    let sound = damage(&bucket);
    assert!(read_afresh(&studio, "leith-1").unwrap() == content);
    wait_until_mended(&bucket, &sound);
}

#[test]
fn r6_with_no_good_copy_a_read_fails_with_eio() {
    let (studio, _) = saved(&[("soho", 1), ("leith", 1)]);
    studio.kill(&["soho-1"]).unwrap();
    damage(&studio.node("store-1").unwrap().bucket());
    assert_eq!(errno(read_afresh(&studio, "leith-1").map(|bytes| bytes.len())), libc::EIO);
}
