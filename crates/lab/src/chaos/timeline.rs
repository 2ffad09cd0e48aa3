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
    /// The recorder's call with this id gave EIO.
    FailedRead(String),
    /// The viewer read on and on, from its first byte until an error or the episode's end.
    Stream { has_frames: bool, errno: Option<i32> },
    /// From when it struck until it was undone.
    Fault { kind: saboteur::Kind, struck: Struck },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Struck {
    Hub,
    Store,
    /// One, or all those behind an uplink.
    Workstations(Vec<String>),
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
