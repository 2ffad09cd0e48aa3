//! Sets of records that may be far larger than memory. Every write of this crate is here, and a
//! crash loses only work.
//!
//! A record that went astray could cost a live block, so files have checksums and known lengths.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use snap::read::FrameDecoder;
use snap::write::FrameEncoder;

/// Where sets are sorted.
pub struct Scratch {
    /// With none, everything stays in memory and nothing is kept between rounds.
    pub folder: Option<PathBuf>,
    /// What one set may take in memory while it is gathered. A round gathers four at once.
    pub sort_bytes: usize,
    /// How many bytes may still be written in a folder. What does not fit stays in memory.
    pub room_in: fn(&Path) -> u64,
}

impl Scratch {
    pub fn in_folder(folder: PathBuf) -> Self {
        Self { folder: Some(folder), sort_bytes: 128 << 20, room_in: |_| u64::MAX }
    }

    fn folder_with_room_for(&self, bytes: u64) -> Option<&PathBuf> {
        self.folder.as_ref().filter(|it| (self.room_in)(it) >= bytes)
    }
}

/// Smaller runs than this share of [`Scratch::sort_bytes`] are not worth a file.
const MIN_SPILL_SHARE: usize = 256;

/// The union of some sorted runs. Cheap to clone.
#[derive(Clone, Default)]
pub struct Set<const N: usize>(Vec<Run<N>>);

#[derive(Clone)]
enum Run<const N: usize> {
    Memory(Rc<[[u8; N]]>),
    Disk { start: Place, count: u64 },
}

#[derive(Clone)]
struct Place(Rc<File>, u64);

impl Read for Place {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|bytes| self.1 += *bytes as u64)
    }
}

type Records<const N: usize> = Box<dyn Iterator<Item = io::Result<[u8; N]>>>;

impl<const N: usize> Run<N> {
    fn count(&self) -> u64 {
        match self {
            Self::Memory(all) => all.len() as u64,
            Self::Disk { count, .. } => *count,
        }
    }

    fn records(self) -> Records<N> {
        match self {
            Self::Memory(all) => Box::new((0..all.len()).map(move |at| Ok(all[at]))),
            Self::Disk { start, count } => {
                let (mut bytes, mut record) = (FrameDecoder::new(start), [0; N]);
                Box::new((0..count).map(move |_| bytes.read_exact(&mut record).map(|()| record)))
            }
        }
    }
}

impl<const N: usize> Set<N> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Those that do not start with one of `keys`.
    pub fn without<const K: usize>(&self, keys: &Set<K>, scratch: &Scratch) -> io::Result<Self> {
        let (mut records, mut keys, mut rest) =
            (self.reader()?, keys.reader()?, Sorter::new(scratch));
        while let Some(record) = records.next()? {
            if !keys.has(&record[..K])? {
                rest.push(record)?;
            }
        }
        rest.finish()
    }

    pub fn reader(&self) -> io::Result<Reader<N>> {
        let mut runs = Vec::from_iter(self.0.iter().cloned().map(Run::records));
        let mut heads = BinaryHeap::new();
        for (at, run) in runs.iter_mut().enumerate() {
            heads.extend(run.next().transpose()?.map(|head| Reverse((head, at))));
        }
        Ok(Reader { runs, heads })
    }

    /// Replaces the set that is kept under `name`. Its length is written twice, as a check.
    pub fn keep(
        &self,
        scratch: &Scratch,
        name: &str,
        mut is_kept: impl FnMut(&[u8; N]) -> io::Result<bool>,
    ) -> io::Result<()> {
        let folder =
            scratch.folder_with_room_for(N as u64 * self.0.iter().map(Run::count).sum::<u64>());
        let Some(path) = folder.map(|it| it.join(name)) else { return Ok(()) };
        let (draft, mut reader, mut count) = (path.with_extension("new"), self.reader()?, 0u64);
        let mut file = File::create(&draft)?;
        file.write_all(&[0; 16])?;
        let mut writer = FrameEncoder::new(&file);
        while let Some(record) = reader.next()? {
            if is_kept(&record)? {
                writer.write_all(&record)?;
                count += 1;
            }
        }
        writer.flush()?;
        file.write_all_at([count, !count].map(u64::to_le_bytes).as_flattened(), 0)?;
        file.sync_all()?;
        std::fs::rename(draft, path)
    }

    /// What was kept under `name`, once it has all been checked.
    pub fn kept(scratch: &Scratch, name: &str) -> io::Result<Self> {
        let Some(folder) = &scratch.folder else { return Ok(Self::default()) };
        let (file, mut counts) = (File::open(folder.join(name))?, [[0; 8]; 2]);
        file.read_exact_at(counts.as_flattened_mut(), 0)?;
        let [count, check] = counts.map(u64::from_le_bytes);
        if count != !check {
            return Err(damaged());
        }
        let set = Self(vec![Run::Disk { start: Place(file.into(), 16), count }]);
        let mut reader = set.reader()?;
        while reader.next()?.is_some() {}
        Ok(set)
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "one of the collector's files is damaged")
}

/// Gives each record once, in order.
pub struct Reader<const N: usize> {
    runs: Vec<Records<N>>,
    heads: BinaryHeap<Reverse<([u8; N], usize)>>,
}

impl<const N: usize> Reader<N> {
    pub fn next(&mut self) -> io::Result<Option<[u8; N]>> {
        let Some(&first) = self.peek() else { return Ok(None) };
        while let Some(mut head) = self.heads.peek_mut().filter(|head| head.0.0 == first) {
            match self.runs[head.0.1].next().transpose()? {
                Some(record) if record <= first => return Err(damaged()),
                Some(record) => head.0.0 = record,
                None => _ = PeekMut::pop(head),
            }
        }
        Ok(Some(first))
    }

    /// Whether a record starts with `key`. Keys must be asked for in order.
    pub fn has(&mut self, key: &[u8]) -> io::Result<bool> {
        while self.peek().is_some_and(|head| head[..key.len()] < *key) {
            self.next()?;
        }
        Ok(self.peek().is_some_and(|head| head.starts_with(key)))
    }

    fn peek(&self) -> Option<&[u8; N]> {
        self.heads.peek().map(|head| &head.0.0)
    }
}

/// Gathers a [`Set`] from records in any order.
pub struct Sorter<'a, const N: usize> {
    scratch: &'a Scratch,
    unsorted: Vec<[u8; N]>,
    file: Option<Rc<File>>,
    set: Set<N>,
}

impl<'a, const N: usize> Sorter<'a, N> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, unsorted: Vec::new(), file: None, set: Set::default() }
    }

    pub fn push(&mut self, record: [u8; N]) -> io::Result<()> {
        self.unsorted.push(record);
        if self.unsorted.len() * N >= self.scratch.sort_bytes {
            self.end_run()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Set<N>> {
        if !self.unsorted.is_empty() {
            self.end_run()?;
        }
        Ok(self.set)
    }

    fn end_run(&mut self) -> io::Result<()> {
        let is_large = self.unsorted.len() * N >= self.scratch.sort_bytes / MIN_SPILL_SHARE;
        self.unsorted.sort_unstable();
        self.unsorted.dedup();
        // Only a round can free a full disk, so it must not need that disk.
        let room = || self.scratch.folder_with_room_for((self.unsorted.len() * N) as u64);
        let run = match is_large.then(room).flatten() {
            None => Run::Memory(self.unsorted.as_slice().into()),
            Some(folder) => {
                let file = match &self.file {
                    Some(file) => file.clone(),
                    None => self.file.insert(tempfile::tempfile_in(folder)?.into()).clone(),
                };
                let start = Place(file.clone(), (&*file).stream_position()?);
                let mut writer = FrameEncoder::new(&*file);
                writer.write_all(self.unsorted.as_flattened())?;
                writer.flush()?;
                Run::Disk { start, count: self.unsorted.len() as u64 }
            }
        };
        self.set.0.push(run);
        self.unsorted.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn gathered(scratch: &Scratch, count: usize) -> (Set<2>, Vec<[u8; 2]>) {
        let mut rng = rand::rngs::StdRng::seed_from_u64(count as u64);
        let records = Vec::from_iter((0..count).map(|_| rng.random::<[u8; 2]>()));
        let mut sorter = Sorter::new(scratch);
        records.iter().for_each(|it| sorter.push(*it).unwrap());
        (sorter.finish().unwrap(), Vec::from_iter(BTreeSet::from_iter(records)))
    }

    fn all(set: &Set<2>) -> Vec<[u8; 2]> {
        let mut reader = set.reader().unwrap();
        std::iter::from_fn(|| reader.next().unwrap()).collect()
    }

    #[test]
    fn a_set_gives_each_record_once_and_in_order_however_it_was_spilled() {
        let folder = tempfile::tempdir().unwrap();
        for (count, sort_bytes) in [(0, 2), (1, 2), (2001, 1000), (100_000, 70_000)] {
            let scratch =
                Scratch { folder: Some(folder.path().into()), sort_bytes, room_in: |_| u64::MAX };
            let (set, expected) = gathered(&scratch, count);
            assert_eq!((all(&set), set.is_empty()), (expected.clone(), count == 0));
            let mut reader = set.reader().unwrap();
            for key in (0..=u16::MAX).map(u16::to_be_bytes) {
                assert_eq!(reader.has(&key).unwrap(), expected.binary_search(&key).is_ok());
            }
        }
    }

    #[test]
    fn a_kept_set_with_any_byte_changed_or_cut_off_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let scratch =
            Scratch { folder: Some(folder.path().into()), sort_bytes: 64, room_in: |_| u64::MAX };
        let ((set, expected), path) = (gathered(&scratch, 100), folder.path().join("set"));
        set.keep(&scratch, "set", |_| Ok(true)).unwrap();
        assert_eq!(all(&Set::kept(&scratch, "set").unwrap()), expected);
        let sound = std::fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut changed = sound.clone();
            changed[at] ^= 0x80;
            for bytes in [&changed, &sound[..at]] {
                std::fs::write(&path, bytes).unwrap();
                assert!(Set::<2>::kept(&scratch, "set").is_err(), "byte {at}");
            }
        }
    }
}
