//! From a block to coded bytes.

use std::ops::Range;

use crate::description::{self, Image, MAX_PIECES};
use crate::formats::v210;
use crate::layout::{Hint, MAX_LAYOUTS};
use crate::packing::Packer;
use crate::predict::{Prepared, SLACK, Source, Span, Window};
use crate::processor::Processor;
use crate::residuals::{self, History, RUN, Writer};
use crate::streams::{Coding, put_stream};
use crate::{fit, huffman, rice};

/// Less would not pay for its predictors and Huffman tables.
const MIN_IMAGE_BYTES: usize = 4 << 10;
const MIN_PLANE_BYTES: usize = 256;
/// Narrower rows would take a reader too long for what they hold.
const MIN_UNITS: usize = 4;

/// How residuals are coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codes {
    /// Rice's, unless Huffman's would be clearly smaller.
    Best,
    /// Gives the very bytes that 01544c6b did.
    Huffman,
    Rice,
}

pub(crate) fn encode(
    processor: Processor,
    block: &[u8],
    hint: &Hint,
    codes: Codes,
) -> Option<Vec<u8>> {
    let found = if hint.pieces.is_empty() { &v210::find(block) } else { hint };
    let images = gather(found, block.len()).into_iter();
    let images: Vec<Image> = images.filter_map(|image| fit::fit(processor, block, image)).collect();
    if images.is_empty() { None } else { encode_images(processor, block, &images, codes) }
}

pub(crate) fn encode_images(
    processor: Processor,
    block: &[u8],
    images: &[Image],
    codes: Codes,
) -> Option<Vec<u8>> {
    let gaps = description::gaps(images, block.len())?;
    let other: Vec<&[u8]> = gaps.into_iter().map(|gap| &block[gap]).collect();

    let mut coded = Vec::with_capacity(block.len());
    put_stream(&mut coded, &description::write(images), Coding::Repeats);
    put_stream(&mut coded, &other.concat(), Coding::Repeats);
    processor.run(
        #[inline(always)]
        |processor| {
            if codes != Codes::Huffman {
                let mut writer = rice::Writer::new(block.len());
                let changes = write_residuals(processor, images, block, &mut writer);
                if codes == Codes::Rice || writer.suits() {
                    return writer.finish(&changes, &mut coded);
                }
            }
            let mut writer = huffman::Writer::new(max_runs(images));
            let changes = write_residuals(processor, images, block, &mut writer);
            writer.finish(&changes, &mut coded);
        },
    );
    Some(coded)
}

fn max_runs(images: &[Image]) -> usize {
    images.iter().map(Image::work).sum::<usize>() / RUN
}

/// One image for each layout, still without predictors.
fn gather(hint: &Hint, block_bytes: usize) -> Vec<Image> {
    let mut images: Vec<Image> = Vec::new();
    for piece in hint.pieces.iter().filter(|piece| piece.bytes.end <= block_bytes) {
        let (bytes, count) = (piece.bytes.clone(), images.len());
        match images.iter_mut().find(|image| image.layout == *piece.layout) {
            Some(image) if piece.phase == 0 && image.pieces.len() < MAX_PIECES => {
                image.pieces.push(bytes)
            }
            None if count < MAX_LAYOUTS => {
                let layout = (*piece.layout).clone();
                images.push(Image {
                    layout,
                    planes: Vec::new(),
                    phase: piece.phase,
                    pieces: vec![bytes],
                });
            }
            _ => {}
        }
    }
    images.retain(|Image { layout, pieces, .. }| {
        let least = MIN_IMAGE_BYTES.max(MIN_PLANE_BYTES * layout.fields().count());
        layout.units() >= MIN_UNITS && pieces.iter().map(Range::len).sum::<usize>() >= least
    });
    images
}

/// Gives the changes of class.
#[inline(always)]
fn write_residuals(
    processor: Processor,
    images: &[Image],
    block: &[u8],
    writer: &mut impl Writer,
) -> Vec<u8> {
    let mut changes = Vec::with_capacity(max_runs(images));
    for image @ Image { layout, planes, phase, .. } in images {
        let mut window = Window::new(planes.len(), layout.units());
        let mut history = History::new(planes.len(), layout.units());
        let mut packer = Packer::new(layout);
        let mut folded = vec![[0; RUN]; layout.units().div_ceil(RUN)];
        let (mut spans, mut scratch) = (Vec::new(), vec![0; layout.units() + SLACK]);
        let predictors = window.prepare_all(planes);
        for (index, row) in image.rows().enumerate() {
            Span::of_row(layout, index, &row.present, *phase, &mut spans);
            packer.unpack(block, &row, 0..layout.units(), &mut window, (Source::Current, 0));
            for (plane, predictors) in planes.iter().zip(&predictors) {
                for (units, predictor) in spans[plane.index].parts(predictors) {
                    let missed = miss(processor, &mut window, predictor, &units, &mut scratch);
                    residuals::put(
                        writer,
                        &mut changes,
                        missed,
                        &mut folded,
                        history.of(plane.index, index, &units),
                    );
                }
                window.finish_plane(plane.index, &spans[plane.index]);
            }
            window.next_row(&spans);
        }
    }
    changes
}

/// Puts the errors of these units in the window, and gives the residuals to code.
#[inline(always)]
pub(crate) fn miss<'a>(
    processor: Processor,
    window: &'a mut Window,
    predictor: &Prepared,
    units: &Range<usize>,
    scratch: &'a mut [i16],
) -> &'a [i16] {
    window.find_errors(processor, predictor, units);
    let errors = &window.row(Source::Error, predictor.plane, units.start)[..units.len()];
    if !predictor.is_chained {
        return errors;
    }
    scratch[0] = errors[0];
    for ((residual, error), before) in scratch[1..].iter_mut().zip(&errors[1..]).zip(errors) {
        *residual = error.wrapping_sub(*before);
    }
    &scratch[..units.len()]
}
