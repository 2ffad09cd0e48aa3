//! Compares ways of cutting: `trial FIRST LATER...` prints how much of each later file is new.

use std::collections::HashSet;
use std::time::Instant;

use mincdc::{MinCdcHash4, SliceChunker};
use rushes_format::{Sealer, StudioSecret, VerifiedBlock};

const KIB: usize = 1024;
const WAYS: [&str; 9] = [
    "fixed",
    "fastcdc256",
    "fastcdc384",
    "fastcdc512",
    "fastcdc640",
    "mincdc256",
    "mincdc512",
    "mincdc640",
    "structure",
];

fn lengths(way: &str, bytes: &[u8]) -> Vec<usize> {
    let fast = |min, mean| {
        fastcdc::v2020::FastCDC::new(bytes, min * KIB, mean * KIB, 1024 * KIB)
            .map(|chunk| chunk.length)
            .collect()
    };
    let least = |min| {
        SliceChunker::new(bytes, min * KIB, 1024 * KIB, MinCdcHash4::new())
            .map(|chunk| chunk.len())
            .collect()
    };
    match way {
        "fastcdc256" => fast(256, 512),
        "fastcdc384" => fast(384, 512),
        "fastcdc512" => fast(512, 512),
        "fastcdc640" => fast(640, 640),
        "mincdc256" => least(256),
        "mincdc512" => least(512),
        "mincdc640" => least(640),
        _ => bytes.chunks(1024 * KIB).map(<[u8]>::len).collect(),
    }
}

/// The blocks, and the seconds that finding content cuts took.
fn blocks(way: &str, mut bytes: &[u8]) -> (Vec<VerifiedBlock>, f64) {
    let (sealer, mut blocks) = (Sealer::new(StudioSecret([1; 32])), Vec::new());
    if way == "structure" {
        rushes_cutter::seal_source(&sealer, &bytes, bytes.len() as u64, |it| blocks.push(it))
            .unwrap();
        return (blocks, 0.0);
    }
    let started = Instant::now();
    let lengths = lengths(way, bytes);
    let seconds = started.elapsed().as_secs_f64();
    for length in lengths {
        blocks.push(sealer.seal_data(bytes.split_off(..length).unwrap()).0);
    }
    (blocks, seconds)
}

/// How far from an edit the cuts agree again, as a mean over many places, in MiB and up to 16.
fn until_in_step(way: &str, bytes: &[u8]) -> f64 {
    let cuts = |from: usize, to: usize| {
        let lengths = lengths(way, &bytes[from..to]).into_iter();
        lengths.scan(from, |at, length| Some(*at + length).inspect(|next| *at = *next))
    };
    let known: HashSet<usize> = cuts(0, bytes.len()).collect();
    let (reach, places) = (16 << 20, 100);
    let distances = (1..=places).map(|place| {
        let from = (bytes.len() - reach) / places * place + 1;
        cuts(from, from + reach).find(|cut| known.contains(cut)).map_or(reach, |cut| cut - from)
    });
    (distances.sum::<usize>() / places) as f64 / 1048576.0
}

fn main() {
    let paths: Vec<String> = std::env::args().skip(1).collect();
    let files: Vec<Vec<u8>> = paths.iter().map(|path| std::fs::read(path).unwrap()).collect();
    println!("{paths:?}");
    for way in WAYS {
        let (first, seconds) = blocks(way, &files[0]);
        let known: HashSet<_> = first.iter().map(VerifiedBlock::id).collect();
        let size = files[0].len() as f64;
        let stored: usize = first.iter().map(|block| block.bytes().len()).sum();
        print!("{way:11} {:5.0} KiB a block", size / 1024.0 / first.len() as f64);
        print!(" {:.3} s/GB, {:.3} stored; new:", seconds / size * 1e9, stored as f64 / size);
        if files.len() == 1 && way != "structure" {
            print!(" {:.2} MiB until cuts agree", until_in_step(way, &files[0]));
        }
        for later in &files[1..] {
            let new = blocks(way, later).0.into_iter().filter(|it| !known.contains(&it.id()));
            let bytes: usize = new.map(|block| block.bytes().len()).sum();
            print!(" {:.3}", bytes as f64 / later.len() as f64);
        }
        println!();
    }
}
