//! How long `usage` and `find` take on the bench's tree, and what they cost its commits.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rushes_ledger::{FileId, Name};

use super::clients::{Clients, Pace};
use crate::bench::{Report, Samples};

/// The last two are in every folder as far as the hub can tell, so it reads every name.
const PATTERNS: [(&str, &str); 3] = [
    ("one_shot", "sh0420_*"),
    ("a_frame_of_each_shot", "*.0000777.exr"),
    ("no_name", "*98765432*"),
];

pub async fn measure(clients: &Clients, rate: u32, time: Duration) -> Result<Report> {
    let (hub, mut report) = (clients.hub(), Report::default());
    let (position, shots) = (hub.catch_up().await?, clients.full_shots());
    let files = hub.usage(FileId::ROOT, position).await?.usage.files;
    ensure!(files == clients.files_saved(), "usage counts {files} files");

    let alone = clients.clone().commit(Pace::PerSecond(rate), time).await?;
    report.add_latencies("commit_with_no_search", &alone.latencies);
    let commits = tokio::spawn(clients.clone().commit(Pace::PerSecond(rate), time));
    let (mut usage, mut finds) = (Samples::default(), PATTERNS.map(|_| Samples::default()));
    while !commits.is_finished() {
        let mut counts = Vec::new();
        for ((_, pattern), times) in PATTERNS.iter().zip(&mut finds) {
            let began = Instant::now();
            hub.usage(FileId::ROOT, position).await?;
            usage.push(began.elapsed());
            let began = Instant::now();
            let found =
                hub.find((FileId::ROOT, &Name::new(*pattern)?), position, usize::MAX).await?;
            times.push(began.elapsed());
            counts.push(found.len());
        }
        ensure!(counts[1] >= shots && counts[2] == 0, "searches of {shots} shots found {counts:?}");
    }
    report.add_latencies("usage", &usage);
    for ((name, _), times) in PATTERNS.iter().zip(&finds) {
        report.add_latencies(&format!("find_{name}"), times);
    }
    report.add_latencies("commit", &commits.await??.latencies);
    Ok(report)
}
