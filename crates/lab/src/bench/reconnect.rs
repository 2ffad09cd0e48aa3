//! `bench reconnect`: many workstations replay their queues when the hub returns.

use anyhow::{Result, bail};

use super::Report;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_arguments: Arguments, _seed: u64) -> Result<Report> {
    bail!("this benchmark is not written yet")
}
