//! What a coded block says about itself: its layouts, their predictors, and where their rows lie.

use std::ops::Range;

use crate::layout::{Field, Layout, MAX_LAYOUTS, MAX_PLANES, MAX_ROW_BYTES, Role, Segment, Word};
use crate::predict::{Plane, Predictor, SLACK, Source, Tap};
use crate::streams::{Input, put_number};
use crate::weigh::MAX_TAPS;

/// The rows of a block that share a layout, coded as one picture.
#[derive(Debug)]
pub(crate) struct Image {
    pub layout: Layout,
    /// In the order in which they are coded.
    pub planes: Vec<Plane>,
    /// How much of the first row comes before the first piece. Later pieces start a row.
    pub phase: usize,
    pub pieces: Vec<Range<usize>>,
}

/// What a block holds of one row.
#[derive(Clone)]
pub(crate) struct Row {
    /// Where in the block it starts.
    pub at: usize,
    /// Which of the row's bytes are there.
    pub present: Range<usize>,
}

impl Image {
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let row_bytes = self.layout.row_bytes();
        self.pieces.iter().enumerate().flat_map(move |(index, piece)| {
            let phase = if index == 0 { self.phase } else { 0 };
            let end = phase + piece.len();
            (0..end).step_by(row_bytes).map(move |start| {
                let from = start.max(phase);
                Row {
                    at: piece.start + from - phase,
                    present: from - start..row_bytes.min(end - start),
                }
            })
        })
    }

    /// More than its samples, and in proportion to the time that decoding takes at worst.
    pub fn work(&self) -> usize {
        let row_bytes = self.layout.row_bytes();
        let rows: usize = self.pieces.iter().map(|piece| piece.len() / row_bytes + 2).sum();
        rows.saturating_mul(self.layout.fields().count() * (self.layout.units() + SLACK))
    }
}

/// The bytes of a block that no image holds. `None` if images overlap, or would take too long.
pub(crate) fn gaps(images: &[Image], block_bytes: usize) -> Option<Vec<Range<usize>>> {
    let work = images.iter().map(Image::work).fold(0, usize::saturating_add);
    if work > 16 * block_bytes + (16 << 20) {
        return None;
    }
    let mut pieces: Vec<_> = images.iter().flat_map(|image| image.pieces.clone()).collect();
    pieces.sort_by_key(|piece| piece.start);
    pieces.push(block_bytes..block_bytes);
    let mut end = 0;
    let gaps = pieces.into_iter().map(|piece| {
        let gap = std::mem::replace(&mut end, piece.end)..piece.start;
        (gap.start <= gap.end).then_some(gap)
    });
    gaps.collect()
}

/// The most pieces in one image.
pub(crate) const MAX_PIECES: usize = 1 << 14;

pub(crate) fn write(images: &[Image]) -> Vec<u8> {
    let mut out = Vec::new();
    put_number(&mut out, images.len());
    for image in images {
        put_number(&mut out, image.layout.segments.len());
        for Segment { word, fields, bytes } in &image.layout.segments {
            out.extend([word.bytes as u8, word.big_endian.into()]);
            put_number(&mut out, *bytes);
            put_number(&mut out, fields.len());
            out.extend(fields.iter().map(|field| field.bits as u8 | u8::from(field.is_float) << 7));
        }
        for plane in &image.planes {
            put_number(&mut out, plane.index);
            write_predictor(&mut out, &plane.top);
            plane.inner.iter().for_each(|inner| write_predictor(&mut out, inner));
        }
        put_number(&mut out, image.phase);
        put_number(&mut out, image.pieces.len());
        let mut end = 0;
        for piece in &image.pieces {
            put_number(&mut out, piece.start - std::mem::replace(&mut end, piece.end));
            put_number(&mut out, piece.len());
        }
    }
    out
}

fn write_predictor(out: &mut Vec<u8>, predictor: &Predictor) {
    out.push(predictor.taps.len() as u8 | u8::from(predictor.is_chained) << 7);
    out.extend(predictor.bias.to_le_bytes());
    for tap in &predictor.taps {
        put_number(out, tap.plane);
        out.push(tap.source as u8 * 3 + (tap.step + 1) as u8);
        out.extend(tap.weight.to_le_bytes());
    }
}

pub(crate) fn read(bytes: &[u8], block_bytes: usize) -> Option<Vec<Image>> {
    let input = &mut Input(bytes);
    let images = (0..input.number(MAX_LAYOUTS)?).map(|_| read_image(input, block_bytes));
    images.collect::<Option<_>>().filter(|_| input.0.is_empty())
}

fn read_image(input: &mut Input, block_bytes: usize) -> Option<Image> {
    let mut planes_left = MAX_PLANES;
    let segments = (0..input.number(MAX_PLANES)?).map(|_| {
        let [word_bytes, order @ (0 | 1)] = input.array()? else { return None };
        let word = Word { bytes: word_bytes.into(), big_endian: order == 1 };
        let (bytes, count) = (input.number(MAX_ROW_BYTES)?, input.number(planes_left)?);
        planes_left -= count;
        let fields = input.bytes(count)?.iter().map(|&byte| Field {
            bits: usize::from(byte & 0x7f),
            is_float: byte >= 0x80,
            role: Role::Filler,
        });
        Some(Segment { word, fields: fields.collect(), bytes })
    });
    let layout = Layout::new(segments.collect::<Option<_>>()?)?;

    let mut is_coded = vec![false; layout.fields().count()];
    let planes = (0..is_coded.len()).map(|_| {
        let index = input.number(is_coded.len() - 1).filter(|&index| !is_coded[index])?;
        let mut predictor = || read_predictor(input, &is_coded);
        let (top, inner) = (predictor()?, [predictor()?, predictor()?]);
        is_coded[index] = true;
        Some(Plane { index, top, inner })
    });
    let planes = planes.collect::<Option<_>>()?;

    let phase = input.number(layout.row_bytes() - 1)?;
    let mut end = 0;
    let pieces = (0..input.number(MAX_PIECES)?).map(|_| {
        let start = end + input.number(block_bytes - end)?;
        end = start + input.number(block_bytes - start).filter(|&length| length > 0)?;
        Some(start..end)
    });
    let pieces = pieces.collect::<Option<Vec<_>>>().filter(|pieces| !pieces.is_empty())?;
    Some(Image { layout, planes, phase, pieces })
}

fn read_predictor(input: &mut Input, is_coded: &[bool]) -> Option<Predictor> {
    let [first] = input.array()?;
    let count = Some(usize::from(first & 0x7f)).filter(|&count| count <= MAX_TAPS)?;
    let bias = i32::from_le_bytes(input.array()?);
    let taps = (0..count).map(|_| {
        let plane = input.number(is_coded.len() - 1)?;
        let [place] = input.array()?;
        let source = *Source::ALL.get(usize::from(place / 3))?;
        let weight = i16::from_le_bytes(input.array()?);
        let is_known = is_coded[plane] || matches!(source, Source::Above | Source::TwoAbove);
        is_known.then_some(Tap { plane, source, step: isize::from(place % 3) - 1, weight })
    });
    Some(Predictor { taps: taps.collect::<Option<_>>()?, bias, is_chained: first >= 0x80 })
}
