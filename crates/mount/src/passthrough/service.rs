//! Lends an artist's mount the one use of `CAP_SYS_ADMIN` that it needs.
//!
//! systemd starts a process for each connection. That makes a small tmpfs, and sends it. Then each
//! request is four bytes with the mount's FUSE device. Zero comes with a file of that tmpfs, and is
//! answered with the number of its new backing, or with zero. Any other number closes that backing.
//! It never names another file, and keeps no descriptor, so it cannot hold a dead mount up.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use fuser::BackingId;
use parking_lot::Mutex;
use rustix::fs::{FileType, fstat, makedev};
use rustix::net::sockopt::{Timeout, set_socket_timeout, socket_peercred};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, connect, recvmsg,
    sendmsg, socket_with,
};

use super::{MAX_FRAMES, close, memory_folder};

/// The hidden subcommand that runs [`serve_backings`].
pub const BACKINGS_COMMAND: &str = "serve-backings";
/// As in `rushes-passthrough.socket`.
const SOCKET: &str = "/run/rushes-passthrough";
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_CONNECTIONS_PER_USER: usize = 4;
const MAX_DESCRIPTORS: usize = 2;
const OPEN: u32 = 0;
const REFUSED: u32 = 0;
const FUSE_DEVICE: (u32, u32) = (10, 229);

pub(super) struct Client {
    socket: OwnedFd,
    /// False for good once an answer has been missed, as that would be taken for the next one.
    is_in_step: Mutex<bool>,
}

impl Client {
    /// Also returns the folder whose files it accepts.
    pub fn connect() -> io::Result<(Self, OwnedFd)> {
        let socket =
            socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        for way in [Timeout::Send, Timeout::Recv] {
            set_socket_timeout(&socket, way, Some(PATIENCE))?;
        }
        connect(&socket, &SocketAddrUnix::new(SOCKET)?)?;
        let folder = receive(socket.as_fd())?.1.pop().ok_or(io::ErrorKind::InvalidData)?;
        Ok((Self { socket, is_in_step: true.into() }, folder))
    }

    /// It blocks.
    pub fn open(&self, device: BorrowedFd, file: BorrowedFd) -> io::Result<u32> {
        let mut is_in_step = self.is_in_step.lock();
        std::mem::take(&mut *is_in_step).then_some(()).ok_or(io::ErrorKind::NotConnected)?;
        send(self.socket.as_fd(), OPEN, &[device, file])?;
        let (id, _) = receive(self.socket.as_fd())?;
        *is_in_step = true;
        Ok(Some(id).filter(|it| *it != REFUSED).ok_or(io::ErrorKind::PermissionDenied)?)
    }

    pub fn close(&self, device: BorrowedFd, id: u32) -> io::Result<()> {
        send(self.socket.as_fd(), id, &[device])
    }
}

/// Serves the connection that is this process's standard input, until that ends.
pub fn serve_backings() -> anyhow::Result<()> {
    let socket = io::stdin();
    let places = std::env::var_os("RUNTIME_DIRECTORY");
    let _place = places.map(|it| take_place(it.as_ref(), socket.as_fd())).transpose()?;
    Ok(serve(socket.as_fd())?)
}

/// systemd counts a Unix socket's connections by user only from version 256. So each process locks
/// one of its caller's few files, in the folder that the unit shares among them.
fn take_place(folder: &Path, socket: BorrowedFd) -> anyhow::Result<File> {
    let user = socket_peercred(socket)?.uid.as_raw();
    for number in 0..MAX_CONNECTIONS_PER_USER {
        let place = File::create(folder.join(format!("{user}.{number}")))?;
        if place.try_lock().is_ok() {
            return Ok(place);
        }
    }
    anyhow::bail!("user {user} has {MAX_CONNECTIONS_PER_USER} connections already")
}

fn serve(socket: BorrowedFd) -> io::Result<()> {
    let folder = memory_folder()?;
    send(socket, 0, &[folder.as_fd()])?;
    let (memory, mut ids) = (fstat(&folder)?.st_dev, BTreeSet::new());
    loop {
        let (number, descriptors) = match receive(socket) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            request => request?,
        };
        match (number, &descriptors[..]) {
            (OPEN, [device, file]) if is_fuse(device) => {
                let is_allowed = ids.len() < MAX_FRAMES as usize && is_file_on(file, memory);
                let id = is_allowed.then(|| BackingId::create_raw(device, file).ok()).flatten();
                // Two mounts can give out one number, and the second would not be counted.
                if id.is_some_and(|it| !ids.insert(it)) {
                    return Err(io::ErrorKind::InvalidInput.into());
                }
                send(socket, id.unwrap_or(REFUSED), &[])?;
            }
            (id, [device]) if is_fuse(device) && ids.remove(&id) => close(device.as_fd(), id)?,
            // The mount's last process had it from another run of this service.
            (id, [device]) if is_fuse(device) && close(device.as_fd(), id).is_ok() => {}
            _ => return Err(io::ErrorKind::InvalidInput.into()),
        }
    }
}

fn is_fuse(device: &OwnedFd) -> bool {
    fstat(device).is_ok_and(|it| {
        FileType::from_raw_mode(it.st_mode).is_char_device()
            && it.st_rdev == makedev(FUSE_DEVICE.0, FUSE_DEVICE.1)
    })
}

fn is_file_on(file: &OwnedFd, device: u64) -> bool {
    fstat(file).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_dev == device)
}

fn send(socket: BorrowedFd, number: u32, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    sendmsg(socket, &[IoSlice::new(&number.to_ne_bytes())], &mut control, flags)?;
    Ok(())
}

fn receive(socket: BorrowedFd) -> io::Result<(u32, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let (mut control, mut number) = (RecvAncillaryBuffer::new(&mut space), [0; 4]);
    let received = rustix::io::retry_on_intr(|| {
        recvmsg(socket, &mut [IoSliceMut::new(&mut number)], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    if received.bytes < number.len() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let rights = control.drain().filter_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors),
        _ => None,
    });
    Ok((u32::from_ne_bytes(number), rights.flatten().collect()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use rustix::fs::{Mode, OFlags, openat};
    use rustix::net::socketpair;

    use super::*;

    #[test]
    fn only_a_plain_file_of_its_own_folder_may_be_a_backing() {
        let folder = memory_folder().unwrap();
        let own = openat(&folder, ".", OFlags::TMPFILE | OFlags::RDWR, Mode::RUSR).unwrap();
        let (memory, other) =
            (fstat(&folder).unwrap().st_dev, tempfile::tempfile().unwrap().into());
        assert_eq!([&own, &folder, &other].map(|it| is_file_on(it, memory)), [true, false, false]);
    }

    #[test]
    fn a_request_that_no_mount_makes_ends_the_connection() {
        let [fuse, null] = ["/dev/fuse", "/dev/null"].map(|it| File::open(it).unwrap());
        let (fuse, null) = (fuse.as_fd(), null.as_fd());
        for (number, descriptors) in [(OPEN, &[null, null][..]), (OPEN, &[]), (7, &[fuse])] {
            let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
            let (ours, theirs) = socketpair(family, kind, SocketFlags::CLOEXEC, None).unwrap();
            send(ours.as_fd(), OPEN, &[fuse, null]).unwrap();
            send(ours.as_fd(), number, descriptors).unwrap();
            assert_eq!(serve(theirs.as_fd()).unwrap_err().kind(), io::ErrorKind::InvalidInput);
            assert_eq!(receive(ours.as_fd()).unwrap().1.len(), 1, "the folder");
            assert_eq!(receive(ours.as_fd()).unwrap().0, REFUSED);
        }
    }

    #[test]
    fn k7_a_user_has_only_a_few_connections_at_once() {
        let (folder, (socket, _peer)) = (tempfile::tempdir().unwrap(), UnixStream::pair().unwrap());
        let take = || take_place(folder.path(), socket.as_fd());
        let mut held = Vec::from_iter((0..MAX_CONNECTIONS_PER_USER).map(|_| take().unwrap()));
        assert!(take().is_err());
        held.pop();
        assert!(take().is_ok());
    }

    #[test]
    fn k7_the_packages_socket_is_only_for_a_group() {
        let socket = include_str!("../../../../packaging/systemd/rushes-passthrough.socket");
        let service = include_str!("../../../../packaging/systemd/rushes-passthrough@.service");
        assert!(socket.contains("\nSocketMode=0660\n") && socket.contains("\nSocketGroup="));
        assert!(service.contains("\nRuntimeDirectory="));
    }
}
