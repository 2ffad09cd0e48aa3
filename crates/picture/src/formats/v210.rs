//! v210 video, found from a block's own bytes: a movie's index is written after its frames.
//!
//! Each little-endian word holds three 10-bit samples of Cb Y Cr Y, under two bits of zero.

use std::ops::Range;
use std::sync::Arc;

use crate::layout::{Hint, Layout, Segment, Word, filled_words};

const UNIT_BYTES: usize = 16;
/// Rows are padded to a multiple of this.
const ROW_STEP: usize = 128;
/// From a narrow proxy to 16K.
const ROW_BYTES: Range<usize> = 4 * ROW_STEP..352 * ROW_STEP;
/// How far apart to look for the next stretch of video.
const SEARCH_STEP: usize = 32 << 10;
const PROBE_BYTES: usize = 256;
const PROBES: usize = 24;
/// The mean step between neighbours, in code values, above which bytes are not taken for video.
const MAX_MEAN_STEP: u32 = 100;

pub(crate) fn find(block: &[u8]) -> Hint {
    let mut stretches: Vec<Range<usize>> = Vec::new();
    for at in (PROBE_BYTES..block.len().saturating_sub(2 * PROBE_BYTES)).step_by(SEARCH_STEP) {
        let covered = stretches.last().map_or(0, |last| last.end);
        if at >= covered {
            stretches.extend((at..at + 4).find_map(|at| stretch_around(block, covered, at)));
        }
    }
    let mut hint = Hint::default();
    let longest = stretches.iter().max_by_key(|stretch| stretch.len());
    if let Some(row_bytes) = longest.and_then(|stretch| row_bytes(&block[stretch.clone()])) {
        let word = Word { bytes: 4, big_endian: false };
        let fields = filled_words(&[1, 0, 2, 0], false, false);
        let layout = Layout::new(vec![Segment { word, fields, bytes: row_bytes }]);
        let layout = Arc::new(layout.expect("the layout is within the limits"));
        // Where a row really starts matters to one sample in a row, so it is not looked for.
        for stretch in stretches {
            hint.add(&(0..block.len() as u64), stretch.start as u64..stretch.end as u64, &layout);
        }
    }
    hint
}

/// The video that has a word at `at`, starting with a word that starts with chroma.
fn stretch_around(block: &[u8], from: usize, at: usize) -> Option<Range<usize>> {
    let is_video = |word: &&[u8; 4]| word[3] < 0x40;
    // Zero is not a legal sample, and is common in other kinds of data.
    let probe = block[at..at + PROBE_BYTES].as_chunks().0;
    if !probe.iter().all(|word| is_video(&word))
        || samples(&block[at..at + PROBE_BYTES]).filter(|&sample| sample == 0).count() > 96
        || roughness(&block[at..], 1).into_iter().min()? > MAX_MEAN_STEP
    {
        return None;
    }
    let before = block[from..at].as_rchunks().1.iter().rev().take_while(is_video).count();
    let after = block[at..].as_chunks().0.iter().take_while(is_video).count();
    let (start, end) = (at - 4 * before, at + 4 * after);
    let [even, odd] = roughness(&block[start..end], PROBES);
    Some(start + if odd < even { 4 } else { 0 }..end)
}

fn samples(bytes: &[u8]) -> impl Iterator<Item = u32> {
    let words = bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
    words.flat_map(|word| [0, 10, 20].map(|shift| word >> shift & 0x3ff))
}

/// The mean step between neighbours in luma, if it is every odd sample and if it is every even one.
/// The wrong guess sets Cb beside Cr. The means of the probes are added up.
fn roughness(bytes: &[u8], probes: usize) -> [u32; 2] {
    let (mut sums, mut count) = ([0, 0], 0);
    for start in spread(bytes.len() - PROBE_BYTES, probes) {
        let samples: Vec<u32> = samples(&bytes[start..][..PROBE_BYTES]).collect();
        for (at, five) in samples.windows(5).enumerate() {
            let (as_luma, as_chroma) = (five[0].abs_diff(five[2]), five[0].abs_diff(five[4]));
            sums[1 - at % 2] += as_luma;
            sums[at % 2] += as_chroma;
            count += 1;
        }
    }
    sums.map(|sum| sum * probes as u32 / count)
}

/// The distance at which the video is most like itself.
fn row_bytes(video: &[u8]) -> Option<usize> {
    let longest = ROW_BYTES.end.min(video.len() / 2);
    let starts: Vec<usize> =
        spread(video.len().checked_sub(longest + PROBE_BYTES)?, PROBES).collect();
    let words = |at: usize| {
        video[at..][..PROBE_BYTES / 2].as_chunks().0.iter().map(|&word| i32::from_le_bytes(word))
    };
    let unlikeness = |distance: usize| -> u32 {
        let probe = |&at: &usize| {
            let steps = words(at).zip(words(at + distance)).map(|(first, second)| {
                let step = |shift: u32| (first >> shift & 0x3ff).abs_diff(second >> shift & 0x3ff);
                step(0) + step(10) + step(20)
            });
            steps.sum::<u32>().isqrt()
        };
        starts.iter().map(probe).sum()
    };
    (ROW_BYTES.start..longest).step_by(ROW_STEP).min_by_key(|&distance| unlikeness(distance))
}

/// Starts of units, up to `last`. The golden ratio keeps them from lining up in a column.
fn spread(last: usize, count: usize) -> impl Iterator<Item = usize> {
    (0..count).map(move |index| index * 40_503 % 65_536 * last / 65_536 / UNIT_BYTES * UNIT_BYTES)
}
