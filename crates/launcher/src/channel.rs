//! What a launcher and its worker say. A launcher outlasts many builds, so none of this may change.
//!
//! The worker has [`MARK`] in its environment, and a packet socket for its standard input. A message
//! is one byte, and may carry the device and the record, in that order.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};

use crate::Kept;

pub(crate) const MARK: &str = "RUSHES_LAUNCHED";

/// From either side: these are to be kept in place of any others. With no descriptors, nothing is.
/// It is the launcher's only message.
pub(crate) const KEEP: u8 = b'K';
/// The worker is answering the kernel.
pub(crate) const SERVING: u8 = b'S';
/// The worker is about to end, because it was asked to make way for another.
pub(crate) const LEAVING: u8 = b'L';

pub(crate) fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

pub(crate) fn send(socket: impl AsFd, word: u8, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut room);
    if !descriptors.is_empty() {
        assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)), "there are two");
    }
    let word = [word];
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(&word)], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// `None` once the other side has gone.
pub(crate) fn receive(socket: impl AsFd) -> io::Result<Option<(u8, Option<Kept>)>> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let (mut control, mut word) = (RecvAncillaryBuffer::new(&mut room), [0]);
    let received = retry_on_intr(|| {
        recvmsg(&socket, &mut [IoSliceMut::new(&mut word)], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let kept = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => {
            Some(Kept { device: descriptors.next()?, record: descriptors.next()? })
        }
        _ => None,
    });
    Ok((received.bytes > 0).then_some((word[0], kept)))
}
