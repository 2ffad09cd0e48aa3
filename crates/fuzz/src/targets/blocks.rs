//! Blocks from a writer who holds the keys: hashes and tags are right, and nothing else need be.
//!
//! An input is a block's clear header and then its body before encryption.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rushes_format::{BlockId, BlockKey, BlockKind, VerifiedBlock};

use crate::Target;

pub const KEY: BlockKey = BlockKey([7; 32]);
pub const BLOCKS: Target = Target { name: "blocks", seeds, run };

pub fn header(
    kind: BlockKind,
    compressed: bool,
    plain_bytes: u32,
    children: &[BlockKind],
) -> Vec<u8> {
    let mut header = vec![rushes_format::BLOCK_VERSION, kind as u8, compressed.into()];
    header.extend(plain_bytes.to_le_bytes());
    header.extend((children.len() as u16).to_le_bytes());
    header.extend(children.iter().flat_map(|kind| [*kind as u8].into_iter().chain([9; 32])));
    header
}

fn split(input: &[u8]) -> (&[u8], &[u8]) {
    let children = input.get(7..9).map_or(0, |count| u16::from_le_bytes([count[0], count[1]]));
    input.split_at(input.len().min(9 + 33 * usize::from(children)))
}

pub fn seal(input: &[u8]) -> VerifiedBlock {
    let (header, body) = split(input);
    let mut body = body.to_vec();
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &KEY.0).unwrap());
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    cipher.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
    let sealed = [header, &body].concat();
    VerifiedBlock::verify(BlockId(blake3::hash(&sealed).into()), sealed.into()).unwrap()
}

fn seeds() -> Vec<Vec<u8>> {
    let entry = |tag: u8, rest: &[u8]| [&[tag][..], &4096_u64.to_le_bytes(), rest].concat();
    let subtree = [KEY.0.as_slice(), &[1]].concat();
    let inline = [&[3][..], &5_u64.to_le_bytes(), b"sound"].concat();
    let index =
        [b"\x04\0\0\0head".into(), entry(0, &[]), entry(1, &KEY.0), entry(2, &subtree), inline]
            .concat();
    let blocks = [
        (BlockKind::Index, index, vec![BlockKind::Data, BlockKind::Index]),
        (BlockKind::Data, b"frame ".repeat(40), Vec::new()),
    ];
    let both_ways = blocks.into_iter().flat_map(|(kind, plain, children)| {
        let header = |compressed| header(kind, compressed, plain.len() as u32, &children);
        let compressed = zstd::bulk::compress(&plain, 1).unwrap();
        [[header(true), compressed].concat(), [header(false), plain.clone()].concat()]
    });
    both_ways.collect()
}

/// A body whose length has changed would never get past the header's check, so each input is also
/// tried with that field put right.
fn run(input: &[u8]) -> bool {
    let mut mended = input.to_vec();
    if let Some(plain_bytes) = mended.get_mut(3..7) {
        plain_bytes.copy_from_slice(&(split(input).1.len() as u32).to_le_bytes());
    }
    opens(input) | opens(&mended)
}

fn opens(input: &[u8]) -> bool {
    let block = seal(input);
    let Ok(index) = block.open_index(&KEY) else { return block.open_data(&KEY).is_ok() };
    // The store's receipt covers the clear children, so a reader must need no others.
    let needed: Vec<_> = index.entries.iter().filter_map(|entry| entry.child()).collect();
    assert_eq!(needed, block.children().unwrap());
    assert!(index.located().all(|(offset, entry)| offset + entry.length <= index.length()));
    let mut inline =
        index.entries.iter().filter_map(|it| Some((index.inline_bytes(it)?, it.length)));
    assert!(inline.all(|(bytes, length)| bytes.len() as u64 == length));
    true
}
