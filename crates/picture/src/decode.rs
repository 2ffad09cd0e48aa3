//! From coded bytes to a block.

use crate::description::{self, Image};
use crate::packing::Packer;
use crate::predict::{SLACK, Span, Window};
use crate::processor::Processor;
use crate::residuals::{History, Reader};
use crate::streams::Input;

pub(crate) fn decode(processor: Processor, coded: &[u8], block: &mut [u8]) -> Option<()> {
    let mut input = Input(coded);
    let mut allowance = 3 * block.len() + (256 << 10);
    let images = description::read(&input.stream(&mut allowance)?, block.len())?;

    let other_bytes = input.stream(&mut allowance)?;
    let mut other = Input(&other_bytes);
    for gap in description::gaps(&images, block.len())? {
        block[gap.clone()].copy_from_slice(other.bytes(gap.len())?);
    }
    processor.run(
        #[inline(always)]
        || {
            let mut residuals = Reader::new(&mut input, &mut allowance)?;
            for image in &images {
                decode_image(processor, image, &mut residuals, block)?;
            }
            (residuals.is_finished() && other.0.is_empty() && input.0.is_empty()).then_some(())
        },
    )
}

#[inline(always)]
fn decode_image(
    processor: Processor,
    image: &Image,
    residuals: &mut Reader,
    block: &mut [u8],
) -> Option<()> {
    let Image { layout, planes, phase, .. } = image;
    let mut window = Window::new(planes.len(), layout.units());
    let mut history = History::new(planes.len(), layout.units());
    let mut packer = Packer::new(layout);
    let (mut spans, mut predictions) = (Vec::new(), vec![0; layout.units() + SLACK]);
    for (index, row) in image.rows().enumerate() {
        Span::of_row(layout, index, &row.present, *phase, &mut spans);
        for plane in planes {
            for (units, predictor) in spans[plane.index].parts(plane) {
                window.predict(processor, predictor, &units, &mut predictions);
                let [samples, errors] = window.samples_and_errors(plane.index, &units);
                residuals.take(errors, history.of(plane.index, index, &units))?;
                if predictor.is_chained {
                    let mut sum = 0i16;
                    for error in errors.iter_mut() {
                        sum = sum.wrapping_add(*error);
                        *error = sum;
                    }
                }
                for ((sample, error), prediction) in
                    samples.iter_mut().zip(errors).zip(&predictions)
                {
                    *sample = prediction.wrapping_add(*error);
                }
            }
            window.finish_plane(plane.index, &spans[plane.index]);
        }
        packer.pack(&window, &row, block);
        window.next_row(&spans);
    }
    Some(())
}
