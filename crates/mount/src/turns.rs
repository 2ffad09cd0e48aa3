//! How the mounts of one gateway tell each other of saves that are on their way to the hub.
//!
//! They share a few files. While a mount has unsent changes at a name, it holds a lock on that name's byte,
//! which ends with the mount. Then it *stamps* the name with the time, so that the others know to
//! catch up with the hub. A crash loses only that hint.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};
use nix::time::ClockId;
use parking_lot::Mutex;
use rushes_ledger::Spot;
use rushes_ledger::limits::bound;

const FILE_NAME: &str = "gateway/turns";
/// Names that share a stamp only make a mount ask the hub in vain.
const STAMPS: u64 = 1 << 14;
/// Linux searches a file's locks one by one, so further names are spread over the other files.
const MAX_IN_FIRST_FILE: usize = 4096;
const OTHER_FILES: usize = 16;

/// Nanoseconds since the machine started.
type Stamp = u64;

pub(crate) struct Turns {
    file: File,
    others: Vec<File>,
    /// The names that are locked, each with whether that is in the first file.
    held: Mutex<HashMap<i64, (Spot, bool)>>,
    /// When this mount last began to catch up.
    followed: AtomicU64,
}

/// The moment at which this mount found that it must catch up.
pub(crate) struct News(Stamp);

impl Turns {
    pub fn open(gateway_data: &Path) -> io::Result<Self> {
        let open = |name: &str| {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            options.open(gateway_data.join(name))
        };
        let others = (0..OTHER_FILES).map(|it| open(&format!("{FILE_NAME}.{it}")));
        let (file, others) = (open(FILE_NAME)?, others.collect::<io::Result<_>>()?);
        Ok(Self { file, others, held: Mutex::default(), followed: 0.into() })
    }

    fn file_of(&self, byte: i64, is_first: bool) -> &File {
        if is_first { &self.file } else { &self.others[byte as usize % OTHER_FILES] }
    }

    /// Returns whether it is the only one that is held, and was not before.
    pub fn hold(&self, spot: Spot) -> bool {
        let (byte, mut held) = (byte_of(&spot), self.held.lock());
        let is_first = held.len() < bound(MAX_IN_FIRST_FILE);
        let file = self.file_of(byte, is_first);
        !held.contains_key(&byte)
            && fcntl(file, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, byte))).is_ok()
            && held.insert(byte, (spot, is_first)).is_none()
            && held.len() == 1
    }

    /// Lets go of those that pass the test. Returns whether any is left.
    pub fn pass_on(&self, is_sent: impl Fn(&Spot) -> bool) -> bool {
        let mut held = self.held.lock();
        for (byte, (_, is_first)) in held.extract_if(|_, it| is_sent(&it.0)) {
            let file = self.file_of(byte, is_first);
            let stamped = self.file.write_all_at(&now().to_ne_bytes(), stamp_offset(byte));
            let unlocked = fcntl(file, FcntlArg::F_OFD_SETLK(&lock(libc::F_UNLCK, byte)));
            if let Err(error) = stamped.and(unlocked.map_err(Into::into)) {
                tracing::warn!("cannot tell the gateway's other mounts of a save: {error}");
            }
        }
        !held.is_empty()
    }

    pub fn is_held_elsewhere(&self, spot: &Spot) -> bool {
        let byte = byte_of(spot);
        [true, false].into_iter().any(|is_first| {
            let mut wanted = lock(libc::F_WRLCK, byte);
            fcntl(self.file_of(byte, is_first), FcntlArg::F_OFD_GETLK(&mut wanted)).is_ok()
                && i32::from(wanted.l_type) != libc::F_UNLCK
        })
    }

    /// Ask once the name is not held elsewhere.
    pub fn news_of(&self, spot: &Spot) -> Option<News> {
        let mut stamp = [0; size_of::<Stamp>()];
        self.file.read_exact_at(&mut stamp, stamp_offset(byte_of(spot))).ok()?;
        // One from the future is from before the machine's last start.
        let (stamp, now) = (Stamp::from_ne_bytes(stamp), now());
        (stamp > self.followed.load(Ordering::SeqCst) && stamp <= now).then_some(News(now))
    }

    pub fn note_followed(&self, News(found): News) {
        self.followed.fetch_max(found, Ordering::SeqCst);
    }
}

fn now() -> Stamp {
    ClockId::CLOCK_MONOTONIC.now().map_or(0, |it| Duration::from(it).as_nanos() as Stamp)
}

fn byte_of(spot: &Spot) -> i64 {
    let hash = blake3::hash(&[&spot.folder.0[..], &spot.key.0].concat());
    i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")) & (i64::MAX >> 1)
}

fn stamp_offset(byte: i64) -> u64 {
    byte.cast_unsigned() % STAMPS * size_of::<Stamp>() as u64
}

fn lock(kind: i32, byte: i64) -> libc::flock {
    let (l_type, l_whence) = (kind as libc::c_short, libc::SEEK_SET as libc::c_short);
    libc::flock { l_type, l_whence, l_start: byte, l_len: 1, l_pid: 0 }
}

#[cfg(test)]
mod tests {
    use rushes_ledger::{FileId, NameKey};

    use super::*;

    #[test]
    fn any_number_of_unsent_names_are_held() {
        let data = tempfile::tempdir().unwrap();
        std::fs::create_dir(data.path().join("gateway")).unwrap();
        let [ann, bob] = [(); 2].map(|()| Turns::open(data.path()).unwrap());
        let spot = |it: usize| Spot { folder: FileId::ROOT, key: NameKey(it.to_string().into()) };
        (0..=MAX_IN_FIRST_FILE).for_each(|it| _ = ann.hold(spot(it)));
        let last = spot(MAX_IN_FIRST_FILE);
        assert!(bob.is_held_elsewhere(&last));
        ann.pass_on(|it| *it == last);
        assert!(!bob.is_held_elsewhere(&last) && bob.news_of(&last).is_some());
    }
}
