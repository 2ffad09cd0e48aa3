//! `rushes admin audit`.

use anyhow::{Context, Result};
use rushes_ledger::{Answer, Query};
use serde_json::json;

use super::output::Output;
use crate::session::Session;

/// One run is held in memory; `--after` reaches the rest.
const MAX_RECORDS: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct Audit {
    /// Start after the record with this number [default: show the latest]
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    /// How many records to show
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=MAX_RECORDS))]
    limit: u64,
}

impl Audit {
    pub async fn run(self, session: &Session, output: Output) -> Result<()> {
        let mut after = match self.after {
            Some(after) => after,
            None => session.hub.totals().await?.last_audit.saturating_sub(self.limit),
        };
        let mut records = Vec::new();
        while records.len() < self.limit as usize
            && let Answer::Audit(page) =
                session.query(Query::Audit { after }).await.context("cannot read the audit log")?
            && let Some(last) = page.last()
        {
            after = last.number;
            records.extend(page);
        }
        let rows = records.into_iter().take(self.limit as usize).map(|record| {
            json!({
                "number": record.number,
                "time": record.time.to_string(),
                "user": record.by.user,
                "machine": record.by.workstation,
                "action": record.action,
                "detail": record.detail,
            })
        });
        output.table(&["number", "time", "user", "machine", "action", "detail"], rows)
    }
}
