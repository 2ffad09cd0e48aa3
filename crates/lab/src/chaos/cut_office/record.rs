//! What the programs and the faults of one episode did, and when. Times are [`now`](super::super::timeline::now)'s.

use serde::Serialize;

/// Each kind of lock has two bins that are edited, and two that are only viewed.
const BINS_OF_A_KIND: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Lock {
    File,
    Folder,
    Flock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Bin {
    pub lock: Lock,
    pub is_edited: bool,
    /// It is used only in the depth of a cut, by one desk after another.
    pub is_for_cuts: bool,
}

impl Bin {
    pub fn all() -> Vec<Self> {
        let of_kind = |lock| {
            (0..BINS_OF_A_KIND).map(move |it| Self {
                lock,
                is_edited: it % 2 == 1,
                is_for_cuts: it >= 2,
            })
        };
        [Lock::File, Lock::Folder, Lock::Flock].into_iter().flat_map(of_kind).collect()
    }

    fn stem(self) -> String {
        let used = if self.is_edited { "edited" } else { "viewed" };
        format!("{:?}-{used}{}", self.lock, if self.is_for_cuts { "-in-cuts" } else { "" })
    }

    pub fn file(self) -> String {
        format!("{}.avb", self.stem())
    }

    pub fn lock_name(self) -> String {
        format!("{}.lock", self.stem())
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Span {
    pub began: f64,
    pub ended: f64,
}

#[derive(Default, Serialize)]
pub struct Record {
    pub turns: Vec<Turn>,
    pub refusals: u64,
    /// Those that nothing can excuse, in words.
    pub wrong_answers: Vec<String>,
    pub saves: Vec<Save>,
    pub reads: Vec<Read>,
    /// While the whole office was cut off, from after that struck until before it was healed.
    pub cuts: Vec<Span>,
    pub partings: Vec<Parting>,
    pub faults: Vec<(String, Span)>,
    pub endings: Vec<Ending>,
}

/// One holding of a bin's lock.
#[derive(Clone, Debug, Serialize)]
pub struct Turn {
    pub desk: String,
    pub bin: Bin,
    pub asked: f64,
    /// From after the grant until before the release.
    pub held: Span,
    /// The lines that the bin had.
    pub seen: Option<Vec<String>>,
    /// The line that it added, once that was saved.
    pub added: Option<String>,
    /// Of a call that it made as the holder.
    pub error: Option<String>,
}

/// Of the take that each desk saves again and again.
#[derive(Clone, Debug, Serialize)]
pub struct Save {
    pub desk: String,
    pub number: u64,
    pub span: Span,
}

#[derive(Clone, Debug, Serialize)]
pub struct Read {
    pub desk: String,
    pub author: String,
    /// Or else at its ordinary path.
    pub is_at_desk: bool,
    pub span: Span,
    /// The save's number, or an errno.
    pub found: Result<u64, i32>,
}

/// These desks could not reach the others, or had yet to meet them again.
#[derive(Clone, Debug, Serialize)]
pub struct Parting {
    pub side: Vec<String>,
    pub span: Span,
}

#[derive(Clone, Debug, Serialize)]
pub struct Ending {
    pub bin: Bin,
    pub current: Vec<String>,
    /// Every version in its history, with the sides of conflicts.
    pub kept: Vec<Vec<String>>,
    pub has_conflict: bool,
    pub is_lock_left: bool,
}
