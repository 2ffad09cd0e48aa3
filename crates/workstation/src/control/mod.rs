//! The control socket, through which commands reach a running workstation.
//!
//! A connection carries one [`Request`], then [`Progress`] or a part any number of times, then the result.
//! Closing it cancels the wait, but not what the command has already set going.

mod client;
mod protocol;
pub mod reports;
pub(crate) mod server;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

pub use client::{Gone, call, follow};
pub use protocol::{Choice, Command, Holding, Naming, Progress, Request, RestorePoint, Snapshot};

/// Every file and folder of a mount answers this attribute with the socket's path.
pub const SOCKET_XATTR: &str = "user.rushes.socket";
/// And this one with its id. Folders that have merged have one id, and two inode numbers.
pub const ID_XATTR: &str = "user.rushes.id";

/// In the data folder.
pub const SOCKET_NAME: &str = "control";

/// A socket address holds about 100 bytes and a data folder's path may be longer, so sockets are
/// named through a descriptor of their folder.
struct ShortPath {
    path: PathBuf,
    _folder: File,
}

impl ShortPath {
    fn to(socket: &Path) -> io::Result<Self> {
        let folder = File::open(socket.parent().unwrap_or(socket))?;
        let name = socket.file_name().unwrap_or_default();
        let path = Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(name);
        Ok(Self { path, _folder: folder })
    }
}
