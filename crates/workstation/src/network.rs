//! Joining the office's swarm, and keeping it told of the hub's roster.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use rushes_cache::Cache;
use rushes_hub_api::{Enrolment, Roster};
use rushes_office::{Office, OfficeConfig, weight_for_cache};
use rushes_store::StoreClient;
use rushes_swarm::Swarm;
use rushes_wire::Identity;
use tokio::sync::watch;

use crate::{Config, Parts};

/// Returns the swarm, and the way to tell it of the stores' addresses.
pub(crate) async fn join_swarm(
    config: &Config,
    identity: Identity,
) -> anyhow::Result<(Swarm, watch::Sender<Vec<String>>)> {
    let Enrolment { folder, member, secrets, listen, .. } = &config.enrolment;
    let cache = Cache::open(&config.cache_folder, config.cache_bytes)?;
    let advertised = config.enrolment.advertised_address()?;
    let office = Office::start(OfficeConfig {
        id: member.id,
        office: member
            .office
            .clone()
            .context("this machine has no office; join again with --office")?,
        listen: *listen,
        // Offline, a name may not resolve, and the drive must start all the same.
        advertise: resolve(&advertised).await.unwrap_or(*listen),
        weight: config.weight.unwrap_or_else(|| weight_for_cache(config.cache_bytes)),
        disk: cache.disk_id(),
        gossip_key: secrets.gossip.0,
        peers_file: folder.join("peers"),
    })?;
    let stores = watch::Sender::new(store_addresses(&config.enrolment.last_roster()));
    let store = StoreClient::start(identity.clone(), stores.subscribe());
    let settings = config.swarm.clone();
    let swarm = Swarm::start(rushes_swarm::Parts {
        identity,
        listen: *listen,
        cache,
        office,
        store,
        settings,
    })?;
    Ok((swarm, stores))
}

pub(crate) async fn follow_roster(parts: Arc<Parts>, stores: watch::Sender<Vec<String>>) {
    let mut rosters = parts.hub.roster();
    loop {
        let roster = rosters.borrow_and_update().clone();
        stores.send_replace(store_addresses(&roster));
        let mut peers = Vec::new();
        for peer in &roster.peers {
            peers.extend(resolve(&peer.address).await.map(|address| (peer.id, address)));
        }
        parts.swarm.office().set_enrolled(peers, roster.revoked.iter().copied().collect());
        if rosters.changed().await.is_err() {
            return;
        }
    }
}

fn store_addresses(roster: &Roster) -> Vec<String> {
    roster.stores.iter().map(|store| store.address.clone()).collect()
}

async fn resolve(address: &str) -> Option<SocketAddr> {
    let found = tokio::net::lookup_host(address).await;
    found.inspect_err(|error| tracing::warn!(%error, "cannot resolve {address}")).ok()?.next()
}
