//! A node that keeps losing its processor for a moment, as on a busy virtual machine.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;

use crate::Node;

const MEAN_FREEZE: Duration = Duration::from_millis(15);
/// So it is frozen for a fifth of the time.
const MEAN_RUN: Duration = Duration::from_millis(60);

/// Until `done`, or until the node's process ends.
pub fn suffer(node: &Node, seed: u64, done: &AtomicBool) -> Result<()> {
    let process = node.worker().or_else(|| node.process()).context("the node is not running")?;
    let mut random = StdRng::seed_from_u64(seed);
    while !done.load(Relaxed) {
        for (signal, mean) in [(Signal::STOP, MEAN_FREEZE), (Signal::CONT, MEAN_RUN)] {
            process.signal(signal)?;
            sleep(mean.mul_f64(-random.random_range(f64::EPSILON..1.0).ln()));
        }
    }
    Ok(())
}
