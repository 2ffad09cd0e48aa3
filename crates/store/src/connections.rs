//! A few connections to one store, opened as the load needs them.
//!
//! One is not enough on a long link: Linux's default socket buffers hold it to about 3 MB a round
//! trip. But each starts cold, and takes a third of a second over a block that may be the next one
//! due. So pulls use another only once this machine is receiving enough to need it, and it has been
//! primed. Padding goes last, so that happens promptly only while the uplink has room to spare.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rushes_format::Role;
use rushes_wire::{Connection, Due, Expect, Identity, Result};
use tokio::sync::{Mutex, watch};

use crate::line::prime;
use crate::protocol::Store;
use crate::uplink::TARGET_QUEUE;

const MAX_CONNECTIONS: usize = 5;
/// Up to this many blocks share a connection before the next is used, which keeps the first warm.
const BLOCKS_SHARING: usize = 8;
/// Under half of what one connection can carry, so that more are opened before it is the limit.
const BYTES_PER_ROUND_TRIP: f64 = 1.4e6;
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(100);

pub(crate) struct Connections {
    identity: Identity,
    address: String,
    first: Connection<Store>,
    lanes: [Arc<Mutex<Option<Connection<Store>>>>; MAX_CONNECTIONS],
    intake: parking_lot::Mutex<Intake>,
    pub is_warm: watch::Sender<[bool; MAX_CONNECTIONS]>,
}

struct Intake {
    since: Instant,
    bytes: usize,
    /// It never falls, as a connection that has been used stays warm.
    lanes_needed: usize,
}

/// Counts one transfer against its connection until it is dropped.
pub(crate) struct Load(Arc<Mutex<Option<Connection<Store>>>>);

impl Connections {
    pub async fn open(identity: &Identity, address: &str) -> Result<Self> {
        let first = dial(identity, address).await?;
        let lanes = std::array::from_fn(|n| Arc::new(Mutex::new((n == 0).then(|| first.clone()))));
        let is_warm = watch::Sender::new(std::array::from_fn(|n| n == 0));
        let intake = Intake { since: Instant::now(), bytes: 0, lanes_needed: 1 }.into();
        Ok(Self {
            identity: identity.clone(),
            address: address.into(),
            first,
            lanes,
            intake,
            is_warm,
        })
    }

    /// The one that is watched for silence. When it ends, they all do.
    pub fn first(&self) -> &Connection<Store> {
        &self.first
    }

    pub fn handle_received(self: &Arc<Self>, bytes: usize) {
        let mut intake = self.intake.lock();
        intake.bytes += bytes;
        let elapsed = intake.since.elapsed();
        if elapsed >= MIN_SAMPLE_TIME {
            let round_trip = self.first.round_trip().unwrap_or_default().minimum + TARGET_QUEUE;
            let bytes = intake.bytes as f64 * round_trip.div_duration_f64(elapsed);
            let needed = (bytes / BYTES_PER_ROUND_TRIP).ceil() as usize;
            let lanes_needed = needed.clamp(intake.lanes_needed, MAX_CONNECTIONS);
            for n in std::mem::replace(&mut intake.lanes_needed, lanes_needed)..lanes_needed {
                tokio::spawn(self.clone().warm(n));
            }
            (intake.since, intake.bytes) = (Instant::now(), 0);
        }
    }

    /// If this fails, the first pull to use the lane dials it again.
    async fn warm(self: Arc<Self>, number: usize) {
        if let Ok((connection, _)) = self.least_loaded(|n| n == number).await
            && !self.first.is_closed()
        {
            let _ = prime(&connection).await;
        }
        self.is_warm.send_modify(|is_warm| is_warm[number] = true);
    }

    /// What is due now overtakes any load, so it takes the first, which is the warmest.
    pub async fn for_pull(&self, due: Due) -> Result<(Connection<Store>, Load)> {
        let (is_due_now, is_warm) = (matches!(due, Due::Now { .. }), *self.is_warm.borrow());
        self.least_loaded(|n| if is_due_now { n == 0 } else { is_warm[n] }).await
    }

    /// Whether a pull that is still queued would be better off on another lane.
    pub fn is_crowded(&self, load: &Load) -> bool {
        let warm = self.lanes.iter().zip(*self.is_warm.borrow()).filter(|(_, is_warm)| *is_warm);
        let least = warm.map(|(lane, _)| Arc::strong_count(lane)).min().unwrap_or_default();
        Arc::strong_count(&load.0) > least + BLOCKS_SHARING
    }

    pub async fn for_upload(&self) -> Result<(Connection<Store>, Load)> {
        self.least_loaded(|_| true).await
    }

    async fn least_loaded(
        &self,
        may_use: impl Fn(usize) -> bool,
    ) -> Result<(Connection<Store>, Load)> {
        let lanes = (0..MAX_CONNECTIONS).filter(|n| may_use(*n)).map(|n| &self.lanes[n]);
        let lane = lanes.min_by_key(|lane| Arc::strong_count(lane).max(BLOCKS_SHARING));
        let load = Load(lane.expect("there are lanes").clone());
        let mut lane = load.0.lock().await;
        let connection = match lane.take_if(|open| !open.is_closed()) {
            Some(open) => open,
            None => dial(&self.identity, &self.address).await?,
        };
        *lane = Some(connection.clone());
        drop(lane);
        Ok((connection, load))
    }

    pub fn close(&self) {
        self.first.close();
        // A lane that is locked is dialling, and has no transfer to end.
        let lanes = self.lanes.iter().filter_map(|lane| lane.try_lock().ok()?.take());
        lanes.for_each(|connection| connection.close());
    }
}

pub(crate) async fn dial(identity: &Identity, address: &str) -> Result<Connection<Store>> {
    Connection::connect(address, identity, Expect::Role(Role::Store)).await
}
