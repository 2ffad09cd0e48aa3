//! The record's file, which is in memory. Each [`Entry`] follows its length, and a cut last one is
//! ignored. Once it is mostly outdated, a shorter file takes its place.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rushes_format::codec;
use rushes_launcher::Link;
use rustix::fs::{MemfdFlags, memfd_create};

use super::{Entry, Held, released};

/// It is shortened once it has grown by this much, and by as much as it then held.
const MIN_GROWTH_BYTES: u64 = 2 << 20;
const MAX_UNWRITTEN_BYTES: usize = 64 << 10;

/// It ignores everything until it has [begun](Self::begin).
#[derive(Default)]
pub(crate) struct Record {
    keeper: OnceLock<Keeper>,
    /// `None` also once it has ended.
    log: Mutex<Option<Log>>,
}

struct Keeper {
    link: Arc<Link>,
    device: OwnedFd,
}

struct Log {
    file: Arc<File>,
    len: u64,
    unwritten: Vec<u8>,
    /// Infinite while it is being shortened.
    shorten_at: u64,
}

impl Record {
    /// From now on the launcher keeps the connection.
    pub fn begin(&self, link: Arc<Link>, device: OwnedFd, held: &Held) -> io::Result<()> {
        let log = Log::of(held)?;
        link.keep(device.as_fd(), log.file.as_fd())?;
        *self.log.lock() = Some(log);
        self.keeper.get_or_init(|| Keeper { link, device });
        Ok(())
    }

    /// The connection will end with this process.
    pub fn end(&self) {
        self.end_log(&mut self.log.lock());
    }

    fn end_log(&self, log: &mut Option<Log>) {
        if let Some((_, keeper)) = log.take().zip(self.keeper.get()) {
            // A record that lacks anything must not be left with the launcher.
            keeper.link.let_go().expect("this process is killed when its launcher ends");
        }
    }

    /// The launcher, while it keeps the connection.
    pub fn launcher(&self) -> Option<&Link> {
        self.keeper.get().filter(|_| self.log.lock().is_some()).map(|it| &*it.link)
    }

    /// Nothing follows these entries, so none that the exit cuts short can.
    pub fn add_last(&self, entries: &[Entry]) -> io::Result<()> {
        let mut guard = self.log.lock();
        let log = guard.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        entries.iter().try_for_each(|it| put(&mut log.unwritten, it))?;
        if let Err(error) = log.file.write_all_at(&log.unwritten, log.len) {
            self.end_log(&mut guard);
            return Err(error);
        }
        // Whoever would add another waits for the exit, and so makes no reply.
        std::mem::forget(guard);
        Ok(())
    }

    /// Call it before the reply that relies on it.
    pub fn add(self: &Arc<Self>, entry: impl FnOnce() -> Entry) {
        self.add_later(entry);
        self.write();
    }

    /// It keeps its place, and is written with the next that has to be.
    pub fn add_later(self: &Arc<Self>, entry: impl FnOnce() -> Entry) {
        if self.keeper.get().is_none() {
            return;
        }
        let (entry, mut log) = (entry(), self.log.lock());
        let Some(unwritten) = log.as_mut().map(|it| &mut it.unwritten) else { return };
        put(unwritten, &entry).expect("it is in memory");
        if unwritten.len() > MAX_UNWRITTEN_BYTES {
            drop(log);
            self.write();
        }
    }

    pub fn write(self: &Arc<Self>) {
        let mut guard = self.log.lock();
        let Some(log) = guard.as_mut().filter(|it| !it.unwritten.is_empty()) else { return };
        if let Err(error) = log.file.write_all_at(&log.unwritten, log.len) {
            tracing::warn!("open files will not outlast this process: {error}");
            return self.end_log(&mut guard);
        }
        log.len += log.unwritten.len() as u64;
        log.unwritten.clear();
        if log.len > log.shorten_at {
            let (record, file, len) = (self.clone(), log.file.clone(), log.len);
            let shorten = move || {
                if let Err(error) = record.shorten(&file, len) {
                    tracing::debug!("the record of open files stays long for now: {error}");
                    record.log.lock().iter_mut().for_each(|it| it.shorten_at = next_limit(len));
                }
            };
            if std::thread::Builder::new().name("record".into()).spawn(shorten).is_ok() {
                log.shorten_at = u64::MAX;
            }
        }
    }

    /// Requests wait only while what has come after `len` is copied.
    fn shorten(&self, file: &File, len: u64) -> io::Result<()> {
        let mut short = Log::of(&fold(file, len)?)?;
        let mut guard = self.log.lock();
        let Some((log, keeper)) = guard.as_mut().zip(self.keeper.get()) else { return Ok(()) };
        let mut since = vec![0; (log.len - len) as usize];
        file.read_exact_at(&mut since, len)?;
        short.file.write_all_at(&since, short.len)?;
        short.len += since.len() as u64;
        keeper.link.keep(keeper.device.as_fd(), short.file.as_fd())?;
        *log = Log { unwritten: std::mem::take(&mut log.unwritten), ..short };
        Ok(())
    }

    /// What an earlier process has left.
    pub fn read(record: OwnedFd) -> io::Result<Held> {
        let file = File::from(record);
        let len = file.metadata()?.len();
        let held = fold(&file, len)?;
        if held.is_drained {
            let mut claim = Vec::new();
            put(&mut claim, &Entry::Claimed)?;
            file.write_all_at(&claim, len)?;
        }
        Ok(held)
    }
}

impl Log {
    fn of(held: &Held) -> io::Result<Self> {
        let file = File::from(memfd_create("rushes-record", MemfdFlags::CLOEXEC)?);
        let mut writer = BufWriter::new(&file);
        held.entries().try_for_each(|entry| put(&mut writer, &entry))?;
        writer.into_inner()?;
        let len = file.metadata()?.len();
        Ok(Self { file: file.into(), len, unwritten: Vec::new(), shorten_at: next_limit(len) })
    }
}

fn next_limit(len: u64) -> u64 {
    len + len.max(MIN_GROWTH_BYTES)
}

fn put(to: &mut impl Write, entry: &Entry) -> io::Result<()> {
    let bytes = codec::encode(entry);
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(&bytes)
}

/// Every write names its offset, so the file's own is free for this.
fn fold(mut file: &File, len: u64) -> io::Result<Held> {
    io::Seek::rewind(&mut file)?;
    let (mut reader, mut held) = (BufReader::new(file.take(len)), Held::default());
    let (mut head, mut bytes, mut is_released) = ([0; 4], Vec::new(), None);
    loop {
        let whole = reader.read_exact(&mut head).and_then(|()| {
            bytes.resize(u32::from_le_bytes(head) as usize, 0);
            reader.read_exact(&mut bytes)
        });
        match whole {
            Ok(()) => {
                let entry =
                    match is_released.get_or_insert_with(|| released::is_first_of_record(&bytes)) {
                        true => codec::decode::<released::Entry>(&bytes).map(Entry::from),
                        false => codec::decode(&bytes),
                    };
                held.apply(entry.map_err(io::Error::other)?);
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                held.prune();
                return Ok(held);
            }
            Err(error) => return Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use rushes_drive::{DraftId, Drive, NodeId, ProcessId, RowsInMemory};
    use rushes_format::MachineId;
    use rushes_ledger::Name;

    use super::*;
    use crate::lock_table::{Family, Lock, Owner};
    use crate::takeover::{OpenFile, Patch};

    const FILE: NodeId = NodeId(7);

    fn history() -> Vec<Entry> {
        let owner = Owner { family: Family::Posix, id: 1 };
        let lock =
            |handle, first| Lock { owner, first, last: first + 9, exclusive: true, pid: 1, handle };
        let (opener, version, backing) = (ProcessId::default(), None, None);
        let open = OpenFile {
            inode: 70,
            node: FILE,
            opener,
            is_writer: true,
            writing: crate::takeover::Writing::Begun,
            version,
            backing,
        };
        vec![
            Entry::Counted(70, FILE, false, 1),
            Entry::Named(70, NodeId::ROOT, Name::new("cut").unwrap()),
            Entry::Counted(80, NodeId(8), true, 1),
            Entry::Counted(70, FILE, false, 2),
            Entry::Opened(1, open.clone().into()),
            Entry::Opened(2, open.into()),
            Entry::Locked(FILE, lock(1, 0)),
            Entry::Locked(FILE, lock(2, 20)),
            Entry::Unlocked(FILE, owner, 0, 4),
            Entry::Released(2),
            Entry::Counted(80, NodeId(8), true, 0),
            Entry::Unlinked(70),
        ]
    }

    fn folded(entries: &[Entry], cut_bytes: u64) -> Held {
        let mut file = tempfile::tempfile().unwrap();
        entries.iter().for_each(|it| put(&mut file, it).unwrap());
        fold(&file, file.metadata().unwrap().len() - cut_bytes).unwrap()
    }

    #[test]
    fn a_record_and_its_shortened_self_hold_only_what_is_left() {
        let long = folded(&history(), 0);
        let short = Log::of(&long).unwrap();
        for held in [fold(&short.file, short.len).unwrap(), long] {
            let inode = &held.inodes[&70];
            assert_eq!((held.inodes.len(), inode.lookups, inode.names.len()), (1, 2, 1));
            assert!(inode.is_unlinked);
            assert_eq!(Vec::from_iter(held.handles.keys()), [&1]);
            let locks = held.locks[&FILE].all().iter().map(|it| (it.first, it.last));
            assert_eq!(Vec::from_iter(locks), [(5, 9)]);
        }
    }

    /// As release 1 left it for `rushes restart`, with a listing, a locked reader, and three writers.
    const RELEASE_1: &[u8] = include_bytes!("release-1.record");

    #[test]
    fn release_1s_record_is_read_whole_whether_it_is_drained_or_has_crashed() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(RELEASE_1).unwrap();
        let [drained, crashed] =
            [0, 1].map(|cut| fold(&file, RELEASE_1.len() as u64 - cut).unwrap());
        for held in [&drained, &crashed] {
            let counts = [held.handles.len(), held.locks.len(), held.listings.len()];
            assert_eq!((counts, held.terms.as_ref().unwrap().has_handover), ([5, 2, 1], false));
        }
        assert_eq!((drained.carried.len(), crashed.is_drained), (3, false));

        #[derive(serde::Deserialize)]
        struct Draft {
            id: DraftId,
            state: serde_bytes::ByteBuf,
        }
        let rows = RowsInMemory::holding([]);
        let mut drive = Drive::recover(Default::default(), MachineId(1), 1, rows).unwrap();
        for carried in &drained.carried {
            let Draft { id, state } = codec::decode(&codec::encode(&carried.draft)).unwrap();
            drive.take_up(id, &state, |_| Ok(())).expect("a new field needs a default");
        }
    }

    #[test]
    fn w24_a_patch_is_held_until_the_disk_has_it() {
        let patch = |number| {
            Entry::Patched(
                Patch { number, node: FILE, version: None, patch: Default::default() }.into(),
            )
        };
        let long = folded(&[patch(1), patch(2), Entry::PatchesSynced(1)], 0);
        let short = Log::of(&long).unwrap();
        let held = fold(&short.file, short.len).unwrap();
        assert_eq!(Vec::from_iter(held.patches.iter().map(|it| it.number)), [2]);
    }

    #[test]
    fn an_entry_that_a_crash_has_cut_is_left_out() {
        let last_bytes = 4 + codec::encoded_bytes(history().last().unwrap()) as u64;
        for cut_bytes in 1..=last_bytes {
            let held = folded(&history(), cut_bytes);
            assert_eq!((held.inodes.len(), held.inodes[&70].is_unlinked), (1, false));
        }
    }
}
