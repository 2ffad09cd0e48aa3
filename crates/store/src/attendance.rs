//! When each machine was last heard, on any of its connections. One that waits for a block pings
//! many times a second, so silence shows that it has gone long before TCP gives up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rushes_format::MachineId;
use tokio::time::{Instant, sleep, sleep_until};

const MAX_SILENCE: Duration = Duration::from_secs(1);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// It has an entry for each enrolled machine at most.
#[derive(Default)]
pub struct Attendance(Mutex<HashMap<MachineId, Attendee>>);

#[derive(Clone)]
pub struct Attendee(Arc<Mutex<Instant>>);

impl Attendance {
    pub fn handle_heard(&self, machine: MachineId) -> Attendee {
        let (mut machines, now) = (self.0.lock(), Instant::now());
        let attendee = machines.entry(machine).or_insert_with(|| Attendee(Arc::new(now.into())));
        *attendee.0.lock() = now;
        attendee.clone()
    }
}

impl Attendee {
    pub async fn present(&self) {
        while self.due_at() <= Instant::now() {
            sleep(REVIEW_INTERVAL).await;
        }
    }

    pub async fn absent(&self) {
        while self.due_at() > Instant::now() {
            sleep_until(self.due_at()).await;
        }
    }

    fn due_at(&self) -> Instant {
        *self.0.lock() + MAX_SILENCE
    }
}
