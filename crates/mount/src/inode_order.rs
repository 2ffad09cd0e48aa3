//! Foresees the files that `cp -r` and `mv` will read next. Pure.
//!
//! They list a folder and take its files by rising inode number, which here is no order of their names.
//! A thread that lists a folder, and then reads to the end of the file with the lowest number, is taken
//! to be such a *walk*. Its files are shown to read-ahead as a sequence, numbered by their rank.

use std::collections::VecDeque;
use std::sync::Arc;

use rushes_drive::NodeId;
use rushes_format::FileRef;
use rushes_reader::Siblings;

/// Of each kind, so that a `find` does not push a copy out.
const MAX_LISTED: usize = 16;
const MAX_WALKS: usize = 4;
/// Among fewer, the lowest is too often the first by name too.
const MIN_FILES: usize = 8;
/// Each takes 80 bytes.
pub(crate) const MAX_FILES: usize = 1 << 17;

/// A thread, and a folder.
pub(crate) type Walker = (u32, NodeId);

/// Latest first.
#[derive(Default)]
pub(crate) struct Walks {
    listed: VecDeque<(Walker, Listed)>,
    walks: VecDeque<(Walker, Walk)>,
    count: u64,
}

struct Listed {
    lowest: u64,
    files: usize,
    has_read_lowest: bool,
}

struct Walk {
    serial: u64,
    /// By inode number, all but the lowest.
    files: Arc<Vec<(u64, FileRef)>>,
    next: usize,
}

/// A name for the file that is being opened, and what the names like it stand for.
pub(crate) struct Ranked(pub Vec<u8>, pub Siblings);

impl Walks {
    /// `numbers` are those of the stored files in one page.
    pub fn handle_listed(
        &mut self,
        by: Walker,
        is_first: bool,
        numbers: impl Iterator<Item = u64>,
    ) {
        if is_first {
            self.listed.retain(|it| it.0 != by);
            self.listed.truncate(MAX_LISTED - 1);
            self.listed
                .push_front((by, Listed { lowest: u64::MAX, files: 0, has_read_lowest: false }));
        }
        if let Some((_, it)) = self.listed.iter_mut().find(|it| it.0 == by) {
            numbers
                .for_each(|number| (it.lowest, it.files) = (it.lowest.min(number), it.files + 1));
        }
    }

    /// A copy within the drive reads nothing, and so has nothing fetched.
    pub fn handle_read_to_end(&mut self, by: Walker, number: u64) {
        let own = self.listed.iter_mut().filter(|it| it.0 == by && it.1.lowest == number);
        own.for_each(|it| it.1.has_read_lowest = true);
    }

    /// Call it at each open. True asks for [`Self::begin`].
    pub fn may_begin(&mut self, by: Walker, number: u64) -> bool {
        let at = self.listed.iter().position(|it| it.0 == by && it.1.lowest != number);
        let listed = at.and_then(|at| self.listed.remove(at));
        listed.is_some_and(|(_, it)| {
            it.has_read_lowest && (MIN_FILES..=MAX_FILES).contains(&it.files)
        })
    }

    pub fn begin(&mut self, by: Walker, mut files: Vec<(u64, FileRef)>) {
        files.sort_unstable_by_key(|it| it.0);
        files.drain(..files.len().min(1));
        self.count += 1;
        self.walks.retain(|it| it.0 != by);
        self.walks.truncate(MAX_WALKS - 1);
        self.walks.push_front((by, Walk { serial: self.count, files: files.into(), next: 0 }));
    }

    /// An open that is out of order ends the walk. It may skip files, once it has proved itself.
    pub fn rank(&mut self, by: Walker, number: u64) -> Option<Ranked> {
        let (_, walk) = self.walks.remove(self.walks.iter().position(|it| it.0 == by)?)?;
        let rank = walk.files.binary_search_by_key(&number, |it| it.0).ok();
        let rank = rank.filter(|it| *it == walk.next || (walk.next > 0 && *it > walk.next))?;
        // No real name has a slash. Read-ahead remembers a sequence for longer than it is of use.
        let (prefix, files) = (format!("/{}/", walk.serial), Arc::downgrade(&walk.files));
        let name = format!("{prefix}{rank}").into_bytes();
        let siblings = move |name: &[u8]| {
            let rank: usize = str::from_utf8(name).ok()?.strip_prefix(&prefix)?.parse().ok()?;
            Some(files.upgrade()?.get(rank)?.1)
        };
        if rank + 1 < walk.files.len() {
            self.walks.push_front((by, Walk { next: rank + 1, ..walk }));
        }
        Some(Ranked(name, Arc::new(siblings)))
    }
}

#[cfg(test)]
mod tests {
    use rushes_format::{BlockId, BlockKey};

    use super::*;

    const BY: Walker = (7, NodeId(9));
    const BY_NAME: [u64; 9] = [50, 20, 90, 10, 70, 30, 80, 40, 60];

    fn file(size: u64) -> FileRef {
        FileRef { root: BlockId::of(b""), key: BlockKey([0; 32]), size }
    }

    /// Returns what was expected to follow each open.
    fn foreseen(opens: &[u64], reads: bool) -> Vec<Option<u64>> {
        let mut walks = Walks::default();
        for (page, numbers) in BY_NAME.chunks(3).enumerate() {
            walks.handle_listed(BY, page == 0, numbers.iter().copied());
        }
        Vec::from_iter(opens.iter().map(|&number| {
            if walks.may_begin(BY, number) {
                walks.begin(BY, BY_NAME.map(|it| (it, file(it))).into());
            }
            let ranked = walks.rank(BY, number);
            reads.then(|| walks.handle_read_to_end(BY, number));
            let Ranked(mut name, siblings) = ranked?;
            assert_eq!(siblings(&name), Some(file(number)));
            *name.last_mut()? += 1;
            Some(siblings(&name)?.size)
        }))
    }

    #[test]
    fn a_walk_by_inode_number_is_foreseen_until_it_turns_back() {
        let expected = [None, Some(30), Some(40), Some(70), None, None];
        assert_eq!(foreseen(&[10, 20, 30, 60, 40, 70], true), expected);
    }

    #[test]
    fn nothing_is_foreseen_of_other_orders_or_of_a_copy_that_reads_nothing() {
        for (opens, reads) in [([50, 10, 20], true), ([10, 70, 80], true), ([10, 20, 30], false)] {
            assert_eq!(foreseen(&opens, reads), [None; 3], "{opens:?}");
        }
    }
}
