//! A file in memory that several threads fill at once, each a stretch of its own.
//!
//! No byte is written twice, and no file is used again: a program may keep its pages after closing it,
//! in a mapping or a pipe.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use memmap2::{Advice, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};

pub(crate) struct Memory {
    /// Taken only on dropping.
    mapped: Option<(File, MmapRaw)>,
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
    /// It has no pages yet. They are got, and so zeroed, by the threads that fill them.
    pub fn new(folder: BorrowedFd, length: u64) -> io::Result<Arc<Self>> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(openat(folder, ".", flags, Mode::RUSR)?);
        file.set_len(length)?;
        let (mapping, claimed) = (MmapRaw::map_raw(&file)?, Mutex::default());
        Ok(Arc::new(Self { mapped: Some((file, mapping)), claimed, filled_bytes: 0.into() }))
    }

    /// `None` unless all of it is within the file, and none has been claimed before.
    pub fn claim(self: &Arc<Self>, offset: u64, length: usize) -> Option<Stretch> {
        let start = usize::try_from(offset).ok()?;
        let end = start.checked_add(length).filter(|it| *it <= self.mapping().len())?;
        let mut claimed = self.claimed.lock();
        let is_free = claimed.range(..end).next_back().is_none_or(|(_, end)| *end <= start);
        (is_free && length > 0).then(|| {
            claimed.insert(start, end);
            Stretch { memory: self.clone(), range: start..end }
        })
    }

    pub fn is_full(&self) -> bool {
        self.filled_bytes.load(Ordering::Acquire) == self.mapping().len()
    }

    fn mapping(&self) -> &MmapRaw {
        &self.mapped.as_ref().expect("it has not been dropped").1
    }
}

impl Stretch {
    /// `None` if there is no room.
    pub fn get_pages(self) -> Option<Paged> {
        let Range { start, end } = self.range;
        let got = self.memory.mapping().advise_range(Advice::PopulateWrite, start, end - start);
        got.ok().map(|()| Paged(self))
    }
}

impl Paged {
    pub fn copy(self, bytes: &[u8]) -> Bytes {
        let Ok(copy) = self.fill(|out| {
            out.copy_from_slice(bytes);
            Ok::<_, Infallible>(())
        });
        copy
    }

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
        self.mapped.as_ref().expect("it has not been dropped").0.as_fd()
    }
}

impl Drop for Memory {
    /// Freeing it takes longer than a program does to ask for its next frame.
    fn drop(&mut self) {
        let mapped = self.mapped.take();
        crate::background::spawn(move || drop(mapped));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn write(memory: &Arc<Memory>, offset: u64, bytes: &[u8]) -> Option<Bytes> {
        Some(memory.claim(offset, bytes.len())?.get_pages()?.copy(bytes))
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
    fn memory_that_failed_to_fill_is_never_full() {
        let memory = of_length(3);
        assert!(
            memory.claim(0, 3).and_then(Stretch::get_pages).unwrap().fill(|_| Err(())).is_err()
        );
        assert!(write(&memory, 0, b"abc").is_none() && !memory.is_full());
    }
}
