//! A file mapped into the test's own memory.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::File;
use std::ptr::NonNull;

use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};

/// A shared mapping, which outlives the descriptor that it was made from.
pub struct Mapping {
    start: NonNull<c_void>,
    length: usize,
}

impl Mapping {
    pub fn new(file: &File, length: usize) -> Mapping {
        Mapping::with(file, length, ProtFlags::PROT_READ)
    }

    pub fn writable(file: &File, length: usize) -> Mapping {
        Mapping::with(file, length, ProtFlags::PROT_READ | ProtFlags::PROT_WRITE)
    }

    pub fn bytes(&self) -> &[u8] {
        // SAFETY: the range is mapped for as long as `self` lives.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().cast(), self.length) }
    }

    pub fn is_all_in_memory(&self) -> bool {
        // The least that a page can be. The kernel leaves the rest of a longer list alone.
        let mut pages = vec![1; self.length.div_ceil(4096)];
        // SAFETY: the range is mapped, and there is a byte for each of its pages.
        assert_eq!(
            unsafe { libc::mincore(self.start.as_ptr(), self.length, pages.as_mut_ptr()) },
            0
        );
        pages.iter().all(|page| page & 1 == 1)
    }

    /// Loads its pages, and keeps them in memory.
    pub fn lock(&self) {
        // SAFETY: the range is mapped.
        assert_eq!(unsafe { libc::mlock(self.start.as_ptr(), self.length) }, 0);
    }

    pub fn store(&mut self, offset: usize, bytes: &[u8]) {
        // SAFETY: as above, and `&mut self` rules out any other view of it in this process.
        let all =
            unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), self.length) };
        all[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    fn with(file: &File, length: usize, access: ProtFlags) -> Mapping {
        // SAFETY: the kernel picks an address that nothing else uses.
        let start = unsafe {
            mmap(None, length.try_into().unwrap(), access, MapFlags::MAP_SHARED, file, 0)
        };
        Mapping { start: start.unwrap(), length }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no slice of it outlives `self`.
        unsafe { munmap(self.start, self.length) }.unwrap();
    }
}
