//! Which anchor this computer last saw in a data folder since it booted. It is kept off that folder's
//! disk, and so tells a mount that was only restarted from a disk that was put back meanwhile.
//!
//! A reboot loses it, and so may a service's private temporary folder. Nothing is known then.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) struct Sighting(Option<PathBuf>);

impl Sighting {
    pub fn of(data: &Path) -> Self {
        let runtime = std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
        Self::under(&runtime.filter(|it| it.is_dir()).unwrap_or_else(std::env::temp_dir), data)
    }

    pub fn under(folder: &Path, data: &Path) -> Self {
        let name = |boot: Vec<u8>| {
            let hash = blake3::hash(&[&boot, data.as_os_str().as_bytes()].concat());
            folder.join(format!(".rushes-anchor-{}", &hash.to_hex()[..32]))
        };
        Self(fs::read("/proc/sys/kernel/random/boot_id").ok().map(name))
    }

    /// Another user's file there says nothing.
    pub fn last(&self) -> Option<String> {
        let path = self.0.as_ref()?;
        let is_own = |it: &fs::Metadata| it.uid() == rustix::process::geteuid().as_raw();
        path.symlink_metadata().ok().filter(|it| it.is_file() && is_own(it))?;
        fs::read_to_string(path).ok()
    }

    pub fn forget(&self) {
        let _ = self.0.as_ref().map(fs::remove_file);
    }

    pub fn note(&self, anchor: &str) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |it| File::create_new(it)?.write_all(anchor.as_bytes()))
    }
}
