//! The machines that fail, for good, when a room is at its busiest.

use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::load::room::Room;
use crate::parallel::{self, sleep_until};
use crate::{Lab, Node};

type Fault = fn(&Lab, &[Node]) -> Result<()>;

pub struct Losses(Vec<Loss>);

struct Loss {
    desk: usize,
    after: Duration,
    fault: Fault,
}

impl Losses {
    /// The first desk is spared, so that someone is left to measure.
    pub fn draw(room: &Room, machines: usize, count: usize) -> Result<Losses> {
        ensure!(count < machines, "--lose must be under {machines}, the size of this office");
        let mut random = StdRng::seed_from_u64(room.brief.seed);
        let mut faults: [Fault; 3] = [Lab::kill, Lab::pause, Lab::cut];
        faults.rotate_left(random.random_range(0..3));
        let desks = rand::seq::index::sample(&mut random, machines - 1, count);
        let losses = desks.into_iter().zip(faults.into_iter().cycle()).map(|(desk, fault)| Loss {
            desk: desk + 1,
            after: random.random_range(room.peak()),
            fault,
        });
        Ok(Losses(losses.collect()))
    }

    pub fn includes(&self, desk: usize) -> bool {
        self.0.iter().any(|loss| loss.desk == desk)
    }

    pub fn strike(&self, lab: &Lab, desks: &[Node], start: Timestamp) -> Result<()> {
        parallel::at_once(&self.0, |&Loss { desk, after, fault }| {
            sleep_until(start + after);
            fault(lab, &desks[desk..=desk])
        })
        .map(drop)
    }

    /// Kills them all, which frees any program that is stuck in their mounts.
    pub fn end(&self, lab: &Lab, desks: &[Node]) -> Result<()> {
        lab.kill(&self.0.iter().map(|loss| &desks[loss.desk]).collect::<Vec<_>>())
    }
}
