//! Frames from stills. Each has its own crop, exposure and balance, set before any rounding, so it
//! keeps the still's detail and noise and shares no bytes with another. Nothing is resampled.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::stills::Still;
use crate::load::Content;

pub const MID_GREY: f32 = 0.18;
const SIZE_OF_4K: (usize, usize) = (4096, 2160);
/// A crop leaves this part of the still's sides, to move in.
const MARGIN_DIVISOR: usize = 16;
/// Movie codecs work in squares of this side.
const SIDE_STEP: usize = 16;
const EXPOSURE_STOPS: f32 = 0.25;
const BALANCE_STOPS: f32 = 0.08;

pub struct Camera<'a> {
    stills: &'a [Still],
    seed: u64,
    crop: (usize, usize),
    pub width: usize,
    pub height: usize,
}

/// Which frame to take. Another `take` of a shot differs in every frame.
#[derive(Clone, Copy)]
pub struct Slate {
    pub shot: u64,
    pub take: u64,
    pub frame: u64,
}

impl Camera<'_> {
    pub fn new(stills: &[Still], seed: u64, is_4k_mosaic: bool) -> Camera<'_> {
        let side = |of: fn(&Still) -> usize| {
            let least = stills.iter().map(of).min().expect("there is a still");
            (least - least / MARGIN_DIVISOR) / SIDE_STEP * SIDE_STEP
        };
        let crop = (side(|still| still.width), side(|still| still.height));
        let (width, height) = if is_4k_mosaic { SIZE_OF_4K } else { crop };
        Camera { stills, seed, crop: (crop.0.min(width), crop.1.min(height)), width, height }
    }

    pub fn describe(&self) -> String {
        let names: Vec<&str> = self.stills.iter().map(|still| &*still.name).collect();
        let how = match self.crop == (self.width, self.height) {
            true => "crops",
            false => "mosaics (good for speed, not for size)",
        };
        format!("{}x{} {how} of {}", self.width, self.height, names.join(", "))
    }

    /// Amounts of light, in planes like a still's.
    pub fn shoot(&self, slate: Slate) -> Vec<f32> {
        let shot = Content::new(self.seed).part(slate.shot).part(slate.take);
        let mut random = StdRng::seed_from_u64(shot.part(slate.frame).number());
        let (is_mirrored, is_upside_down) = (shot.number() & 1 == 1, shot.number() & 2 == 2);
        let mut stills = self.stills.iter().cycle().skip(slate.shot as usize);
        let mut frame = vec![0.0; self.width * self.height * 3];
        for top in (0..self.height).step_by(self.crop.1) {
            for left in (0..self.width).step_by(self.crop.0) {
                let still = stills.next().expect("a cycle has no end");
                let width = self.crop.0.min(self.width - left);
                let height = self.crop.1.min(self.height - top);
                let x = random.random_range(0..=still.width - width);
                let y = random.random_range(0..=still.height - height);
                let exposure = random.random_range(-EXPOSURE_STOPS..EXPOSURE_STOPS);
                for plane in 0..3 {
                    let gain =
                        (exposure + random.random_range(-BALANCE_STOPS..BALANCE_STOPS)).exp2();
                    for row in 0..height {
                        let from_row = y + if is_upside_down { height - 1 - row } else { row };
                        let from = (plane * still.height + from_row) * still.width + x;
                        let to = (plane * self.height + top + row) * self.width + left;
                        let to = &mut frame[to..to + width];
                        to.iter_mut()
                            .zip(&still.light[from..])
                            .for_each(|(to, from)| *to = from * gain);
                        if is_mirrored {
                            to.reverse();
                        }
                    }
                }
            }
        }
        frame
    }
}

// ARRI's published LogC curve, version 3, at exposure index 800.
const CUT: f32 = 0.010591;
const INNER: (f32, f32) = (5.555556, 0.052272);
const OUTER: (f32, f32) = (0.24719, 0.385537);
const FOOT: (f32, f32) = (5.367655, 0.092809);

/// From an amount of light to a code value between 0 and 1.
pub fn to_log(light: f32) -> f32 {
    let code = match light > CUT {
        true => OUTER.0 * std::f32::consts::LOG10_2 * (INNER.0 * light + INNER.1).log2() + OUTER.1,
        false => FOOT.0 * light + FOOT.1,
    };
    code.clamp(0.0, 1.0)
}

pub fn from_log(code: f32) -> f32 {
    match code > FOOT.0 * CUT + FOOT.1 {
        true => (10f32.powf((code - OUTER.1) / OUTER.0) - INNER.1) / INNER.0,
        false => (code - FOOT.1) / FOOT.0,
    }
}
