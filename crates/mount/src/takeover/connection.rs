//! Makes a session of a connection that another process began.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use fuser::{Config, Filesystem, InitFlags, Session};

use super::Terms;

const INIT: u32 = 26;
/// Its header has ten words, and its body sixteen.
const INIT_WORDS: usize = 26;
const FIRST_BODY_WORD: usize = 10;

/// fuser insists on a handshake. It is sent the kernel's offer again, over a socket whose number is
/// then given to the device. Its answer is dropped, as the first one holds until the unmount.
pub(crate) fn resume<F: Filesystem>(
    requests: F,
    device: &OwnedFd,
    terms: &Terms,
    config: Config,
) -> io::Result<Session<F>> {
    let (ours, fusers) = UnixDatagram::pair()?;
    ours.send(&init(terms))?;
    let number = fusers.as_raw_fd();
    let session = Session::from_fd(requests, fusers.into(), config.acl, config)?;
    // SAFETY: the session owns that descriptor, and no thread is using it yet.
    #[allow(unsafe_code)]
    nix::Error::result(unsafe { libc::dup3(device.as_raw_fd(), number, libc::O_CLOEXEC) })?;
    Ok(session)
}

fn init(terms: &Terms) -> Vec<u8> {
    let flags = terms.offered | InitFlags::FUSE_INIT_EXT.bits();
    let (mut words, (major, minor)) = ([0; INIT_WORDS], terms.protocol);
    let (len, id, max_read_ahead) = (size_of_val(&words) as u32, 1, 128 << 10);
    words[..3].copy_from_slice(&[len, INIT, id]);
    let body = [major, minor, max_read_ahead, flags as u32, (flags >> 32) as u32];
    words[FIRST_BODY_WORD..][..body.len()].copy_from_slice(&body);
    words.map(u32::to_ne_bytes).concat()
}
