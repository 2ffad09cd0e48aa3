//! Whether a save puts back what its file once held, however long ago that was.
//!
//! The latest versions are read. Each full group of older ones has a row of their roots' first bytes, which is
//! made when it is first needed.

use rushes_format::BlockId;

use super::Step;
use crate::limits::bound;
use crate::rows::{Rows, RowsMut};
use crate::tree::Tree;
use crate::{Content, FileId, Rules, TablesMut, keys};

/// Before the ninth edition, no older version was looked at.
const GROUP_VERSIONS: usize = 256;

fn print_of(root: BlockId) -> u64 {
    u64::from_le_bytes(*root.0.first_chunk().expect("a root is longer"))
}

impl<T: TablesMut> Step<'_, T> {
    pub(super) fn had_before(&mut self, file: FileId, number: u64, content: &Content) -> bool {
        let Some(blocks) = content.blocks() else { return false };
        let is_it = |it| {
            self.tables.version(file, it).is_some_and(|it| it.content.as_ref() == Some(content))
        };
        let groups = if self.rules >= Rules::Ninth {
            number.saturating_sub(1) / bound(GROUP_VERSIONS) as u64
        } else {
            0
        };
        (1..number).rev().take(bound(GROUP_VERSIONS)).any(is_it)
            || (0..groups).rev().any(|it| self.prints(file, it).contains(&print_of(blocks.root)))
    }

    fn prints(&mut self, file: FileId, group: u64) -> Vec<u64> {
        let (key, size) = (keys::prints(file, group), bound(GROUP_VERSIONS) as u64);
        self.tables.row(&key).unwrap_or_else(|| {
            let print = |it| {
                Some(print_of(
                    self.tables.version(file, group * size + it)?.content?.blocks()?.root,
                ))
            };
            let prints = Vec::from_iter((1..=size).filter_map(print));
            self.tables.put_row(&key, &prints);
            prints
        })
    }
}
