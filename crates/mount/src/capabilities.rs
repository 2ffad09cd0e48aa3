//! What the mount asks of the kernel when it starts.

use std::io;

use fuser::{InitFlags, KernelConfig};

use crate::volume::Volume;

/// What the drive cannot be right without. Linux has had all of it since 3.9.
const REQUIRED: InitFlags = InitFlags::FUSE_ATOMIC_O_TRUNC
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_DO_READDIRPLUS);

/// Without `KILLPRIV_V2` every write costs a second request. The duty that comes with it is void,
/// as the mount is `nosuid` and stores no file capabilities.
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS.union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);

/// Reads wait in this many slots, and so do releases. With the default of 16, a few programs
/// waiting on the network would hold up everyone's.
const MAX_BACKGROUND_REQUESTS: u16 = 4096;

const MAX_WRITE_BYTES: u32 = 1 << 20;

pub(crate) fn negotiate(config: &mut KernelConfig, volume: &Volume) -> io::Result<()> {
    volume.offer.get_or_init(|| (config.kernel_abi(), config.capabilities()));
    config.add_capabilities(REQUIRED | (WANTED & config.capabilities())).map_err(|missing| {
        io::Error::other(format!("this kernel's FUSE lacks {missing:?}; upgrade Linux"))
    })?;
    // With this the parts of one write come all at once, in any order, and an append has no offsets
    // that can be trusted to sort them. Without it each waits for the last, and a refusal ends the call.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    if config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_ok() {
        volume.read_modes.can_bypass_cache.get_or_init(|| ());
    }
    // A call that waits for the hub keeps its folder locked, and no name there can be dropped.
    volume.inodes.lock().can_expire_names = volume.workstation.waits_for_hub()
        == rushes_workstation::WaitForHub::Off
        && config.capabilities().contains(InitFlags::FUSE_HAS_EXPIRE_ONLY);
    volume.inodes.lock().asks_about_folders =
        volume.workstation.waits_for_hub() == rushes_workstation::WaitForHub::All;
    if volume.passthrough.is_some() && config.add_capabilities(InitFlags::FUSE_PASSTHROUGH).is_ok()
    {
        // So the drive can still be a layer of an overlay.
        config.set_max_stack_depth(1).expect("Linux allows two");
    }
    config.set_max_background(MAX_BACKGROUND_REQUESTS).expect("it is above zero");
    config.set_max_write(MAX_WRITE_BYTES).expect("it is within fuser's buffer");
    Ok(())
}
