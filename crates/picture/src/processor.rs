//! The choice of vector instructions, made at run time. Every choice gives the same bytes.

#[cfg(target_arch = "x86_64")]
use pulp::x86::V3;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Processor {
    /// Only what the compiler may assume of every processor of this family.
    Plain,
    #[cfg(target_arch = "x86_64")]
    Avx2(V3),
}

impl Processor {
    pub fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(avx2) = V3::try_new() {
            return Self::Avx2(avx2);
        }
        Self::Plain
    }

    /// Compiles `work` once for each choice. That reaches only the code that is inlined into it, so
    /// it and what it calls are marked `#[inline(always)]`.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self {
            Self::Plain => work(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(avx2) => avx2.vectorize(work),
        }
    }
}
