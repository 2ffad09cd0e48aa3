//! The agreed moment from which readers on separate machines count their time.

use std::time::Instant;

use anyhow::{Context, Result};
use jiff::Timestamp;

use crate::parallel::sleep_until;

#[derive(clap::Args)]
pub struct Start {
    /// Wait for this moment and count from it: Unix seconds, or as 2027-01-04T09:00:00Z
    #[arg(long, value_parser = parse_moment, value_name = "TIME")]
    start_at: Option<Timestamp>,
}

pub fn parse_moment(text: &str) -> Result<Timestamp, jiff::Error> {
    match text.parse::<f64>() {
        Ok(seconds) => Timestamp::from_microsecond((seconds * 1e6) as i64),
        Err(_) => text.parse(),
    }
}

impl Start {
    /// Returns the moment, once it has come. A reader that starts late is charged for it, or a
    /// crowd could seem faster than it was.
    pub fn wait(&self) -> Result<Instant> {
        let Some(moment) = self.start_at else { return Ok(Instant::now()) };
        sleep_until(moment);
        let late = moment.duration_until(Timestamp::now()).try_into().unwrap_or_default();
        Instant::now().checked_sub(late).context("--start-at is long past")
    }
}
