//! Blocks that hash correctly but were written wrongly: errors, never panics or huge allocations.

use bytes::Bytes;
use proptest::prelude::*;

use super::*;

fn named_by_its_hash(bytes: Vec<u8>) -> VerifiedBlock {
    VerifiedBlock::verify(BlockId::of(&bytes), bytes.into()).unwrap()
}

fn open_as_index(children: &[Child], plain: &[u8]) -> Result<Index, BlockError> {
    let (block, key) = VerifiedBlock::seal(
        &Sealer::new(SECRET),
        BlockKind::Index,
        children,
        plain,
        &Default::default(),
    );
    block.open_index(&key)
}

fn problem<T: std::fmt::Debug>(result: Result<T, BlockError>) -> &'static str {
    match result {
        Err(BlockError::Malformed { problem, .. }) => problem,
        other => panic!("expected a malformed block, got {other:?}"),
    }
}

#[test]
fn every_changed_or_missing_byte_is_noticed() {
    let (file, blocks) = sealer().seal_file(&noise(1, 200));
    let sealed = blocks[0].bytes();
    for at in 0..sealed.len() {
        let mut changed = sealed.to_vec();
        changed[at] ^= 1;
        for bad in [changed, sealed[..at].to_vec()] {
            let verified = VerifiedBlock::verify(file.root, bad.clone().into());
            assert_eq!(verified, Err(BlockError::Damaged(file.root)));
            assert!(file.open_root(&named_by_its_hash(bad)).is_err());
        }
    }
}

#[test]
fn an_oversized_block_and_a_later_version_are_refused() {
    let huge = Bytes::from(vec![0; MAX_BLOCK_BYTES + 1]);
    assert!(VerifiedBlock::verify(BlockId::of(&huge), huge).is_err());
    let later = named_by_its_hash(vec![2; 64]).children();
    assert!(matches!(later, Err(BlockError::UnknownVersion { version: 2, .. })));
}

#[test]
fn decompression_stops_at_the_stated_length() {
    let bomb = zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap();
    let plain = &mut vec![0; MAX_PLAIN_BYTES];
    assert_eq!(compression::decompress(compression::Compression::Zstandard, &bomb, plain), None);
}

#[test]
fn a_block_must_be_what_its_parent_states() {
    let (block, entry) = sealer().seal_data(b"take 1");
    assert!(problem(IndexEntry { length: 5, ..entry }.open_data(&block)).contains("length"));
    assert_eq!(block.open_data(&BlockKey([0; 32])), Err(BlockError::WrongKey(block.id())));

    let (file, blocks) = sealer().seal_file(b"take 1");
    assert!(problem(FileRef { size: 7, ..file }.open_root(&blocks[0])).contains("length"));
    assert!(problem(blocks[0].open_data(&file.key)).contains("kind"));
    let target = Target::Index { id: file.root, key: file.key, height: 1 };
    assert!(problem(IndexEntry { length: 6, target }.open_index(&blocks[0])).contains("subtree"));
}

#[test]
fn an_index_past_a_limit_is_refused() {
    let body = |entries: &[&[u8]]| [&[0; 4][..], &entries.concat()].concat();
    let hole = |length: u64| [&[0][..], &length.to_le_bytes()].concat();
    let data = [&[1][..], &1u64.to_le_bytes(), &[0; 32]].concat();
    let deep = [&[2][..], &1u64.to_le_bytes(), &[0; 32], &[MAX_HEIGHT]].concat();
    let index = [Child { id: BlockId([0; 32]), kind: BlockKind::Index }];

    for (children, plain, expected) in [
        (&[][..], body(&[&hole(1).repeat(MAX_ENTRIES + 1)]), "too many"),
        (&[], body(&[&hole(u64::MAX), &hole(2)]), "too long"),
        (&[], body(&[&hole(0)]), "empty"),
        (&[], vec![255; 4], "head"),
        (&[], body(&[&data]), "differ"),
        (&index, body(&[&data]), "differ"),
        (&index, body(&[]), "differ"),
        (&index, body(&[&deep]), "too deep"),
    ] {
        assert!(problem(open_as_index(children, &plain)).contains(expected), "{expected}");
    }
}

proptest! {
    #![proptest_config(seeded(5000))]

    /// Small byte values, because they make lengths and tags that get past the first checks.
    #[test]
    fn an_index_that_parses_seals_back_to_the_same_block(
        kinds in prop::collection::vec(prop_oneof![Just(BlockKind::Data), Just(BlockKind::Index)], 0..3),
        plain in prop::collection::vec(prop_oneof![4 => Just(0u8), 2 => 1..3u8, 1 => any::<u8>()], 0..100),
    ) {
        let children: Vec<_> = kinds.into_iter().map(|kind| Child { id: BlockId([1; 32]), kind }).collect();
        let (block, key) = VerifiedBlock::seal(&Sealer::new(SECRET), BlockKind::Index, &children, &plain, &Default::default());
        if let Ok(index) = block.open_index(&key) {
            prop_assert_eq!(index.seal(&Sealer::new(SECRET), Default::default()).0, block);
        }
    }

    #[test]
    fn arbitrary_headers_never_open(
        rest in prop::collection::vec(prop_oneof![4 => 0..2u8, 1 => any::<u8>()], 0..120),
    ) {
        let block = named_by_its_hash([&[BLOCK_VERSION][..], &rest].concat());
        prop_assert!(block.open_data(&BlockKey([0; 32])).is_err());
        prop_assert!(block.open_index(&BlockKey([0; 32])).is_err());
    }
}
