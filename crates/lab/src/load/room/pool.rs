//! A program that reads frames on several threads, as review players and render nodes do.

use std::fs::File;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use memmap2::MmapMut;

use super::Room;
use super::person::{Visit, wait_until};
use crate::parallel;

#[derive(Clone, Copy, Debug)]
pub struct Pool {
    /// Each takes the next frame that none has taken.
    pub threads: usize,
    pub read_bytes: u64,
    /// Without it, the pool reads flat out.
    pub playback: Option<Playback>,
}

/// The playhead sets off when the first frame is in, and the threads keep a cache full ahead of it.
#[derive(Clone, Copy, Debug)]
pub struct Playback {
    pub period: Duration,
    pub cached: Duration,
}

impl Pool {
    /// Returns when each frame was in.
    pub fn read(self, room: &Room, project: &Path, visits: &[Visit]) -> Result<Vec<Instant>> {
        let set_off = OnceLock::<Instant>::new();
        let steps = Vec::from_iter((0..).zip(visits));
        parallel::on_threads(self.threads, &steps, |&(step, visit)| {
            let wanted_after =
                self.playback.and_then(|it| (it.period * step).checked_sub(it.cached));
            if let Some(time) = wanted_after.filter(|_| step > 0) {
                wait_until(*set_off.wait() + time);
            }
            let span = room.shots[visit.shot].wanted(project, visit.frame);
            let read = || {
                let mut buffer = MmapMut::map_anon(self.read_bytes as usize)?;
                span.read(&File::open(&span.path)?, &mut buffer, |_| ())
            };
            let outcome = read().with_context(|| format!("reading {}", span.path.display()));
            if step == 0 {
                set_off.get_or_init(Instant::now);
            }
            outcome.map(|()| Instant::now())
        })
    }
}
