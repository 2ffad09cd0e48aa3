//! After a power cut a row can name other bytes than its copy's. No reader gets those, but the office
//! would count on the copy. So each that is older than the start is then read before it is confirmed.
//!
//! The file `in-use` names the boot and the mount, and a clean stop removes it. A process that was
//! only killed has lost nothing that it wrote, and its successor finds the same two.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rushes_format::BlockId;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::eviction::unix_time;
use crate::folder::write_file;
use crate::label::{Label, Tick};

const FILE_NAME: &str = "in-use";

#[derive(Default)]
pub(crate) struct PowerCuts {
    path: Option<PathBuf>,
    /// When this start began, if it follows a cut.
    started: Option<Tick>,
    /// By the start of their ids.
    found_sound: Mutex<HashSet<u64>>,
}

impl PowerCuts {
    /// It must start on a full disk too.
    pub fn watch(folder: &Path) -> Self {
        let (path, run) = (folder.join(FILE_NAME), boot_and_mount(folder));
        let last = fs::read(&path).ok();
        if last.as_deref() != Some(run.as_bytes()) {
            let _ = write_file(&path, run.as_bytes(), true);
        }
        let started = last.filter(|it| it != run.as_bytes()).map(|_| Tick::at(unix_time()));
        Self { path: Some(path), started, found_sound: Mutex::default() }
    }

    /// One that has been used since was read or written then.
    pub fn may_be_torn(&self, id: BlockId, label: Label) -> bool {
        self.started.is_some_and(|it| label.used < it && !label.standing.protected)
            && !self.found_sound.lock().contains(&key(id))
    }

    pub fn handle_sound(&self, id: BlockId) {
        self.found_sound.lock().insert(key(id));
    }

    pub fn handle_stop(&self) {
        let _ = self.path.as_ref().map(fs::remove_file);
    }
}

fn key(id: BlockId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id is longer"))
}

fn boot_and_mount(folder: &Path) -> String {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let wanted = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE) | StatxFlags::MNT_ID;
    let mount = statx(CWD, folder, AtFlags::empty(), wanted).map_or(0, |it| it.stx_mnt_id);
    format!("{} {mount}\n", boot.trim())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use rushes_format::VerifiedBlock;

    use super::*;
    use crate::inspection::copies_in;
    use crate::{Cache, Class};

    #[test]
    fn z3_a_torn_copy_is_not_confirmed_after_a_power_cut_and_nothing_is_read_after_a_kill() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Cache::open_alone(folder.path(), 1 << 20).unwrap();
        let [torn, sound] = [1, 2].map(|byte| {
            let bytes = vec![byte; 4096];
            let block = VerifiedBlock::verify(BlockId::of(&bytes), bytes.into()).unwrap();
            open().put(&block, Class::Read).map(|()| block.id()).unwrap()
        });
        let copy = copies_in(folder.path()).into_iter().find(|it| it.id == torn).unwrap();
        let slab = fs::File::options().write(true).open(copy.path).unwrap();
        slab.write_all_at(b"another block", copy.offset).unwrap();
        let confirmed = |cache: Cache| [torn, sound].map(|id| cache.confirm(id).is_some());
        assert_eq!(confirmed(open()), [true, true]);
        fs::write(folder.path().join(FILE_NAME), "another boot").unwrap();
        assert_eq!(confirmed(open()), [false, true]);
    }
}
