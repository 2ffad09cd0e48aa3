//! Real footage, large files and sparse files, written in one office and read in another.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rushes_lab::bench::meters;
use rushes_lab::load::{Sequence, Viewer};

use crate::support::*;

/// Noise keeps the frames from compressing to nothing.
const PICTURES: [&str; 4] =
    ["-f", "lavfi", "-i", "testsrc2=s=1280x720:r=24:d=3,noise=alls=20:allf=t"];

fn ffmpeg(folder: &Path, arguments: &[&str]) -> String {
    succeed(
        Command::new("ffmpeg")
            .args(["-nostdin", "-v", "error"])
            .args(arguments)
            .current_dir(folder),
    )
}

fn frame_checksums(folder: &Path, input: &[&str]) -> Vec<String> {
    let listing = ffmpeg(folder, &[input, &["-f", "framemd5", "-"]].concat());
    listing.lines().filter(|line| !line.starts_with('#')).map(str::to_owned).collect()
}

#[test]
fn prores_and_dpx_decode_and_seek_as_from_a_local_disk() {
    let (studio, a, b) = Studio::pair();
    fs::create_dir(a.path("film")).unwrap();
    for folder in [studio.scratch(), a.path("film")] {
        ffmpeg(
            &folder,
            &[&PICTURES[..], &["-c:v", "prores_ks", "-profile:v", "3", "reel.mov"]].concat(),
        );
        ffmpeg(
            &folder,
            &[&PICTURES[..], &["-pix_fmt", "gbrp10le", "-start_number", "1001", "shot.%d.dpx"]]
                .concat(),
        );
    }
    a.sync();
    b.sync();
    for (input, frames) in [
        (&["-ss", "2", "-i", "reel.mov"][..], 24),
        (&["-i", "reel.mov"], 72),
        (&["-start_number", "1049", "-i", "shot.%d.dpx"], 24),
        (&["-start_number", "1001", "-i", "shot.%d.dpx"], 72),
    ] {
        let local = frame_checksums(&studio.scratch(), input);
        assert_eq!(local.len(), frames, "{input:?}");
        assert_eq!(frame_checksums(&b.path("film"), input), local, "{input:?}");
    }
}

#[test]
fn a_file_past_4_gib_streams_through_a_small_cache_in_little_memory() {
    let (studio, a, b) = Studio::pair();
    let sequence = Sequence::movie(1, 4 * GIB + 12_345);
    sequence.write(&a.path("film")).unwrap();
    a.rushes(&["sync", ".", "--timeout=8m"]);
    b.sync();
    Viewer::default().view(&sequence, &b.path("film")).unwrap();
    for workstation in [&a, &b] {
        let peak_mib = meters::peak_memory_mib(&studio.node(&workstation.name).unwrap()).unwrap();
        assert!(peak_mib < 256.0, "{} took {peak_mib} MiB", workstation.name);
    }
}

fn counted_pair() -> (Studio, Workstation, Workstation) {
    let links = Links { namespaces: true, ..Links::default() };
    let studio = Studio::up(&Spec { links, ..Studio::spec(&[("soho", 1), ("leith", 1)]) });
    let (a, b) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    (studio, a, b)
}

/// Counts what enters a workstation during `work`, and whatever that sets off just after.
fn bytes_fetched(studio: &Studio, workstation: &Workstation, work: impl FnOnce()) -> u64 {
    let before = studio.traffic(&workstation.name).unwrap();
    work();
    std::thread::sleep(Duration::from_millis(500));
    (studio.traffic(&workstation.name).unwrap() - before).rx_bytes
}

#[test]
fn a_cold_4_kib_read_moves_about_one_block() {
    let (studio, a, b) = counted_pair();
    let sequence = Sequence::movie(2, 300 * MIB);
    sequence.write(&a.path("film")).unwrap();
    a.sync();
    b.sync();
    let movie = sequence.frame(&b.path("film"), 0);
    // The second is the last page of a block, where reading ahead would cross into the next.
    for offset in [150 * MIB + 300 * KIB, 280 * MIB - 4 * KIB] {
        let fetched = bytes_fetched(&studio, &b, || _ = movie.sample(offset, 4 * KIB).unwrap());
        assert!((4 * KIB..=MIB * 5 / 4).contains(&fetched), "{fetched} bytes at {offset}");
    }
}

#[test]
fn a_sparse_200_gb_file_costs_about_what_a_small_one_does() {
    const SIZE: u64 = 200_000_000_000;
    let (studio, a, b) = counted_pair();
    let sparse = File::create(a.path("sparse.mov")).unwrap();
    sparse.write_all_at(b"head", 0).unwrap();
    sparse.write_all_at(b"tail", SIZE - 4).unwrap();
    drop(sparse);
    a.sync();
    b.sync();
    assert!(studio.traffic(&a.name).unwrap().tx_bytes < 4 * MIB);

    let fetched = bytes_fetched(&studio, &b, || {
        let sparse = File::open(b.path("sparse.mov")).unwrap();
        assert_eq!(sparse.metadata().unwrap().len(), SIZE);
        for (offset, expected) in [(0, *b"head"), (SIZE / 2, [0; 4]), (SIZE - 4, *b"tail")] {
            let mut found = [1; 4];
            sparse.read_exact_at(&mut found, offset).unwrap();
            assert_eq!(found, expected);
        }
    });
    assert!(fetched < 256 * KIB, "{fetched} bytes");
}

#[test]
fn a_sparse_file_that_is_copied_out_stays_sparse() {
    let (studio, a, b) = Studio::pair();
    let original = studio.scratch().join("original.img");
    for path in [&original, &a.path("cache.img")] {
        let sparse = File::create(path).unwrap();
        for (seed, offset) in [(1, 0), (2, 100 * MIB + 7), (3, 300 * MIB)] {
            sparse.write_all_at(&random_bytes(seed, 2 * MIB), offset).unwrap();
        }
        sparse.set_len(400 * MIB).unwrap();
    }
    a.sync();
    b.sync();
    let copy = studio.scratch().join("copy.img");
    succeed(Command::new("cp").arg(b.path("cache.img")).arg(&copy));
    succeed(Command::new("cmp").arg(&original).arg(&copy));
    for path in [copy, b.path("cache.img")] {
        let taken = fs::metadata(&path).unwrap().blocks() * 512;
        assert!((6 * MIB..16 * MIB).contains(&taken), "{path:?} takes {taken} bytes");
    }
}
