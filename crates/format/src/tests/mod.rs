mod hostile;
mod stored;
mod trees;

use std::collections::HashMap;

use proptest::test_runner::{Config, RngSeed};

use crate::*;

const SECRET: StudioSecret = StudioSecret([7; 32]);

fn sealer() -> Sealer {
    Sealer::new(SECRET)
}

fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Blocks by id, and the plainest possible reader over them.
#[derive(Default)]
struct Shelf(HashMap<BlockId, VerifiedBlock>);

impl Shelf {
    fn add(&mut self, blocks: impl IntoIterator<Item = VerifiedBlock>) {
        self.0.extend(blocks.into_iter().map(|block| (block.id(), block)));
    }

    fn root(&self, file: FileRef) -> Index {
        file.open_root(&self.0[&file.root]).unwrap()
    }

    fn subtree(&self, entry: &IndexEntry) -> Option<Index> {
        let Target::Index { id, .. } = entry.target else { return None };
        Some(entry.open_index(&self.0[&id]).unwrap())
    }

    fn leaves(&self, index: &Index) -> Vec<IndexEntry> {
        let below =
            |entry: &IndexEntry| self.subtree(entry).map_or(vec![*entry], |i| self.leaves(&i));
        index.entries.iter().flat_map(below).collect()
    }

    fn read(&self, file: FileRef) -> Vec<u8> {
        let root = self.root(file);
        let mut content = root.head.to_vec();
        for leaf in self.leaves(&root) {
            match leaf.child() {
                Some(child) => content.extend(leaf.open_data(&self.0[&child.id]).unwrap()),
                None => content.resize(content.len() + leaf.length as usize, 0),
            }
        }
        content
    }
}
