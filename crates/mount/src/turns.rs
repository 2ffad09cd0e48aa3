//! How the mounts of one gateway tell each other of saves that are on their way to the hub.
//!
//! They share one file. While a mount has unsent changes at a name, it holds a lock on that name's byte,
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

const FILE_NAME: &str = "gateway/turns";
/// Names that share a stamp only make a mount ask the hub in vain.
const STAMPS: u64 = 1 << 14;
/// Linux searches a file's locks one by one.
const MAX_HELD: usize = 4096;

/// Nanoseconds since the machine started.
type Stamp = u64;

pub(crate) struct Turns {
    file: File,
    /// The names that are locked.
    held: Mutex<HashMap<i64, Spot>>,
    /// When this mount last began to catch up.
    followed: AtomicU64,
}

/// The moment at which this mount found that it must catch up.
pub(crate) struct News(Stamp);

impl Turns {
    pub fn open(gateway_data: &Path) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(gateway_data.join(FILE_NAME))?;
        Ok(Self { file, held: Mutex::default(), followed: 0.into() })
    }

    /// Returns whether it is the only one that is held, and was not before.
    pub fn hold(&self, spot: Spot) -> bool {
        let (byte, mut held) = (byte_of(&spot), self.held.lock());
        let is_locked = held.len() < MAX_HELD
            && fcntl(&self.file, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, byte))).is_ok();
        is_locked && held.insert(byte, spot).is_none() && held.len() == 1
    }

    /// Lets go of those that pass the test. Returns whether any is left.
    pub fn pass_on(&self, is_sent: impl Fn(&Spot) -> bool) -> bool {
        let mut held = self.held.lock();
        for (byte, _) in held.extract_if(|_, spot| is_sent(spot)) {
            let stamped = self.file.write_all_at(&now().to_ne_bytes(), stamp_offset(byte));
            let unlocked = fcntl(&self.file, FcntlArg::F_OFD_SETLK(&lock(libc::F_UNLCK, byte)));
            if let Err(error) = stamped.and(unlocked.map_err(Into::into)) {
                tracing::warn!("cannot tell the gateway's other mounts of a save: {error}");
            }
        }
        !held.is_empty()
    }

    pub fn is_held_elsewhere(&self, spot: &Spot) -> bool {
        let mut wanted = lock(libc::F_WRLCK, byte_of(spot));
        fcntl(&self.file, FcntlArg::F_OFD_GETLK(&mut wanted)).is_ok()
            && i32::from(wanted.l_type) != libc::F_UNLCK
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
