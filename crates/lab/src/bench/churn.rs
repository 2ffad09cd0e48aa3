//! `bench churn`: reads, saves and repair while machines keep leaving.

use anyhow::{Result, bail};

use super::Report;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_arguments: Arguments, _seed: u64) -> Result<Report> {
    bail!("this benchmark is not written yet")
}
