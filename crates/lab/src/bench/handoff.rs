//! `bench handoff`: how soon a colleague can read a fresh render.

use anyhow::{Result, bail};

use super::Report;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_arguments: Arguments, _seed: u64) -> Result<Report> {
    bail!("this benchmark is not written yet")
}
