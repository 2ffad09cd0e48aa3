//! Has the drive forget the bases of processes that have ended, or each `grep` would leave its own.

use std::time::Duration;

use rushes_drive::Pruning;
use rushes_workstation::Workstation;
use tokio::time::sleep;

use crate::process::has_ended;

/// Past the busiest moments of a start.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_secs(60 * 60);
const PAUSE_BETWEEN_STEPS: Duration = Duration::from_millis(10);

pub(crate) async fn run(workstation: Workstation) -> Result<(), tokio::task::JoinError> {
    sleep(FIRST_PAUSE).await;
    loop {
        let mut pruning = Pruning::default();
        while !pruning.is_over() {
            let stepping = workstation.clone();
            let step = move || {
                stepping.with_drive(|drive, now| drive.judge_mut().prune_bases(now, &mut pruning));
                pruning.ask(has_ended);
                pruning
            };
            pruning = tokio::task::spawn_blocking(step).await?;
            // On a slow or full disk, the rows that it changes must not pile up in memory.
            sleep(PAUSE_BETWEEN_STEPS).await;
            let _ = workstation.durable().await;
        }
        sleep(INTERVAL).await;
    }
}
