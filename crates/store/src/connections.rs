//! A few connections to one store: as many as it says that this machine should pull over.
//!
//! Each starts cold, and takes a third of a second over a block that may be the next one due. So pulls
//! use another only once it has been primed. Padding goes last, so that ends promptly only while the
//! uplink has room to spare.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use rushes_format::Role;
use rushes_wire::{Connection, Due, Error, Expect, Identity, Result, Turn};
use tokio::sync::{Mutex, watch};

use crate::priming;
use crate::protocol::Store;
use crate::uplink::MAX_LANES;

/// Uploads open these as they need them.
const UPLOAD_LANES: usize = 5;
/// Up to this many uploads share a connection before the next is used, which keeps the first warm.
const UPLOADS_SHARING: usize = 8;
/// Pulls spread sooner, so that TCP speeds up on all their connections together.
const PULLS_SHARING: usize = 2;
/// A pull with no more than this ahead of it may have bytes on the way.
const MAX_MOVING_PULLS: usize = 8;
/// How long the first connection takes to become warmer than a new one.
const COLD_ROUND_TRIPS: u32 = 6;

pub(crate) struct Connections {
    identity: Identity,
    address: String,
    first: Connection<Store>,
    opened_at: Instant,
    lanes: [Arc<Lane>; MAX_LANES],
    readiness: parking_lot::Mutex<Readiness>,
    /// The lanes that are both needed and primed.
    pub is_warm: watch::Sender<[bool; MAX_LANES]>,
}

struct Readiness {
    needed_count: usize,
    begun_count: usize,
    is_primed: [bool; MAX_LANES],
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
        let readiness = Readiness { needed_count: 1, begun_count: 1, is_primed }.into();
        Ok(Self {
            identity: identity.clone(),
            address: address.into(),
            first,
            opened_at: Instant::now(),
            lanes,
            readiness,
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

    /// Any others stay open, as a connection that has been used stays warm.
    pub fn use_lanes(self: &Arc<Self>, count: usize, is_spare: bool) {
        let mut readiness = self.readiness.lock();
        readiness.needed_count = count.clamp(1, MAX_LANES);
        while readiness.begun_count < readiness.needed_count {
            tokio::spawn(self.clone().warm(readiness.begun_count, is_spare));
            readiness.begun_count += 1;
        }
        self.offer_lanes(&readiness);
    }

    fn offer_lanes(&self, readiness: &Readiness) {
        let now = std::array::from_fn(|n| n < readiness.needed_count && readiness.is_primed[n]);
        self.is_warm.send_if_modified(|is_warm| std::mem::replace(is_warm, now) != now);
    }

    /// If this fails, the first pull to use the lane dials it again.
    async fn warm(self: Arc<Self>, number: usize, is_spare: bool) {
        if let Ok((connection, _)) = self.least_loaded(1, |n| n == number).await
            && !self.first.is_closed()
            && !self.has_begun_with_a_backlog()
        {
            let _ = priming::ask(&connection, is_spare).await;
        }
        let mut readiness = self.readiness.lock();
        readiness.is_primed[number] = true;
        self.offer_lanes(&readiness);
    }

    /// As after a store's restart. All lanes are then equally cold, and blocks warm them as well as padding.
    fn has_begun_with_a_backlog(&self) -> bool {
        let round_trip = self.first.round_trip().unwrap_or_default().minimum;
        self.opened_at.elapsed() < COLD_ROUND_TRIPS * round_trip
            && self.lanes[0].load_count() > MAX_MOVING_PULLS
    }

    /// What a blank screen needs first overtakes any load, so it takes the warmest lane.
    pub async fn for_pull(&self, due: Due) -> Result<(Connection<Store>, Load)> {
        let is_urgent = matches!(due, Due::Now(Turn { behind: 0, .. }));
        let is_warm = *self.is_warm.borrow();
        self.least_loaded(PULLS_SHARING, |n| if is_urgent { n == 0 } else { is_warm[n] }).await
    }

    /// Whether a pull that is still queued would be better off on another lane.
    pub fn is_crowded(&self, load: &Load) -> bool {
        let warm = self.lanes.iter().zip(*self.is_warm.borrow()).filter(|(_, is_warm)| *is_warm);
        let least = warm.map(|(lane, _)| lane.load_count()).min().unwrap_or_default();
        load.lane.loads.lock().range(..load.number).count() > least + MAX_MOVING_PULLS
    }

    pub async fn for_upload(&self) -> Result<(Connection<Store>, Load)> {
        self.least_loaded(UPLOADS_SHARING, |n| n < UPLOAD_LANES).await
    }

    async fn least_loaded(
        &self,
        sharing_count: usize,
        may_use: impl Fn(usize) -> bool,
    ) -> Result<(Connection<Store>, Load)> {
        let lanes = (0..MAX_LANES).filter(|n| may_use(*n)).map(|n| &self.lanes[n]);
        let lane = lanes.min_by_key(|lane| (lane.load_count() + 1).max(sharing_count));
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
    use std::time::Duration;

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
        let uploads = (0..2 * UPLOADS_SHARING).map(|_| client.put(&block, Due::Save));
        let uploads = futures::future::try_join_all(uploads);
        tokio::time::timeout(Duration::from_secs(30), uploads).await.expect("they hang").unwrap();
    }
}
