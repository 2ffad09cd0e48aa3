//! When each fault struck and each read failed, which the audit's records do not say.
//!
//! Times are seconds on this machine's monotonic clock, which the recorders read too.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::saboteur;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub node: String,
    pub began: f64,
    pub ended: f64,
    pub what: What,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum What {
    FailedRead {
        errno: i32,
        reading: Reading,
    },
    /// The viewer read on until the episode's end.
    PlayedOut,
    ReadWarmed,
    /// From when it struck until it was undone. The event's node may be an office, or DNS.
    Fault(saboteur::Kind),
}

/// What a read was part of, which decides what it was promised.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reading {
    /// A recorder's. It may have met a save by one of these that the store did not have yet.
    Once { unarchived_by: Vec<String>, had_bytes: bool },
    /// The same, through a handle that was opened earlier.
    Held { since: f64, unarchived_by: Vec<String>, had_bytes: bool },
    /// The viewer's, which had read on and on since its first byte.
    Stream { since: f64, was_opening_frame: bool },
    /// Of warmed footage, which this neighbour has pinned.
    Warmed { holder: String },
}

#[derive(Default)]
pub struct Timeline(Mutex<Vec<Event>>);

impl Timeline {
    pub fn record(&self, node: &str, began: f64, what: What) {
        self.0.lock().push(Event { node: node.to_owned(), began, ended: now(), what });
    }

    pub fn events(&self) -> Vec<Event> {
        self.0.lock().clone()
    }
}

#[allow(unsafe_code)]
pub fn now() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`, and cannot fail for this clock.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
