//! Seals a file, and prints what it costs and how much edited versions share with it.
//!
//! `trial fixed|content FILE [EDITED...]`, under `RUSHES_TRIAL_BLOCK_KIB` and
//! `RUSHES_TRIAL_COMPRESSION`. `footage.sh` makes the files.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use nix::time::ClockId;
use rushes_format::{
    BlockId, BlockKey, Sealer, StudioSecret, Target, TreeBuilder, VerifiedBlock, cut,
};

const PASSES: usize = 7;

struct Sealed {
    data: Vec<(VerifiedBlock, BlockKey)>,
    index: Vec<VerifiedBlock>,
}

impl Sealed {
    fn new(content: &[u8], by_content: bool) -> Self {
        let sealer = Sealer::new(StudioSecret([7; 32]));
        let (head, rest) = content.split_at(cut::head_length(content.len() as u64) as usize);
        let pieces: Vec<&[u8]> = if by_content {
            let mean = *cut::DATA_BLOCK_BYTES as usize;
            let chunks = FastCDC::new(rest, mean / 4, mean, (mean * 4).min(4 << 20));
            chunks.map(|chunk| &rest[chunk.offset..][..chunk.length]).collect()
        } else {
            let ranges = cut::block_ranges(content.len() as u64);
            ranges.map(|range| &content[range.start as usize..range.end as usize]).collect()
        };
        let (mut tree, mut data) = (TreeBuilder::new(sealer.clone()), Vec::new());
        for piece in pieces {
            let (block, entry) = sealer.seal_sparse(piece);
            if let (Some(block), Target::Data { key, .. }) = (block, entry.target) {
                data.push((block, key));
            }
            tree.push(entry);
        }
        let (_, index) = tree.finish(Bytes::copy_from_slice(head)).expect("the file fits a tree");
        Self { data, index }
    }

    fn open(&self) {
        for (block, key) in &self.data {
            let block = VerifiedBlock::verify(block.id(), block.bytes().clone());
            black_box(block.and_then(|block| block.open_data(key)).expect("it was just sealed"));
        }
    }

    fn lengths(&self) -> BTreeMap<BlockId, usize> {
        let blocks = self.data.iter().map(|(block, _)| block).chain(&self.index);
        blocks.map(|block| (block.id(), block.bytes().len())).collect()
    }
}

/// The median over several passes.
fn cpu_seconds(work: impl Fn()) -> f64 {
    let now = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has it"));
    let mut times = [(); PASSES].map(|()| {
        let began = now();
        work();
        now() - began
    });
    times.sort();
    times[PASSES / 2].as_secs_f64()
}

fn main() -> std::io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [cutting, original, edits @ ..] = &arguments[..] else {
        return Err(std::io::Error::other("usage: trial fixed|content FILE [EDITED...]"));
    };
    let (by_content, content) = (cutting == "content", std::fs::read(original)?);
    let sealed = Sealed::new(&content, by_content);
    let (held, gigabytes) = (sealed.lengths(), content.len() as f64 / 1e9);
    let stored: usize = held.values().sum();
    println!(
        "{original}: stored {stored} ({:.1}%), {} blocks, index {}, CPU s/GB seal {:.2} open {:.2}",
        100.0 * stored as f64 / content.len() as f64,
        held.len(),
        sealed.index.iter().map(|block| block.bytes().len()).sum::<usize>(),
        cpu_seconds(|| drop(black_box(Sealed::new(&content, by_content)))) / gigabytes,
        cpu_seconds(|| sealed.open()) / gigabytes,
    );
    for edit in edits {
        let blocks = Sealed::new(&std::fs::read(edit)?, by_content).lengths();
        let fresh = || blocks.iter().filter(|(id, _)| !held.contains_key(id));
        println!(
            "  {edit}: shares {} of {} blocks, adds {:.1} MB",
            blocks.len() - fresh().count(),
            blocks.len(),
            fresh().map(|(_, length)| length).sum::<usize>() as f64 / 1e6,
        );
    }
    Ok(())
}
