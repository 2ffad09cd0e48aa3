//! Lets the kernel serve a whole frame by itself, from a file in memory. It needs Linux 6.9.
//!
//! Naming such a *backing* takes `CAP_SYS_ADMIN`. A mount that lacks it asks the package's [`service`],
//! and one that has neither answers every read. `players` says who is given one.

mod players;
mod service;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use fuser::{BackingId, FileHandle, FopenFlags, ReplyOpen};
use rushes_reader::{FrameRoom, Readers, WholeFrame};
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};

pub(crate) use self::players::{Players, Standing};
use self::service::Client;
pub use self::service::{BACKINGS_COMMAND, serve_backings};

/// Requests serve a slower stream as well, with less memory, and show what was read.
const MIN_BYTES_PER_S: f64 = 400e6;
/// Three frames of 8K. It counts those that programs still have open or mapped.
const MAX_MEMORY: &str = "512m";
const MAX_FRAMES: u32 = 256;

nix::ioctl_write_ptr!(close_backing, 229, 2, u32);

/// Which streams of whole frames the kernel serves by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PassedStreams {
    Off,
    #[default]
    Fast,
    All,
}

pub(crate) struct Passthrough {
    streams: PassedStreams,
    folder: OwnedFd,
    /// `None` if this process has the right itself.
    service: Option<Client>,
    device: OnceLock<OwnedFd>,
    readers: Readers,
}

/// A frame that the kernel knows. While an inode has one, every open of it must name that.
pub(crate) struct Backing {
    pub id: u32,
    /// `None` if an earlier process made it.
    pub frame: Option<Arc<WholeFrame>>,
    passthrough: Arc<Passthrough>,
}

impl Passthrough {
    /// `None` if this mount has no way to the right.
    pub fn new(streams: PassedStreams, readers: &Readers) -> Option<Arc<Self>> {
        let own = || memory_folder().map(|folder| (folder, None));
        let lent = |_| Client::connect().map(|(client, folder)| (folder, Some(client)));
        let (folder, service) =
            (streams != PassedStreams::Off).then(|| own().or_else(lent))?.ok()?;
        let (device, readers) = (OnceLock::new(), readers.clone());
        Some(Arc::new(Self { streams, folder, service, device, readers }))
    }

    /// Call it once mounted. It tries an empty file, as an old kernel or a container may yet refuse.
    pub fn start(&self, device: BorrowedFd) -> io::Result<()> {
        self.device.set(device.try_clone_to_owned()?).ok();
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        self.close(self.open(openat(&self.folder, ".", flags, Mode::RUSR)?.as_fd())?);
        let min_bytes_per_s =
            if self.streams == PassedStreams::All { 0.0 } else { MIN_BYTES_PER_S };
        let folder = self.folder.try_clone()?;
        self.readers.make_whole_frames(Some(FrameRoom { folder, min_bytes_per_s }));
        Ok(())
    }

    pub async fn back(self: &Arc<Self>, frame: Arc<WholeFrame>) -> Option<Arc<Backing>> {
        let passthrough = self.clone();
        let back = move || {
            let id = passthrough.open(frame.as_fd()).inspect_err(|error| {
                tracing::warn!("passthrough has stopped, so large frames will be slower: {error}");
                passthrough.readers.make_whole_frames(None);
            });
            Some(Arc::new(Backing { id: id.ok()?, frame: Some(frame), passthrough }))
        };
        match self.service {
            Some(_) => tokio::task::spawn_blocking(back).await.ok()?,
            None => back(),
        }
    }

    pub fn inherit(self: &Arc<Self>, id: u32) -> Arc<Backing> {
        Arc::new(Backing { id, frame: None, passthrough: self.clone() })
    }

    fn open(&self, file: BorrowedFd) -> io::Result<u32> {
        match &self.service {
            Some(service) => service.open(self.device(), file),
            None => BackingId::create_raw(self.device(), file),
        }
    }

    fn close(&self, id: u32) {
        let closed = match &self.service {
            Some(service) => service.close(self.device(), id),
            None => close(self.device(), id),
        };
        closed.unwrap_or_else(|error| tracing::debug!("a frame stays in memory: {error}"));
    }

    fn device(&self) -> BorrowedFd<'_> {
        self.device.get().expect("no frame is made before the start").as_fd()
    }
}

impl Backing {
    /// With `FOPEN_DIRECT_IO`, only mappings use the backing, and every call is still a request.
    #[allow(unsafe_code)]
    pub fn answer(&self, reply: ReplyOpen, handle: FileHandle, flags: FopenFlags) {
        // SAFETY: the id is this mount's, and stays open while `self` lives.
        let id = unsafe { reply.wrap_backing(self.id) };
        reply.opened_passthrough(handle, flags, &id);
        id.into_raw();
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        self.passthrough.close(self.id);
    }
}

#[allow(unsafe_code)]
fn close(device: BorrowedFd, id: u32) -> io::Result<()> {
    // SAFETY: the FUSE device reads the number, and keeps no pointer.
    unsafe { close_backing(device.as_raw_fd(), &id) }?;
    Ok(())
}

/// A tmpfs of huge pages. It is mounted nowhere, so only those who are given it can reach it.
fn memory_folder() -> io::Result<OwnedFd> {
    let setting = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let files = MAX_FRAMES.to_string();
    for (key, value) in [("huge", "within_size"), ("size", MAX_MEMORY), ("nr_inodes", &files)] {
        fsconfig_set_string(&setting, key, value)?;
    }
    fsconfig_create(&setting)?;
    let limits = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    Ok(fsmount(&setting, FsMountFlags::FSMOUNT_CLOEXEC, limits)?)
}
