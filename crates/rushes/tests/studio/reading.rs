//! What an open file shows while others save it, and how little a read fetches.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use rushes_lab::load::{Sequence, Viewer, Way};

use crate::support::*;

#[test]
fn r1_an_open_or_mapped_file_that_is_not_cached_keeps_its_version_whoever_saves() {
    check_handles_keep_their_version(100);
}

#[test]
fn r1_an_open_or_mapped_file_that_is_cached_keeps_its_version_whoever_saves() {
    check_handles_keep_their_version(3 * MIB as usize);
}

/// The first `cached_bytes` of each file are in the page cache when the save comes.
fn check_handles_keep_their_version(cached_bytes: usize) {
    let (studio, a, b) = Studio::pair();
    let mut editor = studio.program();
    let mut seeds = 3..;
    for (style, saver) in SaveStyle::ALL.into_iter().flat_map(|style| [(style, &a), (style, &b)]) {
        for length in [5 * KIB, 4 * MIB] {
            let (name, new) =
                (format!("p/{style:?}-{}-{length}", saver.name), random_bytes(2, length));
            let old = random_bytes(seeds.next().unwrap(), 3 * MIB);
            b.write(&name, &old);
            sync(&b, &a);
            let held = File::open(a.path(&name)).unwrap();
            let (mapping, before) = (Mapping::new(&held, old.len()), held.metadata().unwrap());
            assert!(mapping.bytes()[..cached_bytes] == old[..cached_bytes]);

            editor.save(saver.path(&name), &new, style).unwrap();
            sync(saver, &a);

            let after = fs::metadata(a.path(&name)).unwrap();
            assert!(after.len() == length && a.read(&name) == new, "{name}: a new open");
            if saver.name == b.name {
                assert_eq!(after.ino(), before.ino(), "{name}");
            }
            assert_eq!(held.metadata().unwrap().len(), before.len(), "{name}");
            let mut middle = vec![0; MIB as usize];
            held.read_exact_at(&mut middle, MIB).unwrap();
            assert!(
                middle == old[MIB as usize..2 * MIB as usize] && mapping.bytes() == old,
                "{name}"
            );
        }
    }
}

#[test]
fn r1_an_open_file_outlasts_its_name() {
    let (studio, a, b) = Studio::pair();
    let content = random_bytes(1, 2 * MIB);
    let mut program = studio.program();
    for remover in [&a, &b] {
        a.write("p/f", &content);
        sync(&a, &b);
        let held = program.open(a.path("p/f"), O_RDONLY).unwrap();
        fs::remove_file(remover.path("p/f")).unwrap();
        sync(remover, &a);
        assert_eq!(errno(fs::metadata(a.path("p/f"))), libc::ENOENT);
        assert!(program.read_at(held, 0, content.len() + 1).unwrap() == content);
    }

    let scratch = program.open(a.path("p/scratch"), O_RDWR | O_CREAT).unwrap();
    program.remove(a.path("p/scratch")).unwrap();
    program.write(scratch, "nameless").unwrap();
    assert_eq!(program.size(scratch).unwrap(), 8);
    assert_eq!(program.read_at(scratch, 0, 99).unwrap(), b"nameless");
    program.close(scratch).unwrap();
    sync(&a, &b);
    assert!(names_in(a.path("p")).is_empty() && names_in(b.path("p")).is_empty());
}

/// Every open must succeed, though the kernel retries a refused one only once.
#[test]
fn r1_opens_that_race_with_saves_get_whole_versions_in_order() {
    const SAVES: u64 = 300;
    let version = |number: u64| number.to_le_bytes().repeat(1 + number as usize % 5 * 3000);
    let (studio, a, b) = Studio::pair();
    let mut editor = studio.program();
    for style in [SaveStyle::InPlace, SaveStyle::Truncate, SaveStyle::RenameOver] {
        let name = format!("p/{style:?}");
        a.write(&name, version(0));
        sync(&a, &b);
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for workstation in [&a, &a, &a, &b, &b] {
                let (mut reader, path, is_done) =
                    (studio.program(), workstation.path(&name), &is_done);
                scope.spawn(move || {
                    let mut latest = 0;
                    while !is_done.load(Relaxed) {
                        let seen = reader.read(&path).unwrap();
                        let number = u64::from_le_bytes(*seen.first_chunk().expect("not empty"));
                        assert!(seen == version(number) && number >= latest, "{style:?}");
                        latest = number;
                    }
                });
            }
            let saved =
                (1..=SAVES).try_for_each(|save| editor.save(a.path(&name), version(save), style));
            is_done.store(true, Relaxed);
            saved.unwrap();
        });
        sync(&a, &b);
        assert!(b.read(&name) == version(SAVES));
    }
    assert_no_conflicts(&[&a, &b]);
}

#[test]
fn r2_writers_share_a_draft_and_others_read_the_last_save() {
    let (studio, a, b) = Studio::pair();
    let (path, mut first, mut second) = (a.path("p/f"), studio.program(), studio.program());
    a.write("p/f", "the last save");
    sync(&a, &b);
    let inode = fs::metadata(&path).unwrap().ino();

    let rewriting = first.open(&path, O_WRONLY | O_TRUNC).unwrap();
    first.write(rewriting, "draft").unwrap();
    assert_eq!(first.read(&path).unwrap(), b"draft");
    assert_eq!(second.read(&path).unwrap(), b"the last save");
    assert_eq!(a.shell("stat -c '%s %i' p/f"), format!("13 {inode}\n"));

    let joining = second.open(&path, O_RDWR).unwrap();
    assert_eq!(second.read_at(joining, 0, 99).unwrap(), b"draft");
    second.write_at(joining, 5, " of two").unwrap();
    first.write_at(rewriting, 0, "D").unwrap();
    assert_eq!(second.read_at(joining, 0, 99).unwrap(), b"Draft of two");
    assert_eq!([a.text("p/f"), b.text("p/f")], ["the last save"; 2]);

    first.close(rewriting).unwrap();
    second.close(joining).unwrap();
    sync(&a, &b);
    assert_eq!([a.text("p/f"), b.text("p/f")], ["Draft of two"; 2]);
    assert_eq!(fs::metadata(&path).unwrap().ino(), inode);
    assert_no_conflicts(&[&a, &b]);
}

/// The second program's read must count even if the first has just read the same page.
#[test]
fn r2_a_read_of_a_shared_draft_is_a_base() {
    let (studio, a, b) = Studio::pair();
    let (path, mut first, mut second) = (a.path("p/f"), studio.program(), studio.program());
    a.write("p/f", "one");
    second.read(&path).unwrap();
    sync(&a, &b);
    b.write("p/f", "two");
    sync(&b, &a);

    let [looking, editing] = [&mut first, &mut second].map(|it| it.open(&path, O_RDWR).unwrap());
    first.read_at(looking, 0, 3).unwrap();
    assert_eq!(second.read_at(editing, 0, 3).unwrap(), b"two");
    second.write_at(editing, 0, "TWO").unwrap();
    second.close(editing).unwrap();
    first.close(looking).unwrap();
    sync(&a, &b);
    assert_eq!(b.text("p/f"), "TWO");
}

#[test]
fn r4_offline_an_uncached_file_fails_at_open() {
    let (studio, a, b) = Studio::pair();
    b.write("p/f", "not on A");
    sync(&b, &a);
    assert_eq!(names_in(a.path("p")), ["f"]);
    studio.go_offline(&a);
    assert_eq!(errno(File::open(a.path("p/f"))), libc::EIO);
}

#[test]
fn r2_a_draft_of_an_outdated_version_is_not_shared() {
    let (studio, a, b) = Studio::pair();
    let (mut first, mut second) = (studio.program(), studio.program());
    a.write("p/f", "one");
    sync(&a, &b);
    let outdated = first.open(a.path("p/f"), O_RDWR).unwrap();
    first.write(outdated, "ONE").unwrap();
    b.write("p/f", "two, from B");
    sync(&b, &a);

    let current = second.open(a.path("p/f"), O_RDWR).unwrap();
    assert_eq!(second.read_at(current, 0, 99).unwrap(), b"two, from B");
    assert_eq!(first.read_at(outdated, 0, 99).unwrap(), b"ONE");
}

#[test]
fn r2_a_new_file_shows_its_draft_on_its_own_workstation_only() {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(a.path("p")).unwrap();
    let mut writer = studio.program();
    let file = writer.open(a.path("p/render"), O_WRONLY | O_CREAT).unwrap();
    writer.write(file, "so far").unwrap();
    assert_eq!(a.text("p/render"), "so far");
    writer.write(file, ", so good").unwrap();
    assert_eq!(a.text("p/render"), "so far, so good");
    sync(&a, &b);
    assert!(names_in(b.path("p")).is_empty());
}

#[test]
fn a_header_fetches_the_root_block_and_a_seek_one_block() {
    let mut spec = Studio::spec(&[("soho", 1), ("leith", 1)]);
    spec.links.namespaces = true;
    let studio = Studio::up(&spec);
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reads = [
        (0, 4 * KIB),
        (0, 32 * KIB),
        (0, 64 * KIB),
        (9 * MIB - 8 * KIB, 4 * KIB),
        (5 * MIB, 4 * KIB),
    ];
    // Letters, as numbered files would be read ahead.
    let files = || ('a'..).zip(1..).zip(reads);
    for ((letter, seed), _) in files() {
        b.write(format!("p/{letter}"), random_bytes(seed, 16 * MIB));
    }
    sync(&b, &a);

    for ((letter, seed), (offset, length)) in files() {
        let file = File::open(a.path(format!("p/{letter}"))).unwrap();
        let before = studio.traffic("soho").unwrap().rx_bytes;
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset).unwrap();
        assert_eq!(Content::new(seed).first_difference(offset, &bytes), None);
        // Whatever the read has set going has time to arrive.
        std::thread::sleep(std::time::Duration::from_millis(200));
        let fetched = studio.traffic("soho").unwrap().rx_bytes - before;
        let allowed = if offset == 0 { 128 * KIB } else { 1280 * KIB };
        assert!(fetched <= allowed, "{length} bytes at {offset} fetched {fetched}");
    }
}

#[test]
fn a_new_mapping_leaves_the_pages_of_another() {
    let (_studio, a, b) = Studio::pair();
    let content = random_bytes(1, 5 * MIB);
    b.write("p/set.usdc", &content);
    sync(&b, &a);
    let map = || Mapping::new(&File::open(a.path("p/set.usdc")).unwrap(), content.len());
    let first = map();
    assert!(first.bytes() == content);
    let second = map();
    assert!(first.is_all_in_memory() && second.bytes() == content);
}

#[test]
fn every_way_of_reading_gets_the_right_bytes_from_several_threads() {
    let (_studio, a, b) = Studio::pair();
    let ways = [Way::Reads, Way::Whole, Way::Direct, Way::Rows, Way::Mapping, Way::Sendfile];
    for (seed, way) in (1..).zip(ways) {
        let (sequence, folder) =
            (Sequence::of_frames(seed, 15 * MIB + 7, 3 * MIB), format!("p/{seed}"));
        sequence.write(&b.path(&folder)).unwrap();
        sync(&b, &a);
        let viewer = Viewer { way, threads: 3.try_into().unwrap(), ..Viewer::default() };
        assert_eq!(viewer.view(&sequence, &a.path(&folder)).unwrap().bytes, sequence.size_bytes);
    }
}
