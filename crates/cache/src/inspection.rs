//! A cache's folder from outside, for the lab and for tests. The cache may be in use meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rushes_format::BlockId;

use crate::folder::slabs::{Row, Slabs, page_offset, parse_index, set_row_crc};
use crate::folder::{files, locate};
use crate::space::Space;
use crate::table::Entry;
use crate::{Class, Held, Stamp};

pub struct Found {
    pub id: BlockId,
    pub held: Held,
    /// Where its bytes are.
    pub path: PathBuf,
    pub offset: u64,
}

/// Changes nothing. A copy that is being written or renamed may be missed, or found twice.
pub fn copies_in(cache: &Path) -> Vec<Found> {
    let names = files::shelves(cache).flat_map(fs::read_dir).flatten().flatten();
    let in_files = names.filter_map(|file| files::parse_name(file.file_name().to_str()?));
    let slabs = Slabs::of(cache);
    let rows = |slab| rows_of(slab, &slabs.read_index(slab).unwrap_or_default());
    let in_slabs = slabs.numbers().unwrap_or_default().into_iter().flat_map(rows);
    let found = |entry: Entry| {
        let (path, offset) = locate(cache, &slabs, entry.id, entry.label());
        Found { id: entry.id, held: entry.label().held(), path, offset }
    };
    // A copy that is being protected moves from a slab to a file, and so is not missed.
    in_slabs.map(|row| Entry::new(row.id, row.label())).chain(in_files).map(found).collect()
}

fn rows_of(slab: u32, index: &[u8]) -> Vec<Row> {
    parse_index(slab, index, Stamp::now().into(), |row| row.berth.row % 2 == 0)
}

/// How many copies a cache would take from a slab with this index, were every row's checksum right.
pub fn copies_in_index(mut index: Vec<u8>) -> usize {
    index.as_chunks_mut().0.iter_mut().for_each(set_row_crc);
    let rows = rows_of(0, &index);
    Space::default().add_slab(0, 0, &Vec::from_iter(rows.iter().map(|it| (it.berth, it.length))));
    Vec::from_iter(rows.iter().map(|row| Entry::new(row.id, row.label()))).len()
}

/// Lists these blocks, each with its length and last use, in new slabs that have none of their bytes.
/// The slabs are holes of the right length, or the cache would take stock and drop every block.
pub fn list_without_bytes(cache: &Path, blocks: &[(BlockId, u32, Stamp)]) -> io::Result<()> {
    let (slabs, mut space) = (Slabs::of(cache), Space::default());
    slabs.numbers()?.into_iter().for_each(|slab| space.add_unreadable_slab(slab));
    let mut indexes = BTreeMap::<u32, (Vec<u8>, u64)>::new();
    for &(id, length, used) in blocks {
        let berth = space.take_hole(length).ok_or(io::ErrorKind::StorageFull)?;
        let row = Row { id, berth, length, block_crc: 0, used: used.into(), class: Class::Kept };
        let (index, end) = indexes.entry(berth.slab).or_default();
        index.extend(row.encode());
        *end = (*end).max(page_offset(berth.page) + u64::from(length));
    }
    indexes.into_iter().try_for_each(|(slab, (index, end))| {
        File::create(slabs.data_path(slab))?.set_len(end)?;
        fs::write(slabs.index_path(slab), index)
    })
}
