use std::collections::HashSet;

use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;

const MOV: &[u8] = b"\0\0\0\x08wide\0\0\0\0mdat";

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn pieces(file: &[u8]) -> Vec<&[u8]> {
    let size = file.len() as u64;
    let (mut cutter, mut pieces) = (Cutter::open(&file, size).unwrap(), Vec::new());
    while cutter.offset() < size {
        let piece = cutter.cut(&file, size).unwrap();
        assert!((1..=DATA_BLOCK_BYTES).contains(&(piece.end - piece.start)));
        pieces.push(&file[piece.start as usize..piece.end as usize]);
    }
    pieces
}

fn new_bytes(first: &[u8], second: &[u8]) -> usize {
    let known: HashSet<_> = pieces(first).into_iter().collect();
    pieces(second).into_iter().filter(|piece| !known.contains(piece)).map(<[u8]>::len).sum()
}

fn prores(seed: u64, length: usize) -> Vec<u8> {
    [&(length as u32).to_be_bytes()[..], b"icpf\0\x94\0\0", &noise(seed, length - 12)].concat()
}

fn mxf_element(value: &[u8]) -> Vec<u8> {
    let key = b"\x06\x0e\x2b\x34\x01\x02\x01\x01\x0d\x01\x03\x01\x15\x01\x08\x00\x84";
    [key, &(value.len() as u32).to_be_bytes()[..], value].concat()
}

#[test]
fn cuts_by_content_fall_into_step_after_an_insertion() {
    let file = noise(1, 40 << 20);
    let edited = [&file[..5_000_000], b"inserted", &file[5_000_000..]].concat();
    assert!(new_bytes(&file, &edited) < 3 << 20);
    assert!(pieces(&file).len() < 60);
}

#[test]
fn frames_keep_their_blocks_whatever_lies_between_them() {
    let rng = &mut StdRng::seed_from_u64(2);
    let frames: Vec<_> =
        (0..12).map(|seed| prores(seed, rng.random_range(70_000..3_000_000))).collect();
    let sound = |seed: usize| noise(100 + seed as u64, 6001);
    let with_sound = frames.iter().enumerate().flat_map(|(at, frame)| [frame.clone(), sound(at)]);
    let mov = [MOV.to_vec()].into_iter().chain(with_sound).collect::<Vec<_>>().concat();
    let frame_wrapped = frames.iter().map(|frame| mxf_element(frame)).collect::<Vec<_>>().concat();
    for mxf in [frame_wrapped, mxf_element(&frames.concat())] {
        assert!(new_bytes(&mov, &mxf) < HEAD_BYTES as usize + 1000);
    }
}

#[test]
fn pictures_in_any_codec_are_found_in_an_mxf() {
    let wrap = |gap: usize| {
        let unit = |seed| [mxf_element(&noise(seed, 300_000)), vec![0; gap]].concat();
        (0..10).map(unit).collect::<Vec<_>>().concat()
    };
    assert!(new_bytes(&wrap(512), &wrap(700)) < 10_000);
}

#[test]
fn lying_frames_cannot_make_many_blocks() {
    for length in [0, 12, 65_535, 65_536, u32::MAX] {
        let lie = [&length.to_be_bytes()[..], b"icpf\0\x94\0\0"].concat();
        let file = [MOV, &lie.repeat(1 << 19)].concat();
        assert!(pieces(&file).len() <= 2 * file.len() / (64 << 10) + 2, "{length}");
    }
}

/// An author may have to seal a committed save again, to the same root. If this fails, freeze the
/// present way of sealing beside the released one in `rushes-staging`, and only then change the roots.
#[test]
fn files_seal_to_the_roots_that_they_always_have() {
    // `StdRng` may change with its crate's version.
    let mix = |at: usize| {
        let spread = (at as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((spread ^ spread >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) as u32
    };
    let fixed =
        |from: usize, length: usize| Vec::from_iter((from..from + length).map(|at| mix(at) as u8));
    let with_sound = |n: usize| {
        [
            &300_012u32.to_be_bytes()[..],
            b"icpf\0\x94\0\0",
            &fixed(n << 20, 300_000),
            &fixed(n, 6001),
        ]
        .concat()
    };
    let mut dpx = vec![0; 2048];
    for (at, field) in [
        (0, *b"SDPX"),
        (4, [0, 0, 8, 0]),
        (768, [0, 0, 0, 1]),
        (772, [0, 0, 4, 0]),
        (776, [0, 0, 2, 0]),
        (800, [50, 0, 0, 10]),
        (804, [0, 1, 0, 0]),
        (808, [0, 0, 8, 0]),
    ] {
        dpx[at..at + 4].copy_from_slice(&field);
    }
    let sample =
        |at: usize, colour: usize| (at % 1024 + at / 1024) as u32 / 2 + mix(3 * at + colour) % 8;
    let pixel = |at| (sample(at, 0) << 22 | sample(at, 1) << 12 | sample(at, 2) << 2).to_be_bytes();
    dpx.extend((0..1024 * 512).flat_map(pixel));
    let log = (0..200_000).flat_map(|at| format!("frame {}\n", mix(at)).into_bytes()).collect();
    let mov = MOV.iter().copied().chain((0..12).flat_map(with_sound)).collect();

    let sealer = rushes_format::Sealer::new(rushes_format::StudioSecret([7; 32]));
    let seal = |file: Vec<u8>| {
        let mut stored = 0;
        let count = |block: rushes_format::VerifiedBlock| stored += block.bytes().len();
        let root = seal_source(&sealer, &&file[..], file.len() as u64, count).unwrap().root;
        format!("{} {}%", &root.to_string()[..16], stored * 100 / file.len())
    };
    assert_eq!(
        [fixed(0, 5 << 20), log, mov, dpx].map(seal),
        [
            "ef70efeb9ed83aab 100%",
            "fa1441a63453bfdc 28%",
            "40f32c454f07b155 99%",
            "ef701df9e47ab109 31%"
        ]
    );
}
