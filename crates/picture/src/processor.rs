//! The choice of vector instructions, made at run time. Every choice gives the same bytes.

#[cfg(target_arch = "x86_64")]
use {pulp::x86::V3, std::arch::x86_64::__m512i};

#[cfg(target_arch = "x86_64")]
pulp::simd_type! {
    /// As in Ice Lake and Zen 4. Earlier processors with AVX-512 use AVX2.
    pub(crate) struct Avx512 {
        pub popcnt: "popcnt",
        pub lzcnt: "lzcnt",
        pub bmi1: "bmi1",
        pub bmi2: "bmi2",
        pub avx512f: "avx512f",
        pub avx512bw: "avx512bw",
        pub avx512dq: "avx512dq",
        pub avx512vl: "avx512vl",
        pub avx512vbmi: "avx512vbmi",
        pub avx512vbmi2: "avx512vbmi2",
        pub avx512vnni: "avx512vnni",
    }
}

#[cfg(target_arch = "x86_64")]
impl Avx512 {
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn add_products(self, sums: __m512i, pairs: __m512i, weights: __m512i) -> __m512i {
        // SAFETY: it touches no memory, and `self` proves that the processor has it.
        unsafe { std::arch::x86_64::_mm512_dpwssd_epi32(sums, pairs, weights) }
    }

    /// Moves the bytes whose bits are set in `chosen` to the front.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn gather(self, chosen: u64, bytes: [u8; 64]) -> [u8; 64] {
        let bytes = pulp::cast(bytes);
        // SAFETY: it touches no memory, and `self` proves that the processor has it.
        pulp::cast(unsafe { std::arch::x86_64::_mm512_mask_compress_epi8(bytes, chosen, bytes) })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Processor {
    /// Only what the compiler may assume of every processor of this family.
    Plain,
    #[cfg(target_arch = "x86_64")]
    Avx2(V3),
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
}

impl Processor {
    /// All that this machine can run, the fastest last.
    pub fn all() -> impl Iterator<Item = Self> {
        let all = std::iter::once(Self::Plain);
        #[cfg(target_arch = "x86_64")]
        let all =
            all.chain(V3::try_new().map(Self::Avx2)).chain(Avx512::try_new().map(Self::Avx512));
        all
    }

    pub fn best() -> Self {
        Self::all().last().unwrap_or(Self::Plain)
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn avx2(self) -> Option<V3> {
        match self {
            Self::Plain => None,
            Self::Avx2(avx2) => Some(avx2),
            Self::Avx512(_) => V3::try_new(),
        }
    }

    /// Compiles `work` once for each choice, which it is given as a constant. That reaches only the code
    /// that is inlined into it, so it and what it calls are marked `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce(Self) -> T) -> T {
        match self {
            Self::Plain => work(Self::Plain),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(avx2) => avx2.vectorize(
                #[inline(always)]
                move || work(Self::Avx2(avx2)),
            ),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(avx512) => avx512.vectorize(
                #[inline(always)]
                move || work(Self::Avx512(avx512)),
            ),
        }
    }
}

/// Has the processor draw these bytes into its second cache, without waiting for them.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub(crate) fn prefetch(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in bytes.chunks(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every processor of the family has it, and it changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) }
    }
}

/// A vector that straddles two lines of the cache takes twice as long to load.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Aligned<T>(pub T);
