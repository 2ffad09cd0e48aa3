//! The drive's size, as metrics. Anyone may read those, so they name no project.

use std::time::Duration;

use rushes_format::MachineId;
use rushes_ledger::{self as ledger, Answer, Cursor, FileId, Query};

use super::Service;
use crate::replica::View;

const INTERVAL: Duration = Duration::from_secs(5);

impl Service {
    pub(super) async fn keep_gauges(&self, me: MachineId) {
        loop {
            drop(self.read(&self.replica.local_view(), move |view| set_gauges(view, me)).await);
            tokio::time::sleep(INTERVAL).await;
        }
    }
}

fn set_gauges(view: &View, me: MachineId) {
    let ask = |query| ledger::query(view, &me.into(), &query);
    if let Ok(Answer::Usage(ledger::UsageReport { usage, .. })) = ask(Query::Usage(FileId::ROOT)) {
        let sizes = [usage.current_bytes, usage.history_bytes, usage.trash_bytes];
        for (kind, bytes) in ["current", "history", "trash"].into_iter().zip(sizes) {
            metrics::gauge!("rushes_hub_drive_bytes", "kind" => kind).set(bytes as f64);
        }
    }
    let (mut fullest, mut next) = (0.0, Some(Cursor::default()));
    while let Some(from) = next.take()
        && let Ok(Answer::Subfolders(page)) = ask(Query::Subfolders { folder: FileId::ROOT, from })
    {
        let quotas = page.items.iter().filter_map(|it| it.quota).filter(|it| it.bytes > 0);
        fullest = quotas.map(|it| it.used_bytes as f64 / it.bytes as f64).fold(fullest, f64::max);
        next = page.next;
    }
    metrics::gauge!("rushes_hub_fullest_quota_ratio").set(fullest);
    if let Ok(Answer::Collection(Some(all), _)) = ask(Query::Collection)
        && let Some(ledger::Round { report, .. }) = all.last
    {
        metrics::gauge!("rushes_hub_collector_is_failing").set(u8::from(report.problem.is_some()));
        metrics::gauge!("rushes_hub_lost_blocks").set(report.lost_blocks as f64);
    }
}
