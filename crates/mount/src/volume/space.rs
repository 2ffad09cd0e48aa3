//! What `df` shows.

use std::io;

use fuser::INodeNo;
use rushes_workstation::Space;

use super::Volume;

impl Volume {
    /// What a write there can run out of: its project's quota, or else this machine's disk.
    pub fn space(&self, inode: INodeNo) -> io::Result<Space> {
        let disk = self.workstation.space()?;
        let quota = self.locked(|locked| locked.drive.quota_over(locked.inodes.node(inode).ok()?));
        let Some(quota) = quota else { return Ok(disk) };
        // Online, a write needs only a window of the disk.
        let room_here = if self.workstation.is_online() { u64::MAX } else { disk.free_bytes };
        let free_bytes = quota.bytes.saturating_sub(quota.used_bytes).min(room_here);
        Ok(Space { total_bytes: quota.bytes, free_bytes })
    }
}
