//! Why one attempt at a request did not go through.

use std::io;

use fuser::Errno;
use rushes_drive::{Need, Stop};
use rushes_ledger::NameError;

pub(crate) type Result<T, E = Errno> = std::result::Result<T, E>;

pub(crate) enum Failure {
    /// The program gets this.
    Errno(Errno),
    /// Try again once this is met.
    Need(Need),
}

impl From<Stop> for Failure {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::Refused(refusal) => Self::Errno(Errno::from_i32(refusal.errno.code())),
            Stop::Need(need) => Self::Need(need),
        }
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<NameError> for Failure {
    fn from(error: NameError) -> Self {
        Stop::from(error).into()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Errno(disk_errno(error))
    }
}

/// A program can act on a lack of room or descriptors. Any other fault of the staging disk is the drive's own,
/// and its errno would mislead.
pub(crate) fn disk_errno(error: io::Error) -> Errno {
    match error.raw_os_error() {
        Some(code @ (libc::ENOSPC | libc::EDQUOT | libc::EFBIG | libc::EMFILE | libc::ENFILE)) => {
            Errno::from_i32(code)
        }
        _ => {
            tracing::error!("cannot use the staged bytes of a file: {error}; check the disk");
            Errno::EIO
        }
    }
}

/// Turns "no such file" into `None`.
pub(crate) fn found<T>(result: Result<T, Stop>) -> Result<Option<T>, Stop> {
    match result {
        Err(Stop::Refused(refusal)) if refusal.errno == rushes_drive::Errno::NotFound => Ok(None),
        other => other.map(Some),
    }
}
