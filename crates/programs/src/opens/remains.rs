//! How much of its file one open has written over unread.

use serde::{Deserialize, Serialize};

use super::ranges::Ranges;
use crate::Reach;

/// What a writer has left of the bytes that it opened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Remains {
    bytes: u64,
    /// Those that it has read, written over or cut off.
    met: Ranges,
    /// How many of them had gone before it read them.
    lost_unread: u64,
    /// How many of those have been reported.
    reported: u64,
    is_appender: bool,
    /// It has called `read`, as opposed to touching a mapped page.
    has_read: bool,
    /// It has made SQLite's first read, of a file that is a whole number of pages. A new or
    /// encrypted database has no header to be known by.
    pub may_be_sqlites: bool,
    /// The drive has heard that most are lost.
    is_over: bool,
}

impl Remains {
    pub fn new(bytes: u64, is_appender: bool) -> Self {
        Self { bytes, is_appender, ..Self::default() }
    }

    pub fn note_read(&mut self, offset: u64, len: u64) {
        self.has_read = true;
        self.met.add(offset..offset.saturating_add(len).min(self.bytes));
    }

    /// Returns what [`crate::Judge::guard_change`] must be told before the drive hears of the change.
    pub fn note_overwrite(&mut self, overwrite: Overwrite) -> Option<Reach> {
        self.lost_unread += match overwrite {
            _ if self.is_over => return None,
            Overwrite::Written { offset, len } | Overwrite::Stored { offset, len } => {
                self.meet(offset, len)
            }
            Overwrite::CutTo(bytes) if bytes < self.bytes => self.meet(bytes, u64::MAX),
            Overwrite::CutTo(_) => return None,
        };
        let is_blind_store = matches!(overwrite, Overwrite::Stored { .. }) && !self.has_read;
        self.is_over = is_blind_store || self.lost_unread > self.bytes / 2 || self.bytes == 0;
        match self.is_over {
            true => Some(Reach::Whole),
            false => std::mem::take(&mut self.is_appender).then_some(Reach::Part),
        }
    }

    /// What [`crate::Judge::note_lost_unread`] has yet to be told.
    pub fn take_lost(&mut self) -> Option<LostUnread> {
        let bytes = self.lost_unread - std::mem::replace(&mut self.reported, self.lost_unread);
        (bytes > 0).then_some(LostUnread { bytes, file_bytes: self.bytes })
    }

    /// Returns how many of those bytes it had not met before.
    fn meet(&mut self, offset: u64, len: u64) -> u64 {
        let before = self.met.bytes();
        self.met.add_anyway(offset..offset.saturating_add(len).min(self.bytes));
        self.met.bytes().saturating_sub(before)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostUnread {
    pub bytes: u64,
    pub file_bytes: u64,
}

/// What is about to be done to a writer's bytes.
pub enum Overwrite {
    Written {
        offset: u64,
        len: u64,
    },
    /// Through a mapping, by whole pages.
    Stored {
        offset: u64,
        len: u64,
    },
    CutTo(u64),
}
