//! What clients sent and got during one episode, and what the drive held afterwards.
//!
//! Contents are known by their hashes, and every save has a different one. Times are seconds since
//! the episode began, on this machine's one clock.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use serde::Serialize;

use super::saboteur;
use crate::load::SaveStyle;

pub type Digest = String;

pub fn digest(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).to_hex()[..24].to_owned()
}

#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// A node's name; each workstation has one artist, whose reads and saves never overlap.
    pub node: String,
    pub began: f64,
    pub ended: f64,
    pub what: What,
}

#[derive(Clone, Debug, Serialize)]
pub enum What {
    /// `base` is what this program last read or saved at that name. An error means that the save
    /// may or may not have happened.
    Save {
        file: String,
        content: Digest,
        base: Option<Digest>,
        style: SaveStyle,
        errno: Option<i32>,
    },
    Read {
        file: String,
        result: Result<Digest, i32>,
    },
    /// The viewer read on and on, from its first byte until an error or the episode's end.
    Stream {
        has_frames: bool,
        errno: Option<i32>,
    },
    /// From when it struck until it was undone.
    Fault {
        kind: saboteur::Kind,
        struck: Struck,
    },
    /// `rushes sync` succeeded: every earlier save from this workstation has reached the hub.
    Synced,
    /// Granted, and promised until `until`.
    Reserve {
        scope: String,
        until: f64,
    },
    /// Asked for, whether or not it was confirmed.
    Release {
        scope: String,
    },
    /// The disk lost what was written to it after `since`.
    DiskLoss {
        since: f64,
    },
    /// Only for whoever reads the record.
    Note(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Struck {
    Hub,
    Store,
    /// One, or all those behind an uplink.
    Workstations(Vec<String>),
}

/// One item of a file's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Version {
    pub kind: Kind,
    pub workstation: String,
    /// `None` for a deletion.
    pub content: Option<Result<Digest, String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Saved,
    Restored,
    Chosen,
    Deleted,
    Side,
    Unfinished,
}

impl Version {
    pub fn took_effect(&self) -> bool {
        !matches!(self.kind, Kind::Side | Kind::Unfinished)
    }

    pub fn holds(&self, content: &Digest) -> bool {
        matches!(&self.content, Some(Ok(held)) if held == content)
    }
}

/// Each file's history, oldest first, temporary and trashed files included.
pub type Histories = BTreeMap<String, Vec<Version>>;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub events: Vec<Event>,
    pub histories: Histories,
    /// What each workstation read from each shared file, once all had caught up.
    pub final_reads: BTreeMap<String, BTreeMap<String, Result<Digest, String>>>,
}

pub struct Recorder {
    began: Instant,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    pub fn start() -> Recorder {
        Recorder { began: Instant::now(), events: Mutex::default() }
    }

    pub fn now(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    pub fn record(&self, node: &str, began: f64, what: What) {
        self.events.lock().push(Event { node: node.to_owned(), began, ended: self.now(), what });
    }

    pub fn note(&self, node: &str, text: impl Into<String>) {
        self.record(node, self.now(), What::Note(text.into()));
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.lock().clone()
    }
}
