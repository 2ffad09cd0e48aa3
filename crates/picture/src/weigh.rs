//! The weighted sum of taps, where most of a reader's arithmetic is.

use crate::processor::Processor;

pub(crate) const MAX_TAPS: usize = 16;
/// Weights are in units of two to the minus this.
pub(crate) const WEIGHT_BITS: u32 = 12;
pub(crate) const LANES: usize = 32;

type Lanes = [i16; LANES];
/// A tap's values, as many as are wanted, and its weight.
type Weighed<'a> = (&'a [Lanes], i16);

/// The sum, with the instruction that multiplies and adds two taps at once. The compiler does not
/// find it by itself. `$vectors` of the type `$vector` hold one set of lanes.
#[cfg(target_arch = "x86_64")]
macro_rules! in_pairs {
    ($pairs:expr, $bias:expr, $out:expr, [$vector:ident; $vectors:literal],
     $words:expr => $low:ident $high:ident $multiply:ident $pack:ident,
     $sums:expr => $add:ident $left:ident $right:ident) => {{
        use std::arch::x86_64::$vector;

        use pulp::cast;
        let mut weights: [$vector; MAX_TAPS / 2] = cast([[0i16; LANES / $vectors]; MAX_TAPS / 2]);
        for (weights, [(_, first), (_, second)]) in weights.iter_mut().zip($pairs) {
            *weights = cast([[*first, *second]; LANES / $vectors / 2]);
        }
        for (at, out) in $out.iter_mut().enumerate() {
            let mut sums: [[$vector; 2]; $vectors] = cast([$bias; LANES]);
            for ([(first, _), (second, _)], &weights) in $pairs.iter().zip(&weights) {
                let [first, second]: [[$vector; $vectors]; 2] = [cast(first[at]), cast(second[at])];
                for (part, [low, high]) in sums.iter_mut().enumerate() {
                    let (first, second) = (first[part], second[part]);
                    *low = $sums.$add(*low, $words.$multiply($words.$low(first, second), weights));
                    *high =
                        $sums.$add(*high, $words.$multiply($words.$high(first, second), weights));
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
            *out = cast(packed);
        }
    }};
}

/// Uses the first `count` taps, of which there is at least one.
#[inline(always)]
pub(crate) fn weigh(
    processor: Processor,
    taps: &mut [Weighed; MAX_TAPS],
    count: usize,
    bias: i32,
    out: &mut [Lanes],
) {
    if count % 2 == 1 {
        taps[count] = (taps[0].0, 0);
    }
    let pairs = &taps.as_chunks::<2>().0[..count.div_ceil(2)];
    match processor {
        Processor::Plain => {
            for (at, out) in out.iter_mut().enumerate() {
                let mut sums = [bias; LANES];
                for (values, weight) in pairs.as_flattened() {
                    for (sum, &value) in sums.iter_mut().zip(&values[at]) {
                        *sum = sum.wrapping_add(i32::from(value) * i32::from(*weight));
                    }
                }
                *out = sums.map(|sum| (sum >> WEIGHT_BITS) as i16);
            }
        }
        #[cfg(target_arch = "x86_64")]
        Processor::Avx2(simd) => in_pairs!(pairs, bias, out, [__m256i; 2],
            simd.avx2 => _mm256_unpacklo_epi16 _mm256_unpackhi_epi16 _mm256_madd_epi16 _mm256_packs_epi32,
            simd.avx2 => _mm256_add_epi32 _mm256_slli_epi32 _mm256_srai_epi32),
        #[cfg(target_arch = "x86_64")]
        Processor::Avx512(simd) => in_pairs!(pairs, bias, out, [__m512i; 1],
            simd.avx512bw => _mm512_unpacklo_epi16 _mm512_unpackhi_epi16 _mm512_madd_epi16 _mm512_packs_epi32,
            simd.avx512f => _mm512_add_epi32 _mm512_slli_epi32 _mm512_srai_epi32),
    }
}
