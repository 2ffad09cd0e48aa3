//! What each office's uplink has carried, for people to watch. Nothing is decided by it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rushes_wire::Peer;

use crate::uplink::{Uplink, office_of};

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<BTreeMap<String, Usage>>>);

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Into the office.
    pub down: Carried,
    pub up: Carried,
}

/// In sealed bytes, as they are on the wire.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    pub bytes_total: u64,
    /// Unknown until the link has been full.
    pub capacity_bytes_per_s: Option<u64>,
}

impl Meter {
    pub fn by_office(&self) -> BTreeMap<String, Usage> {
        self.0.lock().clone()
    }

    pub(crate) fn count_sent(&self, to: &Peer, uplink: &Uplink, bytes: usize) {
        let capacity = uplink.down.capacity_bytes_per_s();
        self.count("rushes_store_sent_bytes_total", to, |usage| &mut usage.down, capacity, bytes);
    }

    pub(crate) fn count_received(&self, from: &Peer, uplink: &Uplink, bytes: usize) {
        let capacity = uplink.up.capacity_bytes_per_s();
        let metric = "rushes_store_received_bytes_total";
        self.count(metric, from, |usage| &mut usage.up, capacity, bytes);
    }

    fn count(
        &self,
        metric: &'static str,
        peer: &Peer,
        direction: fn(&mut Usage) -> &mut Carried,
        capacity_bytes_per_s: Option<u64>,
        bytes: usize,
    ) {
        metrics::counter!(metric, "office" => office_of(peer).to_owned()).increment(bytes as u64);
        let mut offices = self.0.lock();
        let carried = direction(offices.entry(office_of(peer).into()).or_default());
        *carried =
            Carried { bytes_total: carried.bytes_total + bytes as u64, capacity_bytes_per_s };
    }
}
