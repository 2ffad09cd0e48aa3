//! The commonest packing, 10-bit RGB as in DPX, in one pass where the general way takes six.

use std::arch::x86_64::__m256i;

use pulp::cast;
use pulp::x86::V3;

use crate::layout::Segment;
use crate::predict::{Source, Window};

const UNITS: usize = 16;
const UNIT_BYTES: usize = 8;
const WIDTHS: [usize; 8] = [2, 10, 10, 10, 2, 10, 10, 10];

pub(crate) fn suits(segment: &Segment) -> bool {
    segment.word.bytes == 4 && segment.fields.iter().map(|field| field.bits).eq(WIDTHS)
}

/// Fills `bytes` from the current row of the eight planes from `plane` on, beginning at `unit`.
#[inline(always)]
pub(crate) fn pack(
    V3 { avx2, .. }: V3,
    segment: &Segment,
    window: &Window,
    (plane, unit): (usize, usize),
    bytes: &mut [u8],
) {
    let steps = bytes.as_chunks_mut::<{ UNITS * UNIT_BYTES }>().0;
    let mut fields: [&[[i16; UNITS]]; 8] = [&[]; 8];
    for (index, field) in fields.iter_mut().enumerate() {
        *field = &window.row(Source::Current, plane + index, unit).as_chunks().0[..steps.len()];
    }
    let flip = if segment.word.big_endian { 3 } else { 0 };
    let order: __m256i = cast::<[u8; 32], _>(std::array::from_fn(|at| (at as u8 % 16) ^ flip));
    let (two_bits, ten_bits): (__m256i, __m256i) = (cast([3_i16; 16]), cast([1023_i16; 16]));
    for (at, step) in steps.iter_mut().enumerate() {
        let mut words = [[order; 2]; 2];
        for (word, [spare, first, second, third]) in words.iter_mut().zip(fields.as_chunks().0) {
            let spare = avx2._mm256_and_si256(cast(spare[at]), two_bits);
            let first = avx2._mm256_and_si256(cast(first[at]), ten_bits);
            let second = avx2._mm256_and_si256(cast(second[at]), ten_bits);
            let low = avx2._mm256_or_si256(spare, avx2._mm256_slli_epi16::<2>(first));
            let low = avx2._mm256_or_si256(low, avx2._mm256_slli_epi16::<12>(second));
            let high = avx2._mm256_slli_epi16::<6>(cast(third[at]));
            let high = avx2._mm256_or_si256(high, avx2._mm256_srli_epi16::<4>(second));
            word[0] = avx2._mm256_shuffle_epi8(avx2._mm256_unpacklo_epi16(low, high), order);
            word[1] = avx2._mm256_shuffle_epi8(avx2._mm256_unpackhi_epi16(low, high), order);
        }
        // Unpacking works within each half of a vector, so the halves are sorted last.
        let mut units = [order; 4];
        for half in 0..2 {
            let early = avx2._mm256_unpacklo_epi32(words[0][half], words[1][half]);
            let late = avx2._mm256_unpackhi_epi32(words[0][half], words[1][half]);
            units[half] = avx2._mm256_permute2x128_si256::<0x20>(early, late);
            units[half + 2] = avx2._mm256_permute2x128_si256::<0x31>(early, late);
        }
        *step = cast(units);
    }
}
