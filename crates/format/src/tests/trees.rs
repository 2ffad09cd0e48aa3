use bytes::Bytes;
use proptest::prelude::*;

use super::*;

/// An entry for a block that need not exist, since building a tree never reads data.
fn leaf(number: u64) -> IndexEntry {
    let id = BlockId::of(&number.to_le_bytes());
    IndexEntry { length: 1, target: Target::Data { id, key: BlockKey(id.0) } }
}

fn build(shelf: &mut Shelf, entries: impl IntoIterator<Item = IndexEntry>) -> (FileRef, usize) {
    let mut tree = TreeBuilder::new(sealer());
    entries.into_iter().for_each(|entry| tree.push(entry));
    let (file, blocks) = tree.finish(Bytes::new(), Default::default()).unwrap();
    let written = blocks.len();
    shelf.add(blocks);
    (file, written)
}

/// The entries of `index` with `new` put in before offset `at`, opening only the path to it.
fn with_insert(shelf: &Shelf, index: &Index, at: u64, new: &[IndexEntry]) -> Vec<IndexEntry> {
    let mut entries = Vec::new();
    for (offset, entry) in index.located() {
        if !(offset..offset + entry.length).contains(&at) {
            entries.push(*entry);
        } else if let Some(subtree) = shelf.subtree(entry) {
            entries.extend(with_insert(shelf, &subtree, at - offset, new));
        } else {
            entries.extend(new.iter().chain([entry]));
        }
    }
    entries
}

#[test]
fn files_read_back_on_both_sides_of_every_boundary() {
    let boundaries = [1, cut::HEAD_BYTES, cut::MAX_INLINE_BYTES, 1 << 20, 2 << 20];
    for size in boundaries.into_iter().flat_map(|at| [at - 1, at, at + 1]) {
        let content = noise(size, size as usize);
        let (file, blocks) = sealer().seal_file(&content);
        assert_eq!(blocks.len() == 1, size <= cut::MAX_INLINE_BYTES);
        let mut shelf = Shelf::default();
        shelf.add(blocks);
        assert!(shelf.read(file) == content, "a file of {size} bytes");
    }
}

#[test]
fn a_sparse_200_gb_file_is_one_tiny_block() {
    let size = 200_000_000_000;
    let mut tree = TreeBuilder::new(sealer());
    for offset in (cut::HEAD_BYTES..size).step_by(1 << 20) {
        tree.push(IndexEntry::hole((size - offset).min(1 << 20)));
    }
    let (file, blocks) =
        tree.finish(vec![0; cut::HEAD_BYTES as usize].into(), Default::default()).unwrap();
    assert_eq!((file.size, blocks.len()), (size, 1));
    assert!(blocks[0].bytes().len() < 100);
}

#[test]
fn only_content_that_shrinks_is_compressed() {
    let text = b"frame 1001 exposure 0.5\n".repeat(40_000);
    let (block, entry) = sealer().seal_data(&text);
    assert!(block.bytes().len() < text.len() / 10);
    assert!(entry.open_data(&block).unwrap() == text);
    assert_eq!(sealer().seal_data(&noise(1, 1 << 20)).0.bytes().len(), (1 << 20) + 25);
}

#[test]
fn equal_content_seals_equally_within_a_studio_only() {
    let elsewhere = Sealer::new(StudioSecret([8; 32]));
    assert_eq!(sealer().seal_data(b"take 1"), sealer().seal_data(b"take 1"));
    assert_ne!(sealer().seal_data(b"take 1").0.id(), elsewhere.seal_data(b"take 1").0.id());
}

#[test]
fn an_edit_of_a_200_gb_file_writes_only_the_path_to_it() {
    let mut shelf = Shelf::default();
    let (file, _) = build(&mut shelf, (0..200_000).map(leaf));
    assert_eq!(shelf.root(file).height(), 3);
    let entries = with_insert(&shelf, &shelf.root(file), 100_000, &[leaf(u64::MAX)]);
    let (_, written) = build(&mut shelf, entries);
    assert!(written <= 5, "{written} index blocks");
}

#[test]
fn thousands_of_edits_at_either_end_leave_the_tree_shallow() {
    let mut shelf = Shelf::default();
    let (mut file, _) = build(&mut shelf, (0..70_000).map(leaf));
    for edit in 0..1500 {
        let mut entries = with_insert(&shelf, &shelf.root(file), 0, &[leaf(edit), leaf(edit)]);
        entries.extend([leaf(edit), IndexEntry::hole(1)]);
        file = build(&mut shelf, entries).0;
    }
    assert_eq!((file.size, shelf.root(file).height()), (76_000, 3));
}

#[test]
fn a_tree_that_no_reader_would_accept_is_refused() {
    let mut tree = TreeBuilder::new(sealer());
    [IndexEntry::hole(MAX_FILE_BYTES), leaf(1)].into_iter().for_each(|entry| tree.push(entry));
    assert_eq!(tree.finish(Bytes::new(), Default::default()), Err(TreeTooLarge));
}

proptest! {
    #![proptest_config(seeded(48))]

    #[test]
    fn any_mix_of_data_zeros_and_text_reads_back(
        runs in prop::collection::vec((0..3u8, 0..1_500_000usize), 0..5),
    ) {
        let content: Vec<u8> = runs
            .iter()
            .flat_map(|&(kind, length)| match kind {
                0 => noise(length as u64, length),
                _ => vec![kind - 1; length],
            })
            .collect();
        let (file, blocks) = sealer().seal_file(&content);
        let mut shelf = Shelf::default();
        shelf.add(blocks);
        prop_assert!(shelf.read(file) == content);
    }

    #[test]
    fn reused_subtrees_keep_their_order(
        first in prop_oneof![1..600u64, 65_000..67_000u64],
        edits in prop::collection::vec((any::<u64>(), 0..700u64), 1..8),
    ) {
        let mut shelf = Shelf::default();
        let mut model: Vec<IndexEntry> = (0..first).map(leaf).collect();
        let (mut file, _) = build(&mut shelf, model.clone());
        for (seed, count) in edits {
            let at = seed % file.size;
            let new: Vec<IndexEntry> = (0..count).map(|n| leaf(seed ^ n)).collect();
            let entries = with_insert(&shelf, &shelf.root(file), at, &new);
            file = build(&mut shelf, entries).0;
            model.splice(at as usize..at as usize, new);
        }
        prop_assert!(shelf.leaves(&shelf.root(file)) == model);
    }
}
