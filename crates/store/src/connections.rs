//! A few connections to one store, opened as the load needs them.
//!
//! One is not enough on a long link: Linux's default socket buffers hold it to about 290 Mbit/s at
//! 80 ms, and one that has lately lost packets would delay every block queued on it.

use std::sync::Arc;

use rushes_format::Role;
use rushes_wire::{Connection, Due, Expect, Identity, Result};
use tokio::sync::Mutex;

use crate::protocol::Store;

const MAX_CONNECTIONS: usize = 5;
/// Up to this many blocks share a connection before the next is used, which keeps the first warm.
const BLOCKS_SHARING: usize = 8;

pub(crate) struct Connections {
    identity: Identity,
    address: String,
    first: Connection<Store>,
    lanes: [Arc<Mutex<Option<Connection<Store>>>>; MAX_CONNECTIONS],
}

/// Counts one transfer against its connection until it is dropped.
pub(crate) struct Load(Arc<Mutex<Option<Connection<Store>>>>);

impl Connections {
    pub async fn open(identity: &Identity, address: &str) -> Result<Self> {
        let first = dial(identity, address).await?;
        let lanes = std::array::from_fn(|n| Arc::new(Mutex::new((n == 0).then(|| first.clone()))));
        Ok(Self { identity: identity.clone(), address: address.into(), first, lanes })
    }

    /// The one that is watched for silence. When it ends, they all do.
    pub fn first(&self) -> &Connection<Store> {
        &self.first
    }

    /// What is due now overtakes any load, so it takes the first, which is never cold.
    pub async fn choose(&self, due: Due) -> Result<(Connection<Store>, Load)> {
        let choices = if matches!(due, Due::Now { .. }) { 1 } else { MAX_CONNECTIONS };
        let lane = self.lanes[..choices]
            .iter()
            .min_by_key(|lane| Arc::strong_count(lane).max(BLOCKS_SHARING));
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
