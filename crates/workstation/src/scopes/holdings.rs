//! What a scope has at each name, and the stored files that it therefore needs. One changed name costs
//! the same however large the scope is.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use rushes_format::cut::DATA_BLOCK_BYTES;
use rushes_format::{BlockId, FileRef};
use rushes_ledger::Name;

use super::walk::SpotId;
use crate::control::reports::Kept;

/// A stored file, or only the bytes that a queued save takes from it.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Needed {
    pub file: FileRef,
    pub only: Option<Box<[Range<u64>]>>,
}

pub(super) type Found = (Arc<Needed>, Vec<BlockId>);

impl Needed {
    pub fn size(&self) -> u64 {
        let sum = |ranges: &[Range<u64>]| ranges.iter().map(|it| it.end - it.start).sum();
        self.only.as_deref().map_or(self.file.size, sum).min(self.file.size)
    }

    /// Before compression, and leaving out holes.
    pub fn stored_bytes(&self, blocks: &[BlockId]) -> u64 {
        self.size().min(blocks.len() as u64 * DATA_BLOCK_BYTES)
    }
}

#[derive(Default)]
struct Need {
    names: u32,
    /// Set once they are in place.
    blocks: Option<Box<[BlockId]>>,
    /// Until then, what to call it.
    name: Option<Name>,
}

struct Named {
    size: u64,
    needs: Box<[Arc<Needed>]>,
}

#[derive(Default)]
pub(super) struct Holdings {
    names: HashMap<SpotId, Named>,
    needs: HashMap<Arc<Needed>, Need>,
    /// All that are not in place, in the order found, and perhaps others.
    unmet: Vec<Arc<Needed>>,
    bytes: u64,
    /// Stored bytes: those in place, and those that were and are no longer needed.
    pub met_bytes: u64,
    pub retired_bytes: u64,
}

impl Holdings {
    pub fn kept(&self) -> Kept {
        Kept { files: self.names.len() as u64, bytes: self.bytes, ..Kept::default() }
    }

    pub fn set(&mut self, spot: SpotId, size: u64, needs: Vec<Needed>) {
        let needs = needs.into_iter().map(|needed| {
            let known = self.needs.get_key_value(&needed).map(|(it, _)| it.clone());
            let needed = known.unwrap_or_else(|| self.unmet.push_mut(needed.into()).clone());
            self.needs.entry(needed.clone()).or_default().names += 1;
            needed
        });
        let named = Named { size, needs: needs.collect() };
        self.remove(spot);
        self.bytes += size;
        self.names.insert(spot, named);
    }

    pub fn set_name(&mut self, spot: SpotId, name: &Name) {
        for needed in self.names.get(&spot).iter().flat_map(|it| &it.needs) {
            if let Some(need) = self.needs.get_mut(needed).filter(|it| it.blocks.is_none()) {
                need.name = Some(name.clone());
            }
        }
    }

    pub fn name_of(&self, unmet: &Needed) -> Option<&Name> {
        self.needs.get(unmet)?.name.as_ref()
    }

    pub fn remove(&mut self, spot: SpotId) {
        let Some(Named { size, needs }) = self.names.remove(&spot) else { return };
        self.bytes -= size;
        for needed in needs {
            let need = self.needs.get_mut(&needed).expect("a name needs it");
            need.names -= 1;
            if need.names == 0 {
                let bytes = needed.stored_bytes(need.blocks.as_deref().unwrap_or_default());
                self.met_bytes -= bytes;
                self.retired_bytes += bytes;
                self.needs.remove(&needed);
            }
        }
    }

    pub fn keep_only(&mut self, spots: &HashSet<SpotId>) {
        let others = self.names.keys().copied().filter(|it| !spots.contains(it));
        Vec::from_iter(others).into_iter().for_each(|spot| self.remove(spot));
    }

    pub fn unmet(&mut self) -> Vec<Arc<Needed>> {
        self.unmet.retain(|needed| {
            let need = self.needs.get_key_value(needed);
            need.is_some_and(|(key, need)| Arc::ptr_eq(key, needed) && need.blocks.is_none())
        });
        self.unmet.shrink_to_fit();
        self.unmet.clone()
    }

    pub fn note_met(&mut self, found: Vec<Found>) {
        for (needed, blocks) in found {
            self.met_bytes += needed.stored_bytes(&blocks);
            let need = self.needs.entry(needed).or_default();
            (need.blocks, need.name) = (Some(blocks.into()), None);
        }
        self.unmet();
    }

    /// The files that have such a block are no longer taken to be in place.
    pub fn doubt(&mut self, is_gone: impl Fn(&BlockId) -> bool) {
        for (needed, need) in &mut self.needs {
            if let Some(blocks) = need.blocks.take_if(|it| it.iter().any(&is_gone)) {
                self.met_bytes -= needed.stored_bytes(&blocks);
                self.unmet.push(needed.clone());
            }
        }
    }

    /// Those in place. One that files share comes once for each.
    pub fn blocks(&self) -> impl Iterator<Item = BlockId> {
        self.needs.values().flat_map(|it| it.blocks.iter().flatten()).copied()
    }

    pub fn met_files(&self) -> impl Iterator<Item = FileRef> {
        self.needs.iter().filter(|it| it.1.blocks.is_some()).map(|it| it.0.file)
    }

    pub fn distinct_blocks(&self) -> Vec<BlockId> {
        let mut blocks = Vec::from_iter(self.blocks());
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use rushes_format::BlockKey;
    use rushes_ledger::FileId;

    use super::*;

    #[test]
    fn any_series_of_changes_leaves_just_the_blocks_that_some_name_needs() {
        let (random, mut model) = (&mut StdRng::seed_from_u64(1), HashMap::new());
        let mut holdings = Holdings::default();
        for _ in 0..5000 {
            let [name, content] = [(); 2].map(|()| random.random_range(1..6u8));
            let (spot, root, size) = (FileId([name; 16]), BlockId([content; 32]), content.into());
            match random.random_range(0..5) {
                0 => {
                    holdings.remove(spot);
                    model.remove(&name);
                }
                1 => holdings.doubt(|it| *it == root),
                _ => {
                    let file = FileRef { root, key: BlockKey([0; 32]), size };
                    holdings.set(spot, size, vec![Needed { file, only: None }]);
                    model.insert(name, (root, size));
                }
            }
            if random.random_bool(0.3) {
                let found = holdings.unmet().into_iter().map(|it| (it.clone(), vec![it.file.root]));
                holdings.note_met(found.collect());
                let sizes = std::collections::BTreeMap::from_iter(model.values().copied());
                assert_eq!(holdings.distinct_blocks(), Vec::from_iter(sizes.keys().copied()));
                assert_eq!(holdings.met_bytes, sizes.values().sum::<u64>());
                assert_eq!(holdings.kept().bytes, model.values().map(|it| it.1).sum::<u64>());
            }
        }
    }
}
