//! One office's uplink, as the store shares it out among that office's machines.

mod schedule;
mod window;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_wire::{Priority, RoundTrip};
use schedule::{Grain, Schedule, Ticket};
use tokio::sync::{Semaphore, mpsc};

/// Blocks read from the bucket and waiting for the link, for each priority. This bounds the store's
/// memory, and hides the bucket's latency.
const MAX_LOADED_BLOCKS: usize = 96;

pub struct Uplink {
    pub down: Direction,
    pub up: Direction,
    loading: [Semaphore; Priority::ALL.len()],
}

pub struct Direction(Mutex<(Schedule, HashMap<Ticket, mpsc::UnboundedSender<u64>>)>);

/// One transfer's place in the schedule. Dropping it gives up its share of the window.
pub struct Turn<'a> {
    direction: &'a Direction,
    ticket: Ticket,
    /// Holds at most one block's pieces.
    grants: mpsc::UnboundedReceiver<u64>,
}

impl Uplink {
    pub fn new(base_delay: Duration) -> Self {
        let direction =
            |grain| Direction(Mutex::new((Schedule::new(grain, base_delay), HashMap::new())));
        Self {
            down: direction(Grain::Pieces),
            up: direction(Grain::Whole),
            loading: Priority::ALL.map(|_| Semaphore::new(MAX_LOADED_BLOCKS)),
        }
    }

    pub fn room_to_load(&self, priority: Priority) -> &Semaphore {
        &self.loading[priority as usize]
    }
}

impl Direction {
    pub fn request(&self, priority: Priority, bytes: u64, path: RoundTrip) -> Turn<'_> {
        let (sender, grants) = mpsc::unbounded_channel();
        let ticket = {
            let (schedule, senders) = &mut *self.0.lock();
            let ticket = schedule.handle_request(priority, bytes, path);
            senders.insert(ticket, sender);
            ticket
        };
        self.update(|_| {});
        Turn { direction: self, ticket, grants }
    }

    fn update(&self, change: impl FnOnce(&mut Schedule)) {
        let (schedule, senders) = &mut *self.0.lock();
        change(schedule);
        while let Some((ticket, bytes)) = schedule.poll_grant() {
            senders[&ticket].send(bytes).expect("a turn leaves the schedule before it is dropped");
        }
    }
}

impl Turn<'_> {
    /// How many more bytes may move. Cancel-safe.
    pub async fn granted(&mut self) -> u64 {
        self.grants.recv().await.expect("the sender lives as long as the turn")
    }

    pub fn raise(&self, priority: Priority) {
        self.direction.update(|schedule| schedule.handle_raise(self.ticket, priority));
    }

    pub fn delivered(&self, bytes: u64, delay: RoundTrip) {
        let now = Instant::now();
        self.direction.update(|schedule| schedule.handle_delivered(now, self.ticket, bytes, delay));
    }

    pub fn silent(&self) {
        self.direction.update(|schedule| schedule.handle_silence(self.ticket));
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.direction.update(|schedule| schedule.handle_end(self.ticket));
        self.direction.0.lock().1.remove(&self.ticket);
    }
}
