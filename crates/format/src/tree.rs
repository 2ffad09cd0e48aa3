//! Writing files: data into blocks, and entries into a balanced tree of index blocks.

use bytes::Bytes;
use rushes_picture::Hint;

use crate::compression::{Compress, compress_if_it_pays};
use crate::{
    BlockKind, FileRef, Index, IndexEntry, StudioSecret, Target, TreeTooLarge, VerifiedBlock, cut,
};

/// The most entries that a writer puts in one index block: about 19 KB, covering 256 MiB of data.
pub const FAN_OUT: usize = 256;

/// The most bytes of the file that a writer puts among one index block's entries. With them, the
/// index blocks and the data block behind a small read still come to under 1.25 MiB.
const MAX_INLINE_ENTRY_BYTES: usize = 64 << 10;

/// Seals content under a studio's secret. Equal content gives equal blocks.
#[derive(Clone, Debug)]
pub struct Sealer {
    pub(crate) secret: StudioSecret,
    pub(crate) compress: Compress,
}

impl Sealer {
    pub fn new(secret: StudioSecret) -> Self {
        Self { secret, compress: compress_if_it_pays }
    }

    /// Seals up to [`crate::MAX_PLAIN_BYTES`] as a data block, whatever they are.
    pub fn seal_data(&self, data: &[u8]) -> (VerifiedBlock, IndexEntry) {
        self.seal_data_hinted(data, &Hint::default())
    }

    /// As [`Self::seal_data`], and smaller if the hint is right.
    pub fn seal_data_hinted(&self, data: &[u8], hint: &Hint) -> (VerifiedBlock, IndexEntry) {
        let (block, key) = VerifiedBlock::seal(self, BlockKind::Data, &[], data, hint);
        let target = Target::Data { id: block.id(), key };
        (block, IndexEntry { length: data.len() as u64, target })
    }

    /// As [`Self::seal_data_hinted`], but zeros become a hole, which needs no block.
    pub fn seal_sparse(&self, data: &[u8], hint: &Hint) -> (Option<VerifiedBlock>, IndexEntry) {
        // Comparing slices is a `memcmp`, which stops at the first byte of real data.
        static ZEROS: [u8; 4096] = [0; 4096];
        if data.chunks(ZEROS.len()).all(|chunk| chunk == &ZEROS[..chunk.len()]) {
            return (None, IndexEntry::hole(data.len() as u64));
        }
        let (block, entry) = self.seal_data_hinted(data, hint);
        (Some(block), entry)
    }

    /// Seals a whole file that is in memory, at fixed cuts. Children come before their parents, the root last.
    pub fn seal_file(&self, content: &[u8]) -> (FileRef, Vec<VerifiedBlock>) {
        let is_small = content.len() as u64 <= cut::MAX_INLINE_BYTES;
        let (head, body) =
            content.split_at(if is_small { content.len() } else { cut::HEAD_BYTES as usize });
        let (first, rest) =
            body.split_at(body.len().min(cut::DATA_BLOCK_BYTES as usize - head.len()));
        let mut tree = TreeBuilder::new(self.clone());
        let mut blocks = Vec::new();
        for piece in [first].into_iter().chain(rest.chunks(cut::DATA_BLOCK_BYTES as usize)) {
            let (block, entry) = self.seal_sparse(piece, &Hint::default());
            blocks.extend(block);
            tree.push(entry);
        }
        let finished = tree.finish(Bytes::copy_from_slice(head), Hint::default());
        let (file, index_blocks) = finished.expect("what fits in memory fits in a tree");
        blocks.extend(index_blocks);
        (file, blocks)
    }
}

/// Builds a file's index from its entries, given in order from the end of the head.
///
/// An entry may be a whole subtree of another file, which is reused unread. Full nodes split in
/// half, as in a B-tree, so the height stays logarithmic however many edits a file has had.
#[derive(Clone)]
pub struct TreeBuilder {
    sealer: Sealer,
    /// Entries with no parent yet. `levels[h]` holds heights up to `h`, and comes before
    /// `levels[h - 1]` in the file.
    levels: Vec<Vec<IndexEntry>>,
    /// The bytes of the inline entries in `levels[0]`.
    inline: Vec<u8>,
    sealed: Vec<VerifiedBlock>,
}

impl TreeBuilder {
    pub fn new(sealer: Sealer) -> Self {
        Self { sealer, levels: Vec::new(), inline: Vec::new(), sealed: Vec::new() }
    }

    /// Appends an entry. Neighbouring holes merge, and an empty entry is dropped.
    pub fn push(&mut self, entry: IndexEntry) {
        if entry.length == 0 {
            return;
        }
        let height = usize::from(entry.height());
        while let Some(level) = self.levels.iter().take(height).position(|l| !l.is_empty()) {
            self.close(level);
        }
        self.append(height, entry);
    }

    /// Appends a few bytes that the index itself will hold.
    pub fn push_inline(&mut self, bytes: &[u8]) {
        let is_full = self.inline.len() + bytes.len() > MAX_INLINE_ENTRY_BYTES;
        // Now and then a node ends early, where the block before says so. A trimmed movie's nodes
        // then fall into step with the original's, and its sound is not stored again.
        let last_block = self.levels.first().and_then(|entries| entries.last()?.child());
        let chance = bytes.len() * 256 / (2 * MAX_INLINE_ENTRY_BYTES);
        let is_chosen = last_block.is_some_and(|block| usize::from(block.id.0[0]) < chance);
        if !self.inline.is_empty() && (is_full || is_chosen) {
            self.close(0);
        }
        let target = Target::Inline { at: self.inline.len() as u32 };
        self.inline.extend_from_slice(bytes);
        self.push(IndexEntry { length: bytes.len() as u64, target });
    }

    /// The index blocks sealed so far, for a caller that sends them on as it goes.
    pub fn take_blocks(&mut self) -> Vec<VerifiedBlock> {
        std::mem::take(&mut self.sealed)
    }

    /// Seals the root, with the file's first bytes and a hint for them. Returns the index blocks
    /// not yet taken, children before their parents and the root last.
    pub fn finish(
        mut self,
        head: Bytes,
        hint: Hint,
    ) -> Result<(FileRef, Vec<VerifiedBlock>), TreeTooLarge> {
        if !self.inline.is_empty()
            && (head.len() + self.inline.len()) as u64 > cut::MAX_INLINE_BYTES
        {
            self.close(0);
        }
        // Whatever fits stays in the root, so a file that is often appended to fills its nodes.
        let mut level = 0;
        while self.levels.iter().map(Vec::len).sum::<usize>() > FAN_OUT {
            self.close(level);
            level += 1;
        }
        let entries = self.levels.into_iter().rev().flatten().collect();
        let root = Index { head, entries, inline: self.inline.into() };
        if !root.is_within_limits() {
            return Err(TreeTooLarge);
        }
        let (block, key) = root.seal(&self.sealer, hint);
        let file = FileRef { root: block.id(), key, size: root.length() };
        self.sealed.push(block);
        Ok((file, self.sealed))
    }

    fn append(&mut self, level: usize, entry: IndexEntry) {
        if self.levels.len() <= level {
            self.levels.resize_with(level + 1, Vec::new);
        }
        let entries = &mut self.levels[level];
        match entries.last_mut() {
            Some(last) if last.target == Target::Hole && entry.target == Target::Hole => {
                last.length = last.length.saturating_add(entry.length);
            }
            _ => entries.push(entry),
        }
        // A second node's worth is held back, so that `close` can leave both at least half full.
        if entries.len() == 2 * FAN_OUT {
            let node = entries.drain(..FAN_OUT).collect();
            self.raise(level, node);
        }
    }

    /// Gives every entry waiting at `level` a parent.
    fn close(&mut self, level: usize) {
        let mut entries = std::mem::take(&mut self.levels[level]);
        let split_at = if entries.len() > FAN_OUT { entries.len() / 2 } else { entries.len() };
        let rest = entries.split_off(split_at);
        self.raise(level, entries);
        self.raise(level, rest);
        if level == 0 {
            self.inline.clear();
        }
    }

    fn raise(&mut self, level: usize, entries: Vec<IndexEntry>) {
        let parent = match entries[..] {
            [] => return,
            [only] if !matches!(only.target, Target::Inline { .. }) => only,
            _ => {
                let node =
                    Index { head: Bytes::new(), entries, inline: self.inline.clone().into() };
                let (block, key) = node.seal(&self.sealer, Hint::default());
                let target = Target::Index { id: block.id(), key, height: node.height() };
                self.sealed.push(block);
                IndexEntry { length: node.length(), target }
            }
        };
        self.append(level + 1, parent);
    }
}
