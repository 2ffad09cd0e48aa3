//! A file in memory that several threads fill at once, each a stretch of its own.
//!
//! No byte is written twice, and no file is used again: a program may keep its pages after closing it,
//! in a mapping or a pipe.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, openat};
use rustix::io::retry_on_intr;

pub(crate) struct Memory {
    /// Taken only on dropping.
    file: Option<File>,
    length: usize,
    /// Made by the first thread that fills a stretch. `None` if there was no room.
    mapping: OnceLock<Option<MmapRaw>>,
    /// The end of each stretch that has been given out, by its start.
    claimed: Mutex<BTreeMap<usize, usize>>,
    filled_bytes: AtomicUsize,
}

/// The sole right to write part of a [`Memory`].
pub(crate) struct Stretch {
    memory: Arc<Memory>,
    range: Range<usize>,
}

/// A stretch that has its pages, so that writing it cannot raise SIGBUS.
pub(crate) struct Paged(Stretch);

struct Filled(Stretch);

impl Memory {
    /// It has no pages yet. They are got and zeroed by the threads that fill them.
    pub fn new(folder: BorrowedFd, length: u64) -> io::Result<Arc<Self>> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(openat(folder, ".", flags, Mode::RUSR)?);
        file.set_len(length)?;
        let (length, (mapping, claimed, filled_bytes)) = (length as usize, Default::default());
        Ok(Arc::new(Self { file: Some(file), length, mapping, claimed, filled_bytes }))
    }

    /// `None` unless all of it is within the file, and none has been claimed before.
    pub fn claim(self: &Arc<Self>, offset: u64, length: usize) -> Option<Stretch> {
        let start = usize::try_from(offset).ok()?;
        let end = start.checked_add(length).filter(|it| *it <= self.length)?;
        let mut claimed = self.claimed.lock();
        let is_free = claimed.range(..end).next_back().is_none_or(|(_, end)| *end <= start);
        (is_free && length > 0).then(|| {
            claimed.insert(start, end);
            Stretch { memory: self.clone(), range: start..end }
        })
    }

    pub fn is_full(&self) -> bool {
        self.filled_bytes.load(Ordering::Acquire) == self.length
    }

    /// Its pages are only reserved, and each is zeroed at its first fault. `MADV_POPULATE_WRITE` would
    /// zero them under the process's one lock on its mappings, which `malloc` needs in every thread.
    fn reserve_and_map(&self) -> io::Result<MmapRaw> {
        retry_on_intr(|| fallocate(self.file(), FallocateFlags::empty(), 0, self.length as u64))?;
        MmapRaw::map_raw(self.file())
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("it has not been dropped")
    }

    fn mapping(&self) -> &MmapRaw {
        self.mapping
            .get()
            .and_then(Option::as_ref)
            .expect("a stretch has pages only once it is mapped")
    }
}

impl Stretch {
    /// `None` if there is no room.
    pub fn get_pages(self) -> Option<Paged> {
        self.memory.mapping.get_or_init(|| self.memory.reserve_and_map().ok()).as_ref()?;
        Some(Paged(self))
    }

    /// For a few bytes, which need no mapping. After a failure the memory is never full.
    pub fn write(self, bytes: &[u8]) {
        let Self { memory, range } = self;
        if memory.file().write_all_at(&bytes[..range.len()], range.start as u64).is_ok() {
            memory.filled_bytes.fetch_add(range.len(), Ordering::Release);
        }
    }
}

impl Paged {
    /// `fill` must write every byte or fail. After a failure the memory is never full.
    #[allow(unsafe_code)]
    pub fn fill<E>(self, fill: impl FnOnce(&mut [u8]) -> Result<(), E>) -> Result<Bytes, E> {
        let Stretch { memory, range } = &self.0;
        // SAFETY: the range is within the mapping, and nothing else refers to it until this has ended.
        fill(unsafe {
            std::slice::from_raw_parts_mut(
                memory.mapping().as_mut_ptr().add(range.start),
                range.len(),
            )
        })?;
        memory.filled_bytes.fetch_add(range.len(), Ordering::Release);
        Ok(Bytes::from_owner(Filled(self.0)))
    }
}

impl AsRef<[u8]> for Filled {
    #[allow(unsafe_code)]
    fn as_ref(&self) -> &[u8] {
        let Stretch { memory, range } = &self.0;
        // SAFETY: the range is within the mapping, and is never written again.
        unsafe {
            std::slice::from_raw_parts(memory.mapping().as_ptr().add(range.start), range.len())
        }
    }
}

impl AsFd for Memory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file().as_fd()
    }
}

impl Drop for Memory {
    /// Freeing it takes longer than a program does to ask for its next frame.
    fn drop(&mut self) {
        let mapped = (self.mapping.take(), self.file.take());
        crate::background::spawn(move || drop(mapped));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(memory: &Arc<Memory>, offset: u64, bytes: &[u8]) -> Option<Bytes> {
        let copy = |out: &mut [u8]| {
            out.copy_from_slice(bytes);
            Ok::<_, ()>(())
        };
        memory.claim(offset, bytes.len())?.get_pages()?.fill(copy).ok()
    }

    fn of_length(length: u64) -> Arc<Memory> {
        Memory::new(File::open("/dev/shm").unwrap().as_fd(), length).unwrap()
    }

    #[test]
    fn each_byte_is_written_once_and_the_file_has_them_all() {
        let memory = of_length(9);
        assert_eq!(write(&memory, 3, b"def").unwrap(), b"def"[..]);
        for (offset, length) in [(3, 3), (2, 2), (5, 2), (4, 1), (0, 9), (7, 3), (u64::MAX, 2)] {
            assert!(memory.claim(offset, length).is_none(), "{offset} {length}");
        }
        assert!(write(&memory, 6, b"ghi").is_some() && !memory.is_full());
        assert!(write(&memory, 0, b"abc").is_some() && memory.is_full());
        let (file, mut bytes) = (File::from(memory.as_fd().try_clone_to_owned().unwrap()), [0; 9]);
        drop(memory);
        file.read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!(&bytes, b"abcdefghi");
    }

    #[test]
    fn a_stretch_that_is_written_by_a_call_counts_and_needs_no_mapping() {
        let memory = of_length(6);
        memory.claim(0, 3).unwrap().write(b"abc");
        assert!(memory.mapping.get().is_none() && !memory.is_full());
        assert!(write(&memory, 3, b"def").is_some() && memory.is_full());
        let mut bytes = [0; 6];
        memory.file().read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!(&bytes, b"abcdef");
    }

    #[test]
    fn memory_that_failed_to_fill_is_never_full() {
        let memory = of_length(3);
        assert!(
            memory.claim(0, 3).and_then(Stretch::get_pages).unwrap().fill(|_| Err(())).is_err()
        );
        assert!(write(&memory, 0, b"abc").is_none() && !memory.is_full());
    }
}
