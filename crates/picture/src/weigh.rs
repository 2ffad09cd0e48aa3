//! The weighted sum of taps, where most of a reader's arithmetic is.

use crate::processor::Processor;

pub(crate) const MAX_TAPS: usize = 16;
/// Weights are in units of two to the minus this.
pub(crate) const WEIGHT_BITS: u32 = 12;
pub(crate) const LANES: usize = 32;

type Lanes = [i16; LANES];
/// A tap's values, as many as are wanted, and its weight.
type Weighed<'a> = (&'a [Lanes], i16);

/// `known`, plus or minus the prediction.
pub(crate) struct Sum<'a> {
    pub known: &'a [Lanes],
    pub subtracts: bool,
    pub pairs: &'a [[Weighed<'a>; 2]],
    pub bias: i32,
}

/// A prediction, with the instruction that multiplies and adds two taps at once. The compiler does not
/// find it by itself. `$vectors` of the type `$vector` hold one set of lanes.
#[cfg(target_arch = "x86_64")]
macro_rules! in_pairs {
    ($pairs:expr, $bias:expr, $at:expr, [$vector:ident; $vectors:literal],
     $words:expr => $low:ident $high:ident $pack:ident,
     $sums:expr => $left:ident $right:ident, $add_products:expr) => {{
        use std::arch::x86_64::$vector;

        use pulp::cast;
        let mut sums: [[$vector; 2]; $vectors] = cast([$bias; LANES]);
        for (first, second, weights) in $pairs {
            let weights: $vector = cast([*weights; LANES / $vectors / 2]);
            let [first, second]: [[$vector; $vectors]; 2] = [cast(first[$at]), cast(second[$at])];
            for (part, [low, high]) in sums.iter_mut().enumerate() {
                let (first, second) = (first[part], second[part]);
                *low = $add_products(*low, $words.$low(first, second), weights);
                *high = $add_products(*high, $words.$high(first, second), weights);
            }
        }
        // Packing saturates, so each sum is first cut to the 16 bits that are wanted.
        for sum in sums.as_flattened_mut() {
            *sum = $sums.$right::<16>($sums.$left::<{ (16 - WEIGHT_BITS) as _ }>(*sum));
        }
        let mut packed = [sums[0][0]; $vectors];
        for (packed, [low, high]) in packed.iter_mut().zip(sums) {
            *packed = $words.$pack(low, high);
        }
        cast(packed)
    }};
}

pub(crate) fn weigh(processor: Processor, sum: &Sum, out: &mut [Lanes]) {
    const BY_PAIRS: [fn(Processor, &Sum, &mut [Lanes]); MAX_TAPS / 2 + 1] =
        [of::<0>, of::<1>, of::<2>, of::<3>, of::<4>, of::<5>, of::<6>, of::<7>, of::<8>];
    BY_PAIRS[sum.pairs.len()](processor, sum, out)
}

/// With the count a constant, the taps and weights stay in registers.
fn of<const PAIRS: usize>(processor: Processor, sum: &Sum, out: &mut [Lanes]) {
    processor.run(
        #[inline(always)]
        move |processor| {
            let (known, bias, sign) = (&sum.known[..out.len()], sum.bias, -i16::from(sum.subtracts));
            let mut pairs = [(known, known, 0); PAIRS];
            for (pair, [(first, low), (second, high)]) in pairs.iter_mut().zip(&sum.pairs[..PAIRS]) {
                let weights = i32::from(*low as u16) | i32::from(*high) << 16;
                *pair = (&first[..out.len()], &second[..out.len()], weights);
            }
            for at in 0..out.len() {
                let mut lanes: Lanes = match processor {
                    Processor::Plain => {
                        let mut sums = [bias; LANES];
                        for (first, second, weights) in &pairs {
                            for (values, weight) in [(first[at], *weights as i16), (second[at], (weights >> 16) as i16)] {
                                for lane in 0..LANES {
                                    sums[lane] = sums[lane].wrapping_add(i32::from(values[lane]) * i32::from(weight));
                                }
                            }
                        }
                        sums.map(|sum| (sum >> WEIGHT_BITS) as i16)
                    }
                    #[cfg(target_arch = "x86_64")]
                    Processor::Avx2(simd) => in_pairs!(&pairs, bias, at, [__m256i; 2],
                        simd.avx2 => _mm256_unpacklo_epi16 _mm256_unpackhi_epi16 _mm256_packs_epi32,
                        simd.avx2 => _mm256_slli_epi32 _mm256_srai_epi32,
                        |sums, a, b| simd.avx2._mm256_add_epi32(sums, simd.avx2._mm256_madd_epi16(a, b))),
                    #[cfg(target_arch = "x86_64")]
                    Processor::Avx512(simd) => in_pairs!(&pairs, bias, at, [__m512i; 1],
                        simd.avx512bw => _mm512_unpacklo_epi16 _mm512_unpackhi_epi16 _mm512_packs_epi32,
                        simd.avx512f => _mm512_slli_epi32 _mm512_srai_epi32,
                        |sums, a, b| simd.add_products(sums, a, b)),
                };
                for (lane, known) in lanes.iter_mut().zip(&known[at]) {
                    *lane = known.wrapping_add((*lane ^ sign).wrapping_sub(sign));
                }
                out[at] = lanes;
            }
        },
    )
}
