//! Sealing a finished file on one core, into the blocks that saving it would make.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rushes_format::{FileRef, Sealer, TreeBuilder, VerifiedBlock};

use crate::{Cutter, MAX_SCRAP_BYTES, Source};

/// Gives `each` every block, repeats included, and the root last.
pub fn seal_file(
    sealer: &Sealer,
    file: &File,
    each: impl FnMut(VerifiedBlock),
) -> io::Result<FileRef> {
    seal_source(sealer, file, file.metadata()?.len(), each)
}

/// As [`seal_file`], for `size` bytes from anywhere.
pub fn seal_source(
    sealer: &Sealer,
    source: &impl Source,
    size: u64,
    mut each: impl FnMut(VerifiedBlock),
) -> io::Result<FileRef> {
    let (mut cutter, mut tree) = (Cutter::open(source, size)?, TreeBuilder::new(sealer.clone()));
    let head = source.read(cutter.cut(source, size)?)?;
    while let start = cutter.offset()
        && start < size
    {
        let piece = source.read(cutter.cut(source, size)?)?;
        if piece.len() as u64 <= MAX_SCRAP_BYTES {
            tree.push_inline(&piece);
        } else {
            let (block, entry) = sealer.seal_sparse(&piece, &cutter.hint(start, &piece));
            tree.push(entry);
            block.map(&mut each);
        }
        tree.take_blocks().into_iter().for_each(&mut each);
    }
    let hint = cutter.hint(0, &head);
    let (file, blocks) = tree.finish(head.into(), hint).map_err(io::Error::other)?;
    blocks.into_iter().for_each(each);
    Ok(file)
}

impl Source for File {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }
}

impl Source for &[u8] {
    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self[range.start as usize..range.end as usize].to_vec())
    }
}
