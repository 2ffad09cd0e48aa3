//! Bytes written by format version 1. They must open for ever: never regenerate them.

use super::*;

/// One block a line, in hex: a plain data block, a compressed one, an inner index and the root.
const BLOCKS_V1: &str = include_str!("blocks-v1.hex");
const FILE_REF_V1: &str = "0183a4726f6f74c420778f394519bbbdd917c8fe9d02233eb8c82e748bd5f13cc8a6958ec827a0e725a36b6579c4202bd59605d5d7a92d09a6ae247a9d5817b60290cbe310d7ec09871a52db6bad31a473697a65cd03f8";

#[test]
fn version_1_blocks_still_open() {
    let mut shelf = Shelf::default();
    shelf.add(BLOCKS_V1.lines().map(|line| {
        let bytes = hex::decode(line).unwrap();
        VerifiedBlock::verify(BlockId::of(&bytes), bytes.into()).unwrap()
    }));
    let file = codec::decode(&hex::decode(FILE_REF_V1).unwrap()).unwrap();
    assert_eq!(shelf.read(file), [&b"head plain "[..], &[b'z'; 1000], &[0; 5]].concat());
}

/// If this changes, old blocks still open, but new saves stop sharing blocks with them.
#[test]
fn uncompressed_content_still_seals_to_the_same_bytes() {
    let (block, _) = sealer().seal_data(b"plain ");
    assert_eq!(Some(hex::encode(block.bytes()).as_str()), BLOCKS_V1.lines().next());
}
