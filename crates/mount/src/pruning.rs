//! Has the drive forget the bases of processes that have ended, or each `grep` would leave its own.

use std::time::Duration;

use rushes_drive::Pruning;
use rushes_workstation::Workstation;
use tokio::time::{Instant, sleep};

use crate::process::has_ended;

/// Past the busiest moments of a start.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_secs(60 * 60);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const PAUSE_BETWEEN_STEPS: Duration = Duration::from_millis(10);

pub(crate) async fn run(workstation: Workstation) -> Result<(), tokio::task::JoinError> {
    let mut due = Instant::now() + FIRST_PAUSE;
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_due = Instant::now() >= due;
        let urgent = || workstation.with_drive(|drive, _| drive.judge().urgent_pruning());
        let Some(mut pruning) = is_due.then(Pruning::default).or_else(urgent) else { continue };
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
        if is_due {
            due = Instant::now() + INTERVAL;
        }
    }
}
