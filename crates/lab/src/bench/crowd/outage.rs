//! Something that the crowd depends on goes away in mid-read. No reader may fail for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::bench::footage::ROOM;
use crate::studio::s3::{AT_ONCE, Proxy, Treatment};
use crate::units::Rate;
use crate::{Lab, Node, Role};

/// The store that every office uses while it serves.
const FIRST_STORE: [&str; 1] = ["store-1"];
/// A full switch passes this share of a port's rate.
const CONGESTED_SHARE: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Outage {
    Restart,
    Uplink,
    Throttle,
    StoreLost,
    StoreFrozen,
    Cables,
    Starved,
    Congested,
}

/// What an outage can strike.
pub struct Targets<'a> {
    pub lab: &'a Lab,
    pub readers: &'a [Node],
    pub bucket: Option<&'a Proxy>,
    pub lan: Rate,
    /// Counts the reads of blocks that a throttling bucket turns away.
    pub refused_reads: Arc<AtomicU64>,
}

impl Outage {
    pub fn needs_second_store(self) -> bool {
        matches!(self, Self::StoreLost | Self::StoreFrozen)
    }

    /// Returns how long it lasted, unless it lasts until [`Self::recover`].
    pub fn strike(self, targets: &Targets, length: Duration) -> Result<Option<Duration>> {
        let Targets { lab, readers, .. } = *targets;
        let quarter = &readers[..readers.len().div_ceil(4)];
        let (began, wait) = (Instant::now(), |()| thread::sleep(length));
        match self {
            Self::StoreLost => return lab.cut(&FIRST_STORE).map(|()| None),
            Self::StoreFrozen => return lab.pause(&FIRST_STORE).map(|()| None),
            Self::Restart => {
                let stores = lab.state()?.with_role(Role::Store).cloned().collect::<Vec<_>>();
                lab.kill(&stores).and_then(|()| lab.start(&stores))?
            }
            Self::Uplink => lab.cut(&[ROOM]).map(wait).and_then(|()| lab.heal(&[ROOM]))?,
            Self::Cables => lab.cut(quarter).map(wait).and_then(|()| lab.heal(quarter))?,
            Self::Starved => lab.pause(quarter).map(wait).and_then(|()| lab.resume(quarter))?,
            Self::Congested => {
                let bits_per_second = targets.lan.bits_per_second / CONGESTED_SHARE;
                lab.limit_ports(quarter, Some(Rate { bits_per_second })).map(wait)?;
                lab.limit_ports(quarter, None)?;
            }
            Self::Throttle => {
                let bucket = targets.bucket.context("this lab has no S3 bucket")?;
                let refused_reads = targets.refused_reads.clone();
                bucket.set(move |request| {
                    let is_read = request.starts_with("GET /footage/v1/blocks/");
                    refused_reads.fetch_add(is_read.into(), Ordering::Relaxed);
                    Treatment::Throttle
                });
                wait(());
                bucket.set(|_| AT_ONCE);
            }
        }
        Ok(Some(began.elapsed()))
    }

    /// Returns once the next round would meet the same studio as this one did.
    pub fn recover(self, lab: &Lab) -> Result<()> {
        /// An office goes back to its first store a few seconds after that serves again.
        const MOVING_BACK: Duration = Duration::from_secs(6);
        if self.needs_second_store() {
            lab.heal(&FIRST_STORE).and_then(|()| lab.resume(&FIRST_STORE))?;
            thread::sleep(MOVING_BACK);
        }
        lab.wait_for_offices()
    }
}
