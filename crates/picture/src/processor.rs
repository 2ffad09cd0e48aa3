//! The choice of vector instructions, made at run time. Every choice gives the same bytes.

#[cfg(target_arch = "x86_64")]
use pulp::x86::{V3, V4};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Processor {
    /// Only what the compiler may assume of every processor of this family.
    Plain,
    #[cfg(target_arch = "x86_64")]
    Avx2(V3),
    #[cfg(target_arch = "x86_64")]
    Avx512(V4),
}

impl Processor {
    /// All that this machine can run, the fastest last.
    pub fn all() -> impl Iterator<Item = Self> {
        let all = std::iter::once(Self::Plain);
        #[cfg(target_arch = "x86_64")]
        let all = all.chain(V3::try_new().map(Self::Avx2)).chain(V4::try_new().map(Self::Avx512));
        all
    }

    pub fn best() -> Self {
        Self::all().last().unwrap_or(Self::Plain)
    }

    /// Compiles `work` once for each choice. That reaches only the code that is inlined into it, so
    /// it and what it calls are marked `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self {
            Self::Plain => work(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(avx2) => avx2.vectorize(work),
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(avx512) => avx512.vectorize(work),
        }
    }
}
