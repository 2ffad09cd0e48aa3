//! The staging folder: what start-up finds in it, and when its files may be deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::change_log;
use crate::held::Share;
use crate::spares::{self, Spares};
use crate::spool::{Spool, SpoolName};
use crate::{Draft, Retained, Snapshot};

/// There from a failed sync until the next start has recovered the drafts. It matters only until a
/// reboot, after which what was never written reads as zeros, so it need not reach the disk.
const FAILED_SYNC_FILE: &str = "failed-sync";

/// Disk comes back a spool at a time, and each spool lengthens every record of its file.
pub const MAX_SPOOL_BYTES: u64 = 256 << 20;

/// One workstation's staged bytes.
///
/// Start-up is [`open`](Self::open); then [`decode`](Self::decode) and retain each recorded
/// snapshot, and [`recover`](Self::recover) each draft that was open; then
/// [`finish_recovery`](Self::finish_recovery). Nothing is deleted before that last call.
pub struct Staging {
    pub(crate) folder: Arc<Folder>,
    found: Mutex<Found>,
}

#[derive(Default)]
struct Found {
    spools: Vec<Arc<Spool>>,
    others: Vec<PathBuf>,
}

pub(crate) struct Folder {
    pub path: PathBuf,
    pub handle: File,
    pub spares: Spares,
    pub held: Share,
    /// A stream of writes goes on in a new spool after about this much.
    pub spool_limit_bytes: AtomicU64,
    pub spooled_bytes: AtomicU64,
    /// How many spools that no longer count there are still on the disk.
    pub leaving: AtomicU64,
    spools: Mutex<BTreeMap<SpoolName, Weak<Spool>>>,
    may_delete: AtomicBool,
    full: AtomicBool,
}

impl Staging {
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let folder = Arc::new(Folder {
            path: path.to_owned(),
            handle: File::open(path)?,
            spares: Spares::default(),
            held: Share::default(),
            spool_limit_bytes: MAX_SPOOL_BYTES.into(),
            spooled_bytes: 0.into(),
            leaving: 0.into(),
            spools: Mutex::default(),
            may_delete: false.into(),
            full: false.into(),
        });
        let mut found = Found::default();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(SpoolName::parse) {
                let (len, disk_bytes) = match entry.metadata() {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    found => found.map(|it| (it.len(), it.blocks() * 512))?,
                };
                // This gives back what a stream had set aside, so a failure loses only space.
                let file = File::options().write(true).open(entry.path());
                let file = file.inspect(|file| drop(file.set_len(len)));
                if file.is_ok_and(|file| file.sync_data().is_err()) {
                    folder.note_failed_sync();
                }
                rushes_disk::read_afresh(&entry.path())?;
                let spool = Spool::existing(&folder, name, len);
                spool.count_disk(disk_bytes);
                folder.register(&spool);
                found.spools.push(spool);
            } else if entry
                .path()
                .extension()
                .is_some_and(|it| it == change_log::EXTENSION || it == spares::EXTENSION)
            {
                rushes_disk::read_afresh(&entry.path())?;
                found.others.push(entry.path());
            }
        }
        Ok(Self { folder, found: Mutex::new(found) })
    }

    /// Starts a draft over `base`. `id` must differ from that of every draft before it.
    pub fn draft(&self, id: u64, base: &Snapshot) -> Draft {
        Draft::new(&self.folder, id, base.extents.as_ref().clone(), 0, base.staged_since)
    }

    /// Reads back what [`Snapshot::encode`] wrote.
    pub fn decode(&self, record: &[u8]) -> io::Result<Snapshot> {
        Snapshot::decode(&self.folder, record)
    }

    /// What draft `id` held when the process died, as far as that reached the disk. The result
    /// is for taking a snapshot, not for writing.
    pub fn recover(&self, id: u64) -> io::Result<Option<Draft>> {
        let mut recovered = change_log::replay(&self.folder, id)?;
        // It takes reading the whole draft, which an ordinary start does not wait for.
        if self.folder.path.join(FAILED_SYNC_FILE).exists() {
            recovered.iter_mut().for_each(|(extents, _)| extents.clear_unreadable());
        }
        Ok(recovered
            .map(|(extents, revision)| Draft::new(&self.folder, id, extents, revision, None)))
    }

    /// Keeps every spool found at the start, for when a record cannot say which are its own.
    pub fn keep_all_found(&self) {
        for spool in &self.found.lock().spools {
            spool.retained.fetch_add(1, SeqCst);
        }
    }

    /// Moves into `folder` every spool found at the start that none of `kept` needs. Call it only
    /// when the rest would otherwise be deleted.
    pub fn set_aside<'a>(
        &self,
        kept: impl Iterator<Item = &'a Retained>,
        folder: &Path,
    ) -> io::Result<()> {
        let kept: BTreeSet<_> = kept.flat_map(|it| &it.spools).map(|spool| spool.name).collect();
        let found = self.found.lock();
        let mut others = found.spools.iter().filter(|spool| !kept.contains(&spool.name));
        others.try_for_each(|spool| spool.move_into(folder))
    }

    /// Deletes every file that no snapshot or draft has claimed since [`open`](Self::open).
    pub fn finish_recovery(&self) -> io::Result<()> {
        self.folder.may_delete.store(true, SeqCst);
        let found = std::mem::take(&mut *self.found.lock());
        let _ = fs::remove_file(self.folder.path.join(FAILED_SYNC_FILE));
        found.others.iter().try_for_each(fs::remove_file)
    }

    /// While set, changes fail with ENOSPC, which leaves the last of the disk to finish saves.
    pub fn set_full(&self, full: bool) {
        self.folder.full.store(full, SeqCst);
    }

    pub fn is_full(&self) -> bool {
        self.folder.full.load(SeqCst)
    }

    /// About how much of the disk its spools take.
    pub fn spooled_bytes(&self) -> u64 {
        self.folder.spooled_bytes.load(SeqCst)
    }

    /// Whether the disk is about to get room back that [`Self::spooled_bytes`] no longer counts.
    pub fn is_deleting(&self) -> bool {
        self.folder.leaving.load(SeqCst) > 0
    }

    /// With little disk, it must come back in smaller steps than [`MAX_SPOOL_BYTES`].
    pub fn limit_spools(&self, bytes: u64) {
        self.folder.spool_limit_bytes.store(bytes.min(MAX_SPOOL_BYTES), SeqCst);
    }

    /// Stops deleting, so that drafts still open at shutdown are recovered at the next start.
    pub fn close(&self) {
        self.folder.may_delete.store(false, SeqCst);
    }
}

impl Folder {
    pub fn spool(&self, name: SpoolName) -> Option<Arc<Spool>> {
        self.spools.lock().get(&name)?.upgrade()
    }

    pub fn register(&self, spool: &Arc<Spool>) {
        self.spools.lock().insert(spool.name, Arc::downgrade(spool));
    }

    pub fn unregister(&self, name: SpoolName) {
        self.spools.lock().remove(&name);
    }

    pub fn note_failed_sync(&self) {
        let _ = File::create(self.path.join(FAILED_SYNC_FILE));
    }

    pub fn may_delete(&self) -> bool {
        self.may_delete.load(SeqCst)
    }

    pub fn check_room(&self) -> io::Result<()> {
        match self.full.load(SeqCst) {
            true => Err(io::Error::from_raw_os_error(libc::ENOSPC)),
            false => Ok(()),
        }
    }
}
