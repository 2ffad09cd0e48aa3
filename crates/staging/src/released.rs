//! How 8cbe9d0 cut a snapshot. Frozen: a save that it committed is known by the root that this
//! gives, and its author's staged bytes may be the only copy left.

use std::io;
use std::ops::Range;

use rushes_format::{BlockId, FileRef, IndexEntry, Sealer, Target, TreeBuilder, VerifiedBlock};

use crate::extents::{Extents, Source};
use crate::seal::{read, read_stored};
use crate::stored::{BlockSource, Found, StoredFiles};
use crate::{BlockSink, Snapshot, background};

const BLOCK_BYTES: u64 = 1 << 20;
const HEAD_BYTES: u64 = 64 << 10;
const MAX_INLINE_BYTES: u64 = 120 << 10;
const MIN_REUSED_BYTES: u64 = BLOCK_BYTES / 2;

struct Discard;

impl BlockSink for Discard {
    async fn add(&mut self, _: VerifiedBlock) -> io::Result<()> {
        Ok(())
    }
}

impl Snapshot {
    /// As [`seal`](Self::seal), but in a released way if that is how one of `earlier_roots` was made.
    pub async fn seal_again(
        &self,
        earlier_roots: &[BlockId],
        sealer: &Sealer,
        source: &impl BlockSource,
        sink: &mut impl BlockSink,
    ) -> io::Result<FileRef> {
        // Only a snapshot that was saved since this process started has a memo.
        if self.memo.is_none() && !earlier_roots.is_empty() {
            let earlier = sealer.without_rice_codes();
            let trial = self.seal(&earlier, source, &mut Discard).await;
            if trial.is_ok_and(|file| earlier_roots.contains(&file.root)) {
                return self.seal(&earlier, source, sink).await;
            }
            let trial = self.seal_as_released(sealer, source, &mut Discard).await;
            if trial.is_ok_and(|file| earlier_roots.contains(&file.root)) {
                return self.seal_as_released(sealer, source, sink).await;
            }
        }
        self.seal(sealer, source, sink).await
    }

    async fn seal_as_released(
        &self,
        sealer: &Sealer,
        source: &impl BlockSource,
        sink: &mut impl BlockSink,
    ) -> io::Result<FileRef> {
        let (sealer, stored, size) = (sealer.as_released(), &StoredFiles::new(source), self.len());
        let head_bytes = if size <= MAX_INLINE_BYTES { size } else { HEAD_BYTES };
        let mut known = known(&self.extents, head_bytes, stored).await?.into_iter().peekable();
        let (mut tree, mut start) = (TreeBuilder::new(sealer.clone()), head_bytes);
        while start < size {
            let (block, entry) = match known.next_if(|(offset, _)| *offset == start) {
                Some((_, entry)) => (None, entry),
                None => {
                    let limit = known.peek().map_or(size, |(offset, _)| *offset);
                    let end = limit.min((start + 1).next_multiple_of(BLOCK_BYTES));
                    let (slice, sealer) = (self.extents.slice(start, end - start), sealer.clone());
                    let stored_bytes = read_stored(&slice, stored).await?;
                    background::run(move || {
                        let bytes = slice.read_checked(stored_bytes)?;
                        io::Result::Ok(sealer.seal_sparse(&bytes, &Default::default()))
                    })
                    .await?
                }
            };
            start += entry.length;
            tree.push(entry);
            for block in block.into_iter().chain(tree.take_blocks()) {
                sink.add(block).await?;
            }
        }
        let head = read(&self.extents.slice(0, head_bytes), stored).await?;
        let (file, blocks) = tree.finish(head, Default::default()).map_err(io::Error::other)?;
        for block in blocks {
            sink.add(block).await?;
        }
        Ok(file)
    }
}

/// The holes and the reused entries after the head, with their offsets, in order.
async fn known(
    extents: &Extents,
    mut position: u64,
    stored: &StoredFiles<'_, impl BlockSource>,
) -> io::Result<Vec<(u64, IndexEntry)>> {
    let (size, mut known) = (extents.len(), Vec::new());
    let hole = |Range { start, end }: Range<u64>| {
        let start = start.next_multiple_of(BLOCK_BYTES);
        let end = if end == size { end } else { end - end % BLOCK_BYTES };
        (start < end).then(|| (start, IndexEntry::hole(end - start)))
    };
    for extent in extents.within(position..size) {
        known.extend(hole(position..extent.start));
        position = extent.end();
        let Source::Stored { file, offset } = extent.source else { continue };
        let range = offset..offset + extent.len;
        let place = |at: u64| extent.start + (at.clamp(range.start, range.end) - range.start);
        let is_inside = |span: &Range<u64>| range.start <= span.start && span.end <= range.end;
        let stays_last = |span: &Range<u64>| place(span.end) == size;
        let keep_whole =
            |span: Range<u64>| is_inside(&span) && (span.end < file.size || stays_last(&span));
        for Found { offset, entry, inline } in stored.entries(file, &range, keep_whole).await? {
            let span = offset..offset + entry.length;
            let is_worth_it = entry.length >= MIN_REUSED_BYTES || stays_last(&span);
            if entry.target == Target::Hole {
                known.extend(hole(place(span.start)..place(span.end)));
            } else if is_inside(&span) && is_worth_it && inline.is_none() {
                known.push((place(offset), entry));
            }
        }
    }
    known.extend(hole(position..size));
    Ok(known)
}

#[cfg(test)]
mod tests {
    use rushes_format::StudioSecret;

    use super::*;
    use crate::Staging;

    impl BlockSource for Discard {
        async fn fetch(&self, _: BlockId) -> io::Result<VerifiedBlock> {
            Err(io::ErrorKind::NotFound.into())
        }
    }

    fn dpx_of_several_blocks() -> Vec<u8> {
        let mut dpx = vec![0; 2048];
        let raster = [0, 1, 0, 0, 4, 0, 0, 0, 3, 0];
        for (at, field) in
            [(0, &b"SDPX\0\0\x08\0"[..]), (770, &raster), (800, &[50, 0, 0, 10, 0, 1])]
        {
            dpx[at..][..field.len()].copy_from_slice(field);
        }
        let mut grain = vec![0; 1024 * 768];
        blake3::Hasher::new().finalize_xof().fill(&mut grain);
        let grey = (0_u32..).zip(grain).map(|(at, grain)| at % 512 + u32::from(grain % 16));
        dpx.extend(grey.flat_map(|grey| (grey * 0x0040_1004).to_be_bytes()));
        dpx
    }

    /// The roots are those that 01544c6b gave.
    #[tokio::test]
    async fn pictures_that_the_last_release_sealed_get_the_same_roots() {
        let files: [(&[u8], _); 3] = [
            (
                &dpx_of_several_blocks(),
                "b8ba77a9013ebfbcd4959598c8ed51400085ae71d64fe41e5bf7ea578ccbdb6d",
            ),
            (
                include_bytes!("../../picture/fixtures/ff-v210.mov"),
                "ba61ab134ef3d197ae4026088b29d875cc7cd6f598f17af376d74e256509def5",
            ),
            (
                include_bytes!("../../picture/fixtures/oiio-parts.exr"),
                "a66708b08b902b9f9924a82f9b63ceb35a1e2d2614b3d6330d2d81d8e30181ad",
            ),
        ];
        let (folder, sealer) = (tempfile::tempdir().unwrap(), Sealer::new(StudioSecret([7; 32])));
        let staging = Staging::open(folder.path()).unwrap();
        staging.finish_recovery().unwrap();
        for (number, (bytes, root)) in (1..).zip(files) {
            let draft = staging.draft(number, &Snapshot::default());
            draft.write(0, bytes).unwrap();
            let recovered = Snapshot { memo: None, ..draft.snapshot().unwrap() };
            let root = BlockId(blake3::Hash::from_hex(root).unwrap().into());
            let sealed = recovered.seal_again(&[root], &sealer, &Discard, &mut Discard).await;
            assert_eq!(sealed.unwrap().root, root);
        }
    }
}
