//! Room that blocks may not take, so that a full folder can still be freed.
//!
//! Blocks leave a share of the disk free. Other programs and quotas respect no such share, so some
//! room is also taken up by files, which are emptied one by one for what is vital.

use std::fs::File;
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::Path;

use parking_lot::RwLock;
use rushes_format::MAX_BLOCK_BYTES;
use rushes_format::bars::{DOOMED_PATH, ENDED_PATH, LISTS_PATH};
use rustix::fs::{AtFlags, OFlags};
use rustix::io::Errno;

use super::Folder;
use crate::Fullness;
use crate::bucket::log::LOG_PATH;
use crate::bucket::objects::ballots::BALLOTS_PATH;

/// Without these nothing commits, and no space comes back.
const VITAL_PATHS: [&str; 5] = [LOG_PATH, BALLOTS_PATH, LISTS_PATH, ENDED_PATH, DOOMED_PATH];
const BACKUPS_PATH: &str = "v1/objects";
const FOR_ANY_COMMIT: (&str, u64) = ("v1/reserve", 4 << 20);
const FOR_DELETIONS: (&str, u64) = ("v1/reserve-deletions", 3 << 20);
const FOR_ROUNDS: (&str, u64) = ("v1/reserve-rounds", 2 << 20);
/// In the order in which they are given up.
const RESERVES: [(&str, u64); 3] = [FOR_ANY_COMMIT, FOR_DELETIONS, FOR_ROUNDS];
/// Half of this share has room to delete a disk's worth of frames, or to sort their ids.
const FREE_SHARE: u64 = 1024;

/// Held alone while a reserve is made or given up, so that no block takes its room meanwhile.
static WRITING: RwLock<()> = RwLock::new(());

/// What the collector may still write in `folder`, whose disk may be the bucket's.
pub fn scratch_room(folder: &Path) -> u64 {
    let disk = File::open(folder).and_then(|it| Folder(it).free_and_floor());
    let reserves: u64 = RESERVES.iter().map(|it| it.1).sum();
    disk.map_or(0, |(free, floor)| free.saturating_sub(reserves + floor / 4))
}

impl Folder {
    /// A synced file beside `name`, and what it is called.
    pub(super) fn draft(&self, name: &Path, bytes: &[u8]) -> io::Result<(String, File)> {
        if self.is_vital(name) {
            return self.draft_vital(name, bytes);
        }
        if bytes.is_empty() {
            return self.fill_draft(name, bytes);
        }
        self.keep_reserves()?;
        let (_writing, (free, floor)) = (WRITING.read(), self.free_and_floor()?);
        if free < floor || !self.has_reserves() {
            return Err(Errno::NOSPC.into());
        }
        self.fill_draft(name, bytes)
    }

    /// The log begins only after a backup.
    fn is_vital(&self, name: &Path) -> bool {
        VITAL_PATHS.iter().any(|it| name.starts_with(it))
            || name.starts_with(BACKUPS_PATH) && self.length_of(LOG_PATH).is_none()
    }

    fn draft_vital(&self, name: &Path, bytes: &[u8]) -> io::Result<(String, File)> {
        let attempt = || match self.fill_draft(name, bytes) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Err(error),
            drafted => Ok(drafted),
        };
        attempt().or_else(|_| {
            let _alone = WRITING.write();
            let left = RESERVES.iter().filter(|it| self.has_reserve(it.0));
            left.fold(attempt(), |so_far, (path, _)| {
                so_far.or_else(|_| {
                    self.file(path.as_ref(), OFlags::WRONLY | OFlags::TRUNC)?.sync_all()?;
                    attempt()
                })
            })
        })?
    }

    pub fn fullness(&self) -> io::Result<Fullness> {
        let kept = self.keep_reserves().map_err(|error| error.kind());
        let (free, floor) = self.free_and_floor()?;
        let free = if kept == Err(QuotaExceeded) { 0 } else { free };
        let reserved = RESERVES.iter().filter_map(|it| self.length_of(it.0)).sum();
        Ok(match free.saturating_add(reserved) {
            // A bucket that an earlier release filled may never have had that much.
            room if room < FOR_ROUNDS.1 && self.length_of(FOR_ROUNDS.0).is_some() => {
                Fullness::OnlyRounds
            }
            room if room < (FOR_ROUNDS.1 + FOR_DELETIONS.1).max(floor / 2) => {
                Fullness::OnlyDeletions
            }
            _ if kept == Err(StorageFull) || free < floor + MAX_BLOCK_BYTES as u64 => {
                Fullness::NoBlocks
            }
            _ => Fullness::Roomy,
        })
    }

    fn keep_reserves(&self) -> io::Result<()> {
        if self.has_reserves() {
            return Ok(());
        }
        let _alone = WRITING.write();
        for (path, bytes) in RESERVES.into_iter().rev().filter(|it| !self.has_reserve(it.0)) {
            if self.free_and_floor()?.0 < bytes {
                return Err(Errno::NOSPC.into());
            }
            // Zeros would take no room on a disk that compresses.
            let mut noise = vec![0; bytes as usize];
            rand::fill(&mut noise[..]);
            let (draft, _) = self.fill_draft(path.as_ref(), &noise)?;
            rustix::fs::renameat(&self.0, &draft, &self.0, path)?;
        }
        Ok(())
    }

    fn has_reserves(&self) -> bool {
        RESERVES.iter().all(|it| self.has_reserve(it.0))
    }

    fn has_reserve(&self, path: &str) -> bool {
        self.length_of(path) > Some(0)
    }

    fn length_of(&self, path: &str) -> Option<u64> {
        rustix::fs::statat(&self.0, path, AtFlags::empty()).ok().map(|it| it.st_size as u64)
    }

    /// In bytes. A file system that gives no size, as FUSE's do by default, has no limit.
    fn free_and_floor(&self) -> io::Result<(u64, u64)> {
        let disk = rustix::fs::fstatvfs(&self.0)?;
        let [free, size] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        Ok((if size == 0 { u64::MAX } else { free }, size / FREE_SHARE))
    }
}
