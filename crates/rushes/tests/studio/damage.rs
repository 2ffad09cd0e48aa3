//! R6: damaged bytes never reach a program, and the bad copy is replaced.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rushes_cache::inspection::{Found, copies_in};

use crate::support::*;

const FILE: &str = "show/plate.exr";

/// A file, and how far into it.
type Place = (PathBuf, u64);

/// The data blocks in a bucket or in a workstation's data folder, with their bytes.
fn blocks_in(folder: &Path) -> Vec<(Place, Vec<u8>)> {
    if folder.join("cache").exists() {
        let read = |Found { held, path, offset, .. }| {
            let mut bytes = vec![0; held.length as usize];
            fs::File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, offset)).ok()?;
            (bytes.len() as u64 > 500 * KIB).then_some(((path, offset), bytes))
        };
        return copies_in(&folder.join("cache")).into_iter().filter_map(read).collect();
    }
    // A running node renames each block into place, perhaps in the middle of the listing.
    let whole_blocks = "-ignore_readdir_race -path */blocks/* -not -name *.part -size +500k";
    let listing =
        succeed(std::process::Command::new("find").arg(folder).args(whole_blocks.split(' ')));
    let read = |path: &str| Some(((PathBuf::from(path), 0), fs::read(path).ok()?));
    listing.lines().filter_map(read).collect()
}

fn plate() -> Vec<u8> {
    random_bytes(6, 6 * MIB)
}

fn wait_for_blocks_in(folder: &Path) -> Vec<(Place, Vec<u8>)> {
    let count = block_lengths(&plate()).into_iter().filter(|&bytes| bytes > 500 * KIB).count();
    wait_for("every block is on disk", || {
        Some(blocks_in(folder)).filter(|blocks| blocks.len() == count)
    })
}

/// Flips a bit in some blocks, shortens some, and fills the rest with another block's bytes.
fn damage(folder: &Path) -> Vec<Vec<u8>> {
    let blocks = wait_for_blocks_in(folder);
    for (number, ((path, offset), sound)) in blocks.iter().enumerate() {
        let mut bytes = sound.clone();
        match number % 3 {
            0 => bytes[1000] ^= 1,
            1 => bytes.truncate(bytes.len() / 2),
            _ => bytes.clone_from(&blocks[0].1),
        }
        let file = fs::File::options().write(true).open(path).unwrap();
        match path.extension().is_some_and(|it| it == "slab") {
            true => bytes.resize(sound.len(), 0),
            false => file.set_len(bytes.len() as u64).unwrap(),
        }
        file.write_all_at(&bytes, *offset).unwrap();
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
    let (studio, content) = (Studio::with_offices(offices), plate());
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
    let sound = damage(&cache);
    studio.crash_and_restart("leith-1");
    studio.start(&["leith-2"]).unwrap();
    let reader = studio.workstation("leith-2");
    reader.sync();
    assert!(reader.read(FILE) == content);
    wait_until_mended(&cache, &sound);
}

/// Flips a bit wherever a frozen node has a sample of one of `blocks` in memory.
fn damage_memory(pid: u32, blocks: &[(Place, Vec<u8>)]) {
    let memory =
        fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let samples: Vec<_> = blocks.iter().map(|(_, bytes)| &bytes[1000..1016]).collect();
    let map = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let mut bytes = vec![0; MIB as usize];
    for region in map.lines().filter(|line| line.contains(" rw-p 00000000 00:00 0")) {
        let mut ends = region.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16).unwrap());
        let (start, end) = (ends.next().unwrap(), ends.next().unwrap());
        for offset in (start..end).step_by(MIB as usize) {
            let bytes = &mut bytes[..MIB.min(end - offset) as usize];
            memory.read_exact_at(bytes, offset).unwrap();
            for at in samples.iter().flat_map(|sample| memchr::memmem::find_iter(bytes, sample)) {
                memory.write_all_at(&[bytes[at] ^ 1], offset + at as u64).unwrap();
            }
        }
    }
}

/// A peer checks what it reads from its disk, so only bad memory makes it send wrong bytes.
#[test]
fn r6_a_peer_that_sends_wrong_bytes_is_passed_over() {
    let (studio, content) = saved(&[("soho", 1), ("leith", 2)]);
    studio.stop(&["leith-2"]).unwrap();
    assert!(read_afresh(&studio, "leith-1").unwrap() == content);
    let liar = studio.node("leith-1").unwrap();
    wait_for_blocks_in(&liar.data);
    studio.pause(&[&liar]).unwrap();
    damage_memory(liar.pid.unwrap(), &blocks_in(&liar.data));
    studio.resume(&[&liar]).unwrap();

    studio.start(&["leith-2"]).unwrap();
    studio.wait_for_offices().unwrap();
    let reader = studio.workstation("leith-2");
    reader.sync();
    assert!(reader.read(FILE) == content);
    let log = fs::read_to_string(studio.node("leith-2").unwrap().log).unwrap();
    assert!(log.contains("a peer sent wrong bytes"), "no wrong bytes were sent");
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

/// Flips one bit of the only staged file that is this long.
fn alter_staged_file(workstation: &Workstation, len: u64) {
    let files =
        fs::read_dir(workstation.data.join("staging")).unwrap().map(|it| it.unwrap().path());
    let staged: Vec<_> =
        files.filter(|it| fs::metadata(it).is_ok_and(|it| it.len() == len)).collect();
    let [path] = &staged[..] else { panic!("staged: {staged:?}") };
    let mut bytes = fs::read(path).unwrap();
    bytes[5000] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_queued_save_that_the_disk_has_altered_is_set_aside_and_later_saves_go() {
    for is_new in [true, false] {
        let (studio, author, colleague) = Studio::pair();
        author.write("show/notes.txt", "notes");
        if !is_new {
            author.write(FILE, "first");
        }
        author.sync();
        studio.go_offline(&author);
        author.write(FILE, random_bytes(1, 2 * MIB));
        author.write(FILE, "later");
        studio.stop(&[&author.name]).unwrap();
        alter_staged_file(&author, 2 * MIB);
        studio.start(&[&author.name]).unwrap();
        studio.go_online(&author);

        assert_told(&author, "the disk has altered");
        crate::queue_faults::sync_the_rest(&author, &colleague, "was not sent");
        // The later save is based on one that the hub has never seen.
        match is_new {
            true => assert_eq!(story(&colleague, FILE), ["later"]),
            false => assert_conflict(&[&colleague], FILE, "first", &["later"]),
        }
        let names = names_in(author.path("show"));
        let kept = names.iter().find(|name| name.contains("(damaged")).unwrap();
        let kept = author.path("show").join(kept);
        assert_eq!(fs::read(&kept).unwrap().len() as u64, 2 * MIB);
        fs::remove_file(kept).unwrap();
        wait_until("its space is given back", || {
            !names_in(author.data.join("staging")).iter().any(|name| name.ends_with(".spool"))
        });
    }
}
