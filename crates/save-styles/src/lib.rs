//! The ways in which real programs replace a file, each as a list of steps.
//!
//! [`SaveStyle::save`] carries them out on a real file system. The simulator and the drive's tests
//! do so with their own calls.

mod system_calls;

use serde::{Deserialize, Serialize};

pub use system_calls::{beside, close, if_present};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveStyle {
    InPlace,
    /// As `cp` and shells do.
    Truncate,
    /// As rsync does.
    RenameOver,
    /// As vim does.
    RenameAwayAndCreate,
    /// As Blender does. Its backup stays.
    RenameAwayAndOnto,
    /// As tar does.
    UnlinkAndCreate,
}

/// A step that moves or deletes a file is passed over if there is no such file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Opens or creates the file, writes and closes it.
    Write {
        truncate: bool,
    },
    /// The same for a temporary file beside it, which starts empty.
    WriteTemporary,
    /// Renames the temporary file to the file's name.
    RenameOnto,
    /// Renames the file to a backup, whose name has this suffix.
    RenameAway(&'static str),
    RemoveBackup(&'static str),
    Unlink,
}

impl SaveStyle {
    pub const ALL: [Self; 6] = [
        Self::InPlace,
        Self::Truncate,
        Self::RenameOver,
        Self::RenameAwayAndCreate,
        Self::RenameAwayAndOnto,
        Self::UnlinkAndCreate,
    ];

    pub fn steps(self) -> &'static [Step] {
        use Step::*;
        const REWRITE: Step = Write { truncate: true };
        match self {
            Self::InPlace => &[Write { truncate: false }],
            Self::Truncate => &[REWRITE],
            Self::RenameOver => &[WriteTemporary, RenameOnto],
            Self::RenameAwayAndCreate => &[RenameAway("~"), REWRITE, RemoveBackup("~")],
            Self::RenameAwayAndOnto => &[WriteTemporary, RenameAway("1"), RenameOnto],
            Self::UnlinkAndCreate => &[Unlink, REWRITE],
        }
    }

    /// What the temporary file's name usually has before and after the file's.
    pub fn temporary_affixes(self) -> (&'static str, &'static str) {
        if self == Self::RenameAwayAndOnto { ("", "@") } else { (".", ".tmp") }
    }

    pub fn vacates_the_name(self) -> bool {
        self.steps().iter().any(|step| matches!(step, Step::RenameAway(_) | Step::Unlink))
    }
}
