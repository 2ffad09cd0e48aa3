//! A few connections to one store, opened as the load needs them.
//!
//! One is not enough on a long link: Linux's default socket buffers hold it to about 3 MB a round
//! trip. But each starts cold, and takes a third of a second over a block that may be the next one
//! due. So pulls use another only once this machine is receiving enough to need it, and it has been
//! primed. That takes eight round trips, so it begins as soon as many pulls are queued. Padding goes
//! last, so it ends promptly only while the uplink has room to spare.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rushes_format::Role;
use rushes_wire::{Connection, Due, Error, Expect, Identity, Result, RoundTrip};
use tokio::sync::{Mutex, watch};

use crate::line::{MIN_PRIMED_ROUND_TRIP, prime};
use crate::protocol::Store;
use crate::uplink::TARGET_QUEUE;

const MAX_CONNECTIONS: usize = 5;
/// Up to this many blocks share a connection before the next is used, which keeps the first warm.
const BLOCKS_SHARING: usize = 8;
/// Under half of what one connection can carry, so that more are opened before it is the limit.
const BYTES_PER_ROUND_TRIP: f64 = 1.4e6;
const LANES_FOR_A_FULL_ONE: usize = 2;
/// A machine that asks for this many at once may well need every connection. It also keeps the
/// padding to 2% of what has been asked for.
const MIN_BACKLOG_BLOCKS: usize = 48;
/// A burst of small files would not repay the padding, so the reader must be this far behind too.
const MIN_BACKLOG_BYTES: u64 = 32 << 20;
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(100);
/// On a fast link, so much is a fair sample sooner.
const MIN_SAMPLE_BYTES: usize = 3 << 20;

pub(crate) struct Connections {
    identity: Identity,
    address: String,
    first: Connection<Store>,
    lanes: [Arc<Lane>; MAX_CONNECTIONS],
    intake: parking_lot::Mutex<Intake>,
    /// The lanes that are both needed and primed.
    pub is_warm: watch::Sender<[bool; MAX_CONNECTIONS]>,
}

struct Intake {
    since: Instant,
    bytes: usize,
    /// It never falls, as a connection that has been used stays warm.
    lanes_needed: usize,
    lanes_begun: usize,
    is_primed: [bool; MAX_CONNECTIONS],
}

struct Lane {
    connection: Mutex<Option<Connection<Store>>>,
    /// The numbers of its loads, which rise in order of arrival.
    loads: parking_lot::Mutex<BTreeSet<u64>>,
}

impl Lane {
    fn new(connection: Option<Connection<Store>>) -> Arc<Self> {
        Arc::new(Self { connection: connection.into(), loads: Default::default() })
    }

    fn load_count(&self) -> usize {
        self.loads.lock().len()
    }

    fn load(self: &Arc<Self>) -> Load {
        let mut loads = self.loads.lock();
        let number = loads.last().map_or(0, |last| last + 1);
        loads.insert(number);
        Load { lane: self.clone(), number }
    }
}

/// Counts one transfer against its connection until it is dropped.
pub(crate) struct Load {
    lane: Arc<Lane>,
    number: u64,
}

impl Drop for Load {
    fn drop(&mut self) {
        self.lane.loads.lock().remove(&self.number);
    }
}

impl Connections {
    pub async fn open(identity: &Identity, address: &str) -> Result<Self> {
        let first = dial(identity, address).await?;
        let lanes = std::array::from_fn(|n| Lane::new((n == 0).then(|| first.clone())));
        let is_primed = std::array::from_fn(|n| n == 0);
        let is_warm = watch::Sender::new(is_primed);
        let since = Instant::now();
        let intake = Intake { since, bytes: 0, lanes_needed: 1, lanes_begun: 1, is_primed }.into();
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

    /// The others that have transfers open.
    pub fn busy_others(&self) -> impl Iterator<Item = Connection<Store>> {
        let busy = self.lanes[1..].iter().filter(|lane| lane.load_count() > 0);
        busy.filter_map(|lane| lane.connection.try_lock().ok()?.clone())
    }

    pub fn handle_received(self: &Arc<Self>, bytes: usize) {
        let mut intake = self.intake.lock();
        if intake.since.elapsed() > 2 * MIN_SAMPLE_TIME {
            // It has been idle.
            (intake.since, intake.bytes) = (Instant::now(), 0);
        }
        intake.bytes += bytes;
        let elapsed = intake.since.elapsed();
        if elapsed >= MIN_SAMPLE_TIME || intake.bytes >= MIN_SAMPLE_BYTES {
            let round_trip = self.first.round_trip().unwrap_or_default().minimum + TARGET_QUEUE;
            let bytes = intake.bytes as f64 * round_trip.div_duration_f64(elapsed);
            let needed = (bytes / BYTES_PER_ROUND_TRIP).ceil() as usize;
            // One full connection hides how many more the link could fill, and each step is slow.
            let needed = if needed > LANES_FOR_A_FULL_ONE { MAX_CONNECTIONS } else { needed };
            intake.lanes_needed = needed.clamp(intake.lanes_needed, MAX_CONNECTIONS);
            (intake.since, intake.bytes) = (Instant::now(), 0);
            // The rate doubles several times while a lane is being primed.
            self.begin_lanes(&mut intake, if needed > 1 { MAX_CONNECTIONS } else { 1 });
            self.offer_lanes(&intake);
        }
    }

    fn begin_lanes(self: &Arc<Self>, intake: &mut Intake, count: usize) {
        let count = count.clamp(intake.lanes_begun, MAX_CONNECTIONS);
        for n in std::mem::replace(&mut intake.lanes_begun, count)..count {
            tokio::spawn(self.clone().warm(n));
        }
    }

    fn offer_lanes(&self, intake: &Intake) {
        let now = std::array::from_fn(|n| n < intake.lanes_needed && intake.is_primed[n]);
        self.is_warm.send_if_modified(|is_warm| std::mem::replace(is_warm, now) != now);
    }

    /// If this fails, the first pull to use the lane dials it again.
    async fn warm(self: Arc<Self>, number: usize) {
        if let Ok((connection, _)) = self.least_loaded(|n| n == number).await
            && !self.first.is_closed()
        {
            let _ = prime(&connection).await;
        }
        let mut intake = self.intake.lock();
        intake.is_primed[number] = true;
        self.offer_lanes(&intake);
    }

    /// What is due now overtakes any load, so it takes the first, which is the warmest.
    pub async fn for_pull(self: &Arc<Self>, due: Due) -> Result<(Connection<Store>, Load)> {
        let is_long = |path: RoundTrip| path.minimum >= MIN_PRIMED_ROUND_TRIP;
        if self.lanes[0].load_count() > MIN_BACKLOG_BLOCKS
            && self.first.round_trip().is_some_and(is_long)
            && due.behind().is_none_or(|bytes| bytes >= MIN_BACKLOG_BYTES)
        {
            self.begin_lanes(&mut self.intake.lock(), MAX_CONNECTIONS);
        }
        let (is_due_now, is_warm) = (matches!(due, Due::Now { .. }), *self.is_warm.borrow());
        self.least_loaded(|n| if is_due_now { n == 0 } else { is_warm[n] }).await
    }

    /// Whether a pull that is still queued would be better off on another lane. The first few
    /// stay, as their bytes may be on the way.
    pub fn is_crowded(&self, load: &Load) -> bool {
        let warm = self.lanes.iter().zip(*self.is_warm.borrow()).filter(|(_, is_warm)| *is_warm);
        let least = warm.map(|(lane, _)| lane.load_count()).min().unwrap_or_default();
        load.lane.loads.lock().range(..load.number).count() > least + BLOCKS_SHARING
    }

    pub async fn for_upload(&self) -> Result<(Connection<Store>, Load)> {
        self.least_loaded(|_| true).await
    }

    async fn least_loaded(
        &self,
        may_use: impl Fn(usize) -> bool,
    ) -> Result<(Connection<Store>, Load)> {
        let lanes = (0..MAX_CONNECTIONS).filter(|n| may_use(*n)).map(|n| &self.lanes[n]);
        let lane = lanes.min_by_key(|lane| (lane.load_count() + 1).max(BLOCKS_SHARING));
        let load = lane.expect("there are lanes").load();
        let mut lane = load.lane.connection.lock().await;
        let connection = match lane.take_if(|open| !open.is_closed()) {
            Some(open) => open,
            None => dial(&self.identity, &self.address).await.inspect_err(|error| {
                // Then the first is no better, however well its pings pass.
                if matches!(error, Error::LargePacketsLost { .. }) {
                    self.first.close();
                }
            })?,
        };
        *lane = Some(connection.clone());
        drop(lane);
        Ok((connection, load))
    }

    pub fn close(&self) {
        self.first.close();
        // A lane that is locked is dialling, and has no transfer to end.
        let lanes = self.lanes.iter().filter_map(|lane| lane.connection.try_lock().ok()?.take());
        lanes.for_each(|connection| connection.close());
    }
}

pub(crate) async fn dial(identity: &Identity, address: &str) -> Result<Connection<Store>> {
    Connection::connect(address, identity, Expect::Role(Role::Store)).await
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rushes_format::{BlockId, VerifiedBlock};
    use rushes_wire::testing::TestStudio;
    use rushes_wire::{Priority, Server};
    use tokio::io::{AsyncReadExt, copy};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::protocol::{Request, Response};
    use crate::{Reach, StoreClient};

    #[tokio::test]
    async fn uploads_leave_a_connection_that_has_stalled_beside_one_that_works() {
        let studio = TestStudio::new();
        let server = Server::bind("127.0.0.1:0".parse().unwrap(), &studio.store()).unwrap();
        let server = server.serve_at_once::<Store>(|_, request, responder| {
            let response = match request.head {
                Request::Offer { .. } => Response::Send,
                Request::Put { .. } => Response::Stored,
                _ => Response::Blocks(Vec::new()),
            };
            responder.finish(response, Bytes::new(), Priority::Waiting);
        });
        let (store, firewall) = (server.start(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = watch::channel(vec![firewall.local_addr().unwrap().to_string()]).1;
        let client = StoreClient::start(studio.workstation("soho"), addresses);
        let mut reach = client.reach();
        let (seen, mut short_limit) = (reach.clone(), Some(100_000));
        tokio::spawn(async move {
            while let Ok((mut near, _)) = firewall.accept().await {
                let mut far = TcpStream::connect(store.local_addr()).await.unwrap();
                let limit = short_limit.take_if(|_| *seen.borrow() == Reach::Reachable);
                tokio::spawn(async move {
                    let ((up, mut to_near), (mut down, mut to_far)) = (near.split(), far.split());
                    let mut up = up.take(limit.unwrap_or(u64::MAX));
                    tokio::join!(copy(&mut up, &mut to_far), copy(&mut down, &mut to_near))
                });
            }
        });
        reach.wait_for(|reach| *reach == Reach::Reachable).await.unwrap();

        let bytes = Bytes::from(vec![0; 1 << 20]);
        let block = VerifiedBlock::verify(BlockId::of(&bytes), bytes).unwrap();
        let uploads = (0..2 * BLOCKS_SHARING).map(|_| client.put(&block, Due::Save));
        let uploads = futures::future::try_join_all(uploads);
        tokio::time::timeout(Duration::from_secs(30), uploads).await.expect("they hang").unwrap();
    }
}
