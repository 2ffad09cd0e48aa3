//! Linux keeps `flock` on a folder to itself, so that excludes no colleague. Its user is at least told.
//!
//! `/proc/locks` can be long, so it is read only when a folder has just been found to stay open.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Volume;
use super::closers::look;
use crate::descriptors::Device;

const INTERVAL: Duration = Duration::from_secs(1);

impl Volume {
    pub async fn watch_folder_locks(self: Arc<Self>) {
        let mut told = BTreeSet::new();
        loop {
            sleep(INTERVAL).await;
            let mut lasting = self.take_lasting_folders();
            lasting.retain(|(_, node)| !told.contains(node));
            let Some(&Some(device)) = self.device.get().filter(|_| !lasting.is_empty()) else {
                continue;
            };
            let locks = look(|| std::fs::read_to_string("/proc/locks").unwrap_or_default()).await;
            let locked = flocked(&locks, device);
            for (inode, node) in lasting {
                if [inode.0, node.inode_number()].iter().any(|it| locked.contains(it))
                    && told.insert(node)
                {
                    self.workstation.with_drive(|drive, now| drive.tell_of_folder_lock(now, node));
                }
            }
        }
    }
}

/// From lines such as `1: FLOCK  ADVISORY  WRITE 1234 00:2f:56 0 EOF`.
fn flocked(locks: &str, (major, minor): Device) -> BTreeSet<u64> {
    let device = format!("{major:02x}:{minor:02x}:");
    let words = locks.lines().filter(|it| it.contains("FLOCK")).flat_map(str::split_whitespace);
    words.filter_map(|it| it.strip_prefix(&device)?.parse().ok()).collect()
}
