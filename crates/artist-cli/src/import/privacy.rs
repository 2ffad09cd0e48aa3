//! What a source keeps from other people. The drive has no owners, so it would show that to every
//! viewer of the project.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::geteuid;

const READ: u32 = 0o4;
const SEARCH: u32 = 0o1;

/// As in Linux's `posix_acl_xattr.h`: a header, and then each entry's tag, rights and id.
pub const ACCESS_LIST: &str = "system.posix_acl_access";
const HEADER_BYTES: usize = 4;
const ENTRY_BYTES: usize = 8;
const OWNERS_TAG: u8 = 1;

/// Fails unless its mode and its access list let everyone read it.
pub fn require_public(path: &Path, found: &Metadata) -> Result<()> {
    ensure!(
        allows_everyone(path, found, if found.is_dir() { READ | SEARCH } else { READ }),
        "not everyone may read it there, and every viewer of the project could here; to share it, \
         import with --include-private"
    );
    Ok(())
}

/// Fails if someone else has closed a folder above it. What lies above its file system's mount point
/// is this machine's affair, and so are the importer's own folders, such as a home folder.
pub fn require_open_way(source: &Path, found: &Metadata) -> Result<()> {
    for folder in source.ancestors().skip(1) {
        let above = folder.metadata()?;
        if above.dev() != found.dev() {
            break;
        }
        ensure!(
            above.uid() == geteuid().as_raw() || is_passable(folder, &above),
            "its owner keeps others out of {}, and every viewer of the project could read it here; \
             to share it, import with --include-private",
            folder.display()
        );
    }
    Ok(())
}

pub fn is_passable(folder: &Path, found: &Metadata) -> bool {
    allows_everyone(folder, found, SEARCH)
}

fn allows_everyone(path: &Path, found: &Metadata, needed: u32) -> bool {
    let list = xattr::get(path, ACCESS_LIST).ok().flatten().unwrap_or_default();
    let entries = list.get(HEADER_BYTES..).unwrap_or_default().chunks_exact(ENTRY_BYTES);
    let listed = entries.filter(|it| it[0] != OWNERS_TAG).map(|it| u32::from(it[2]));
    let [group, others] = [found.mode() >> 3, found.mode()];
    listed.chain([group, others]).all(|rights| rights & needed == needed)
}
