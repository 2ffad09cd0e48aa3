//! The machines of an office, feeding each other blocks so that the uplink carries each block once.
//!
//! A read goes `fetch` (one search a block), `find` (runs the search), and on another machine
//! `keeper` (names a source) and `serve`. `upkeep` keeps copies where they belong. The decisions are
//! in [`rules`]. This crate has no key to any block, and knows nothing of files, names or the hub.

mod absence;
mod canvass;
mod duties;
mod fetch;
mod find;
mod keeper;
mod lane;
mod links;
mod port;
mod presence;
mod protocol;
mod pulls;
mod recent;
pub mod rules;
mod serve;
mod shelf;
mod stragglers;
#[cfg(test)]
mod tests;
mod traffic;
mod transfers;
mod upkeep;

use std::net::SocketAddr;
use std::sync::Arc;

use rushes_cache::Cache;
use rushes_format::{BlockId, MachineId};
use rushes_office::Office;
use rushes_store::StoreClient;
use rushes_wire::{Due, Identity, Server};
use tokio_util::sync::CancellationToken;

pub use fetch::{Cause, Fetch, FetchError};
pub use recent::Recent;
pub use traffic::Traffic;
pub use upkeep::*;

/// What a swarm is made from.
pub struct Parts {
    pub identity: Identity,
    /// The TCP address that peers call.
    pub listen: SocketAddr,
    pub cache: Cache,
    pub office: Office,
    pub store: StoreClient,
    pub settings: Settings,
}

/// This machine's part in its office's swarm. Cheap to clone. It runs until [`Swarm::stop`].
#[derive(Clone)]
pub struct Swarm(Arc<Shared>);

struct Shared {
    office: Office,
    store: StoreClient,
    links: links::Links,
    shelf: Arc<shelf::Shelf>,
    flights: Arc<fetch::Flights>,
    abandoned_pulls: pulls::AbandonedPulls,
    transfers: transfers::Transfers,
    port: port::Port,
    intents: canvass::Intents,
    duties: duties::Duties,
    keeper: keeper::Keeper,
    tenure: presence::Tenure,
    absence: absence::Absence,
    traffic: Traffic,
    upkeep: Upkeep,
    stopped: CancellationToken,
}

impl Swarm {
    /// Must be called inside a Tokio runtime.
    pub fn start(parts: Parts) -> Result<Self, rushes_wire::Error> {
        Self::start_beside(parts, |server| server)
    }

    /// `others` adds further protocols to the swarm's port.
    pub fn start_beside(
        parts: Parts,
        others: impl FnOnce(Server) -> Server,
    ) -> Result<Self, rushes_wire::Error> {
        let Parts { identity, listen, cache, office, store, settings } = parts;
        let server = others(Server::bind(listen, &identity)?);
        let is_weight_fixed = settings.is_weight_fixed;
        let swarm = Self(Arc::new(Shared {
            links: links::Links::new(identity, office.clone()),
            upkeep: Upkeep::new(&office, settings),
            office,
            store,
            shelf: shelf::Shelf::new(cache),
            flights: Arc::default(),
            abandoned_pulls: pulls::AbandonedPulls::default(),
            transfers: transfers::Transfers::default(),
            port: port::Port::default(),
            intents: canvass::Intents::default(),
            duties: duties::Duties::default(),
            keeper: keeper::Keeper::default(),
            tenure: presence::Tenure::default(),
            absence: absence::Absence::new(),
            traffic: Traffic::default(),
            stopped: CancellationToken::new(),
        }));
        let serving = swarm.clone();
        let listener = server
            .serve_at_once(move |peer, request, reply| serving.handle(peer, request, reply))
            .start();
        swarm.spawn(async move {
            let _listener = listener;
            std::future::pending().await
        });
        swarm.spawn(swarm.clone().end_leases());
        swarm.spawn(swarm.clone().follow_roster());
        swarm.spawn(swarm.clone().follow_outages());
        swarm.spawn(swarm.clone().follow_stalls());
        if !is_weight_fixed {
            swarm.spawn(swarm.clone().follow_port());
        }
        swarm.start_upkeep();
        Ok(swarm)
    }

    /// Starts looking for a block at once, or joins the search that is under way.
    pub fn fetch(&self, id: BlockId, due: Due) -> Fetch {
        self.0.flights.join_or_start(self, id, due)
    }

    pub fn id(&self) -> MachineId {
        self.0.office.id()
    }

    pub fn store(&self) -> &StoreClient {
        &self.0.store
    }

    pub fn office(&self) -> &Office {
        &self.0.office
    }

    pub fn cache(&self) -> &Cache {
        &self.0.shelf.cache
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    /// Stops serving and all background work, with no goodbye.
    pub fn stop(&self) {
        self.0.stopped.cancel();
    }

    /// Runs `work` until the swarm stops.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.stopped.clone().run_until_cancelled_owned(work));
    }
}
