//! Why a call did not go through.

use std::time::Duration;

use rushes_ledger::{FileId, NameError, OpId};

use crate::DraftId;

/// The call changed nothing that a program can see.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("{0}")]
    Refused(Refusal),
    /// Wait until [`crate::Drive::is_met`], then make the same call again.
    #[error("waiting for the hub")]
    Need(Need),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The drive has asked for it with a [`crate::Task::List`].
    Listing(FileId),
    /// The hub's word on a lock or a lock file.
    Decision(OpId),
    /// The hub's word on a folder's move to another project.
    Crossing { op: OpId, until: Duration },
    /// The office's word on a lock.
    Colleagues { attempt: u64, until: Duration },
    /// Only time, in which other calls can have the drive.
    Pause { until: Duration },
    /// A colleague's answer to this [`crate::Task::AskDesk`].
    Desk(u64),
    /// A writer's `close` has returned, and its release is probably on its way.
    Release { draft: DraftId, until: Duration },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    pub errno: Errno,
    pub reason: std::borrow::Cow<'static, str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Errno {
    NotFound = libc::ENOENT,
    Exists = libc::EEXIST,
    NotFolder = libc::ENOTDIR,
    IsFolder = libc::EISDIR,
    NotEmpty = libc::ENOTEMPTY,
    Invalid = libc::EINVAL,
    /// A folder's move between a case-sensitive project and another.
    CrossesCase = libc::EXDEV,
    NameTooLong = libc::ENAMETOOLONG,
    /// Extended attributes past their limit.
    NoSpace = libc::ENOSPC,
    OverQuota = libc::EDQUOT,
    /// An open conflict, or someone else's reservation.
    Busy = libc::EBUSY,
    /// No right to write in the project, or a conflict's side or an old version.
    Forbidden = libc::EACCES,
    /// Another machine holds the lock.
    Locked = libc::EAGAIN,
    /// Its holder is waiting for one of the caller's.
    Deadlock = libc::EDEADLK,
    /// A lock on a version that has been superseded.
    Stale = libc::ESTALE,
    /// Offline, and the folder was never visited.
    Offline = libc::EIO,
}

impl Errno {
    pub fn code(self) -> i32 {
        self as i32
    }

    pub(crate) fn because(self, reason: impl Into<std::borrow::Cow<'static, str>>) -> Stop {
        Stop::Refused(Refusal { errno: self, reason: reason.into() })
    }
}

impl From<Need> for Stop {
    fn from(need: Need) -> Self {
        Self::Need(need)
    }
}

impl From<NameError> for Stop {
    fn from(error: NameError) -> Self {
        let errno = match error {
            NameError::TooLong => Errno::NameTooLong,
            NameError::Invalid => Errno::Invalid,
        };
        errno.because(error.to_string())
    }
}
