//! Names that differ only in letter case, in a folder that is leaving a case-sensitive project.
//!
//! The drive refuses that move with EXDEV. `mv` would then move the files one by one, and leave the
//! second of two twins behind. So a folder that has twins gets an errno on which it does nothing.
//! That is not EEXIST, on which coreutils 9.1 describes a destination that does not exist.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{Errno, INodeNo};
use rushes_ledger::{Case, Name};

use super::Volume;
use crate::failure::Result;
use crate::process::{Sender, unless_doomed};

/// The drive is locked for so many at a time.
const NAMES_AT_ONCE: usize = 512;

impl Volume {
    /// The errno for a folder that cannot be moved from this name to a project of the other kind.
    pub async fn refuse_crossing(&self, sender: Sender, folder: INodeNo, name: &OsStr) -> Errno {
        let reason = "it has names that differ only in letter case, which that project cannot hold";
        match unless_doomed(sender.thread, self.has_twins(folder, name)).await {
            Ok(true) => self.refuse((folder, Some((name, sender))), Errno::EPERM, reason),
            Ok(false) => Errno::EXDEV,
            Err(errno) => errno,
        }
    }

    async fn has_twins(&self, folder: INodeNo, name: &OsStr) -> Result<bool> {
        let top = self.ask(|locked| {
            let (folder, name) = (locked.inodes.node(folder)?, Name::new(name.as_bytes())?);
            let node = locked.drive.lookup(locked.now, folder, &name)?.node;
            Ok(locked
                .drive
                .file_id(node)
                .is_some_and(|it| it.case() == Case::Sensitive)
                .then_some(node))
        });
        let mut unlisted = Vec::from_iter(top.await?);
        while let Some(folder) = unlisted.pop() {
            let (mut names, mut after) = (HashSet::new(), None);
            loop {
                let page = self
                    .ask(|it| Ok(it.drive.list(it.now, folder, after.as_ref(), NAMES_AT_ONCE)?));
                let mut page = page.await?;
                if !page.iter().all(|it| names.insert(it.stat.name.key())) {
                    return Ok(true);
                }
                unlisted
                    .extend(page.iter().filter(|it| it.stat.is_folder()).map(|it| it.stat.node));
                let Some(last) = page.pop() else { break };
                after = Some(last.key);
                tokio::task::yield_now().await;
            }
        }
        Ok(false)
    }
}
