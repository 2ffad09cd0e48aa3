//! Which processes run on one computer, and so would be lost together.

use std::net::IpAddr;

use rushes_format::DiskId;

/// The same for every process of this computer. Each loopback address and each network namespace
/// counts as a computer of its own, which is how a whole studio is tried out on one.
pub fn host_disks(address: IpAddr) -> Option<DiskId> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let network = match address.is_loopback() {
        true => address.to_string(),
        false => std::fs::read_link("/proc/self/ns/net").ok()?.display().to_string(),
    };
    let hash = blake3::hash(format!("{boot}{network}").as_bytes());
    Some(DiskId(u64::from_le_bytes(*hash.as_bytes().first_chunk()?)))
}
