//! The weighted sum with AVX2 and AVX-512. The compiler does not find these instructions by itself.

use std::arch::x86_64::{__m256i, __m512i};

use pulp::bytemuck::Pod;
use pulp::cast;
use pulp::x86::V3;

use super::{Method, Pair, Sum, WEIGHT_BITS};
use crate::processor::Avx512;

/// The instructions of one width.
pub(super) trait Vectors: Copy {
    type Vector: Pod;

    fn splat(self, value: i32) -> Self::Vector;
    /// Each value of one beside that of the other, for the first and the last half of each 128 bits.
    fn interleave(self, first: Self::Vector, second: Self::Vector) -> [Self::Vector; 2];
    fn add_products(
        self,
        sums: Self::Vector,
        pairs: Self::Vector,
        weights: Self::Vector,
    ) -> Self::Vector;
    /// From sums in the order of [`Self::interleave`], those of the even units and of the odd ones.
    fn sort(self, sums: [Self::Vector; 2]) -> [Self::Vector; 2];
    /// The predictions, from the sums of the even units and of the odd ones.
    fn finish(self, sums: [Self::Vector; 2]) -> Self::Vector;
}

/// `COUNT` vectors hold the units.
pub(super) struct InVectors<V, const COUNT: usize>(pub V);

impl<V: Vectors, const COUNT: usize, const N: usize> Method<N> for InVectors<V, COUNT>
where
    [V::Vector; COUNT]: Pod,
    [i16; N]: Pod,
{
    #[inline(always)]
    fn predict<'a>(&self, sum: &Sum, line: impl Fn(usize) -> &'a [i16; N]) -> [i16; N] {
        let (simd, (apart, side_by_side)) =
            (self.0, sum.pairs[..sum.count].split_at(sum.apart_count));
        let line = |start: u32| -> [V::Vector; COUNT] { cast(*line(start as usize)) };
        let mut sums = [[simd.splat(sum.bias); 2]; COUNT];
        for &Pair { starts: [first, second], weights } in apart {
            let (first, second, weights) = (line(first), line(second), simd.splat(cast(weights)));
            for (at, sums) in sums.iter_mut().enumerate() {
                for (sum, pairs) in sums.iter_mut().zip(simd.interleave(first[at], second[at])) {
                    *sum = simd.add_products(*sum, pairs, weights);
                }
            }
        }
        for sums in &mut sums {
            *sums = simd.sort(*sums);
        }
        for &Pair { starts: [first, second], weights } in side_by_side {
            let (first, second, weights) = (line(first), line(second), simd.splat(cast(weights)));
            for (at, [even, odd]) in sums.iter_mut().enumerate() {
                *even = simd.add_products(*even, first[at], weights);
                *odd = simd.add_products(*odd, second[at], weights);
            }
        }
        let mut lanes = [sums[0][0]; COUNT];
        for (lanes, sums) in lanes.iter_mut().zip(sums) {
            *lanes = simd.finish(sums);
        }
        cast(lanes)
    }
}

impl Vectors for V3 {
    type Vector = __m256i;

    #[inline(always)]
    fn splat(self, value: i32) -> __m256i {
        cast([value; 8])
    }

    #[inline(always)]
    fn interleave(self, first: __m256i, second: __m256i) -> [__m256i; 2] {
        [
            self.avx2._mm256_unpacklo_epi16(first, second),
            self.avx2._mm256_unpackhi_epi16(first, second),
        ]
    }

    #[inline(always)]
    fn add_products(self, sums: __m256i, pairs: __m256i, weights: __m256i) -> __m256i {
        self.avx2._mm256_add_epi32(sums, self.avx2._mm256_madd_epi16(pairs, weights))
    }

    #[inline(always)]
    fn sort(self, sums: [__m256i; 2]) -> [__m256i; 2] {
        let [early, late] = cast(sums);
        cast([
            self.avx._mm256_shuffle_ps::<0x88>(early, late),
            self.avx._mm256_shuffle_ps::<0xdd>(early, late),
        ])
    }

    #[inline(always)]
    fn finish(self, [even, odd]: [__m256i; 2]) -> __m256i {
        let even = self.avx2._mm256_srli_epi32::<{ WEIGHT_BITS as _ }>(even);
        let odd = self.avx2._mm256_slli_epi32::<{ (16 - WEIGHT_BITS) as _ }>(odd);
        self.avx2._mm256_blend_epi16::<0xaa>(even, odd)
    }
}

impl Vectors for Avx512 {
    type Vector = __m512i;

    #[inline(always)]
    fn splat(self, value: i32) -> __m512i {
        cast([value; 16])
    }

    #[inline(always)]
    fn interleave(self, first: __m512i, second: __m512i) -> [__m512i; 2] {
        let words = self.avx512bw;
        [words._mm512_unpacklo_epi16(first, second), words._mm512_unpackhi_epi16(first, second)]
    }

    #[inline(always)]
    fn add_products(self, sums: __m512i, pairs: __m512i, weights: __m512i) -> __m512i {
        self.add_products(sums, pairs, weights)
    }

    #[inline(always)]
    fn sort(self, sums: [__m512i; 2]) -> [__m512i; 2] {
        let ([early, late], f) = (cast(sums), self.avx512f);
        cast([f._mm512_shuffle_ps::<0x88>(early, late), f._mm512_shuffle_ps::<0xdd>(early, late)])
    }

    #[inline(always)]
    fn finish(self, [even, odd]: [__m512i; 2]) -> __m512i {
        let even = self.avx512f._mm512_srli_epi32::<WEIGHT_BITS>(even);
        let odd = self.avx512f._mm512_slli_epi32::<{ 16 - WEIGHT_BITS }>(odd);
        self.avx512bw._mm512_mask_blend_epi16(0xaaaa_aaaa, even, odd)
    }
}
