//! Finds every block under some roots, one level of all their trees at a time.
//!
//! Each round counts afresh, so no mistake can outlast it. What an index block names never changes,
//! so that is remembered, and the bucket is read only for those that are new.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use rushes_format::{BlockId, BlockKind};

use crate::sorted::{Scratch, Set, Sorter};
use crate::{REQUESTS_AT_ONCE, World};

pub const ID: usize = 32;
pub type Ids = Set<ID>;

/// An index block, what kind of fact this is, and a block that it names.
const LINK: usize = ID + 1 + ID;
/// Every index block that has been read has one of these, which names itself.
const IS_KNOWN: u8 = 0;
const NAMES_DATA: u8 = 1;
const NAMES_INDEX: u8 = 2;
const LINKS_FILE: &str = "links-1";
/// Bounds the search for the versions above some unreadable blocks.
const MAX_ANCESTORS: usize = 100_000;

#[derive(Clone, Default)]
pub struct Count {
    /// Everything reached, readable or not.
    pub blocks: Ids,
    opened: Ids,
    /// Index blocks under which anything might be.
    pub unreadable: Ids,
}

pub struct Counter<'a, W> {
    world: &'a W,
    scratch: &'a Scratch,
    links: Set<LINK>,
    pub indexes_read: u64,
}

impl<'a, W: World> Counter<'a, W> {
    pub fn new(world: &'a W, scratch: &'a Scratch) -> Self {
        let links = Set::kept(scratch, LINKS_FILE).unwrap_or_default();
        Self { world, scratch, links, indexes_read: 0 }
    }

    /// Remembers what it has read for the next round: all of it, or only what `live` has.
    pub fn keep(&self, live: Option<&Count>) -> Result<()> {
        let mut live = live.map(|it| it.opened.reader()).transpose()?;
        let is_kept = |link: &[u8; LINK]| live.as_mut().map_or(Ok(true), |it| it.has(&link[..ID]));
        Ok(self.links.keep(self.scratch, LINKS_FILE, is_kept)?)
    }

    /// Adds all that is under `roots`, and tries again whatever was unreadable.
    pub async fn extend(&mut self, count: &mut Count, roots: Ids) -> Result<()> {
        let mut level = roots;
        level.add(std::mem::take(&mut count.unreadable));
        loop {
            level = level.without(&count.opened, self.scratch)?;
            if level.is_empty() {
                return Ok(());
            }
            count.blocks.add(level.clone());
            let (mut next, unknown) = self.open(&level, &self.links, count)?;
            let learned = self.learn(&unknown).await?;
            let (more, unreadable) = self.open(&unknown, &learned, count)?;
            count.unreadable.add(unreadable);
            next.add(more);
            level = next;
        }
    }

    /// `ids`, and index blocks that lead to them.
    pub fn with_ancestors(&self, ids: &[BlockId]) -> Result<BTreeSet<BlockId>> {
        let (mut found, mut known) = (BTreeSet::from_iter(ids.iter().copied()), 0);
        while std::mem::replace(&mut known, found.len()) < found.len() {
            let mut links = self.links.reader()?;
            while let Some(link) = links.next()?.filter(|_| found.len() < MAX_ANCESTORS) {
                let (index, _, child) = parts_of(&link);
                if found.contains(&BlockId(child)) {
                    found.insert(BlockId(index));
                }
            }
        }
        Ok(found)
    }

    /// Returns the index blocks that `level` names, and those of it that `links` does not know.
    fn open(&self, level: &Ids, links: &Set<LINK>, count: &mut Count) -> Result<(Ids, Ids)> {
        let (mut level, mut links) = (level.reader()?, links.reader()?);
        let mut by_kind = [IS_KNOWN, NAMES_DATA, NAMES_INDEX].map(|_| Sorter::new(self.scratch));
        let mut unknown = Sorter::new(self.scratch);
        while let Some(index) = level.next()? {
            if !links.has(&index)? {
                unknown.push(index)?;
            }
            while links.has(&index)? {
                let (_, kind, child) = parts_of(&links.next()?.expect("it has one"));
                by_kind[usize::from(kind)].push(child)?;
            }
        }
        let [opened, data, indexes] = by_kind.map(Sorter::finish);
        count.opened.add(opened?);
        count.blocks.add(data?);
        Ok((indexes?, unknown.finish()?))
    }

    /// The first count of a large studio takes hours, so a failure keeps what was read before it.
    async fn learn(&mut self, indexes: &Ids) -> Result<Set<LINK>> {
        let (mut indexes, world) = (indexes.reader()?, self.world);
        let read = async |index: std::io::Result<_>| {
            let index = BlockId(index?);
            anyhow::Ok((index, world.children(index).await?))
        };
        let indexes = stream::iter(std::iter::from_fn(|| indexes.next().transpose()));
        let mut reads = indexes.map(read).buffer_unordered(REQUESTS_AT_ONCE);
        let mut links = Sorter::new(self.scratch);
        let outcome = loop {
            let (index, children) = match reads.next().await {
                Some(Ok((index, Some(children)))) => (index, children),
                Some(Ok((_, None))) => continue,
                end => break end.transpose(),
            };
            self.indexes_read += 1;
            links.push(link(index, IS_KNOWN, index))?;
            for child in children {
                let kind = if child.kind == BlockKind::Index { NAMES_INDEX } else { NAMES_DATA };
                links.push(link(index, kind, child.id))?;
            }
        };
        let links = links.finish()?;
        self.links.add(links.clone());
        outcome.map(|_| links)
    }
}

fn link(index: BlockId, kind: u8, child: BlockId) -> [u8; LINK] {
    let mut link = [kind; LINK];
    link[..ID].copy_from_slice(&index.0);
    link[ID + 1..].copy_from_slice(&child.0);
    link
}

fn parts_of(link: &[u8; LINK]) -> ([u8; ID], u8, [u8; ID]) {
    (*link.first_chunk().expect("it fits"), link[ID], *link.last_chunk().expect("it fits"))
}
