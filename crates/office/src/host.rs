//! Which processes run on one computer, and so would be lost together.
//!
//! Containers share their kernel's boot id. A virtual machine can tell that it is one, but not what it
//! runs on, so it counts as no computer until its operator names one.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use rushes_format::DiskId;

/// An id with all these bits is a virtual machine's whose computer is unknown.
const GUEST_BITS: u64 = 0xffff_ffff << 32;
/// How `rushes lab fleet` names the computers that its workstations stand for, many to a machine.
pub const SIMULATED_PREFIX: &str = "simulated-by-rushes-lab/";
const SIMULATED_BITS: u64 = 0xffff_fffe << 32;
/// In the firmware's names for the machine, on processors that have no flag for it.
const GUEST_MAKERS: [&str; 8] =
    ["QEMU", "KVM", "VMware", "Virtual", "Parallels", "Xen", "Amazon EC2", "Google"];

/// The same for every process of this computer. Each loopback address counts as a computer of its
/// own, which is how a whole studio is tried out on one.
pub fn host_disks(name: Option<&str>, address: IpAddr) -> DiskId {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    match (name.map(str::trim).filter(|name| !name.is_empty()), boot) {
        (Some(name), _) if name.starts_with(SIMULATED_PREFIX) => {
            DiskId(hash(name).0 & !GUEST_BITS | SIMULATED_BITS)
        }
        (Some(name), _) => hash(&name.to_lowercase()),
        (None, boot) if address.is_loopback() => {
            hash(&format!("{}{address}", boot.unwrap_or_default()))
        }
        (None, Ok(boot)) if !is_virtual() => hash(&boot),
        (None, Ok(boot)) => guest(hash(&boot)),
        (None, Err(_)) => guest(DiskId(rand::random())),
    }
}

/// Whether it may share a computer with any other machine.
pub fn is_guest(disks: DiskId) -> bool {
    disks == guest(disks)
}

/// Whether it passes for a computer of its own even at another's address.
pub fn is_simulated(disks: DiskId) -> bool {
    disks.0 & GUEST_BITS == SIMULATED_BITS
}

pub fn guest(disks: DiskId) -> DiskId {
    DiskId(disks.0 | GUEST_BITS)
}

fn hash(text: &str) -> DiskId {
    let hash = blake3::hash(text.as_bytes());
    DiskId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")))
}

pub fn is_virtual() -> bool {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let firmware = read("/sys/class/dmi/id/sys_vendor") + &read("/sys/class/dmi/id/product_name");
    read("/proc/cpuinfo").split_whitespace().any(|flag| flag == "hypervisor")
        || Path::new("/sys/hypervisor/type").exists()
        || Path::new("/proc/device-tree/hypervisor").exists()
        || GUEST_MAKERS.iter().any(|maker| firmware.contains(maker))
}
